package tessera.api;

import java.util.HashMap;
import java.util.Map;
import tessera.base.CopyRoom;

/**
 * One lane's access to its server's room for copies. A claim adds to the common count before it
 * looks at the sum, and takes that back if it is too much. So two lanes never get the same room.
 */
final class LaneCopyRoom implements CopyRoom {
  /** The rationed purposes share this fraction of the room. */
  private static final int ROOM_PER_RATION = 4;

  private final ServerHeap heap;
  private final ServerHeap.Count used;
  private final ServerHeap.Count rationed;
  private final Map<Purpose, ServerHeap.Count> overdrafts = new HashMap<>();

  LaneCopyRoom(ServerHeap heap, ServerHeap.Count used) {
    this.heap = heap;
    this.used = used;
    this.rationed = heap.exactCount("rationed copies");
  }

  @Override
  public Claim claim(Purpose purpose) {
    return new LaneClaim(purpose);
  }

  private final class LaneClaim implements Claim {
    private final Purpose purpose;
    private long held;
    private boolean isOverdrawn;

    LaneClaim(Purpose purpose) {
      this.purpose = purpose;
    }

    @Override
    public boolean tryHold(long bytes) {
      long before = held;
      count(bytes);
      if (bytes <= before || isOverdrawn || isWithinLimits()) {
        return true;
      }
      isOverdrawn = true;
      overdrafts().add(1);
      if (overdrafts().total() > purpose.overdrafts()) {
        hold(before);
      }
      return isOverdrawn;
    }

    @Override
    public void hold(long bytes) {
      count(bytes);
      if (isOverdrawn) {
        isOverdrawn = false;
        overdrafts().add(-1);
      }
    }

    private boolean isWithinLimits() {
      long limit = heap.limitOfCopies();
      return used.total() <= limit
          && (!purpose.isRationed() || rationed.total() <= limit / ROOM_PER_RATION);
    }

    private void count(long bytes) {
      used.add(bytes - held);
      rationed.add(purpose.isRationed() ? bytes - held : 0);
      held = bytes;
    }

    private ServerHeap.Count overdrafts() {
      return overdrafts.computeIfAbsent(purpose, heap::exactCount);
    }
  }
}
