package tessera.sim.world;

import tessera.runtime.BootMark;

/** The mark in a simulated machine's memory. */
public final class SimulatedBootMark implements BootMark {
  private long writer;
  private long batch;

  void onPowerLost() {
    set(0, 0);
  }

  @Override
  public long writer() {
    return writer;
  }

  @Override
  public long batch() {
    return batch;
  }

  @Override
  public void set(long writer, long batch) {
    this.writer = writer;
    this.batch = batch;
  }
}
