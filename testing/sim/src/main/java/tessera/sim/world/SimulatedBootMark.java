package tessera.sim.world;

import java.util.HashMap;
import java.util.Map;
import tessera.runtime.BootMark;

/** The marks in the memories of the simulated machines that a disk has been in. */
public final class SimulatedBootMark implements BootMark {
  public static final long FIRST_PLACE = 1;

  private record Mark(long writer, long batch) {}

  private static final Mark BLANK = new Mark(0, 0);

  private final Map<Long, Mark> marks = new HashMap<>();
  private long place = FIRST_PLACE;

  void moveTo(long other) {
    place = other;
  }

  public void onPowerLost() {
    marks.remove(place);
  }

  @Override
  public long place() {
    return place;
  }

  @Override
  public long writer() {
    return marks.getOrDefault(place, BLANK).writer();
  }

  @Override
  public long batch() {
    return marks.getOrDefault(place, BLANK).batch();
  }

  @Override
  public void set(long writer, long batch) {
    marks.put(place, new Mark(writer, batch));
  }
}
