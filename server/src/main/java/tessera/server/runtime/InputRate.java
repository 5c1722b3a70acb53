package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Tells whether a lane's inputs come so often that it had better not sleep between them. */
final class InputRate {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(20);

  /** This is 2,000 inputs a second, which the heartbeats of an idle server stay well below. */
  private static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(1) / 2;

  private long windowStartNanos;
  private long inputs;
  private boolean isHigh;

  void onTurn(int inputs, long nowNanos) {
    this.inputs += inputs;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      isHigh = this.inputs * MAX_GAP_NANOS >= elapsedNanos;
      windowStartNanos = nowNanos;
      this.inputs = 0;
    }
  }

  boolean isHigh() {
    return isHigh;
  }
}
