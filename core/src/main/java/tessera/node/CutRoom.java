package tessera.node;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.ServerHeap;
import tessera.base.CopyRoom;
import tessera.routing.RoutingRefusals;

/**
 * Limits the copies that a server's reads of several boards hold. Large reads take turns over all
 * lanes, because none would end if each got a part of the room.
 *
 * <p>A read learns its size only as its copies arrive, and by then those have taken other servers'
 * room from the read whose turn it is. So the boards' last sizes are kept, by which a read is
 * refused before any copy is made.
 */
final class CutRoom {
  /** While other reads collect this much in copies, only a small read may go on. */
  private static final long MAX_OTHERS_BYTES = 16 << 20;

  private static final long SMALL_READ_BYTES = 64 << 10;
  private static final int MAX_KEPT_SIZES = 1 << 10;
  private static final CopyRoom.Purpose COPIES = new CopyRoom.Purpose("cuts", 0);

  private final CopyRoom room;
  private final ServerHeap.Count collecting;
  private final Map<String, Integer> lastBytes = new LinkedHashMap<>();

  CutRoom(ServerHeap heap) {
    this.room = heap.copyRoom();
    this.collecting = heap.exactCount("collected by cuts");
  }

  void noteSize(String board, int bytes) {
    lastBytes.remove(board);
    if (bytes > SMALL_READ_BYTES) {
      lastBytes.put(board, bytes);
    }
    if (lastBytes.size() > MAX_KEPT_SIZES) {
      lastBytes.remove(lastBytes.keySet().iterator().next());
    }
  }

  Share newShare() {
    return new Share();
  }

  /** What one read takes. */
  final class Share {
    private final CopyRoom.Claim claim = room.claim(COPIES);
    private long heldBytes;
    private long expectedBytes;

    /** Is called before the copies are asked for. Returns a refusal, or null to go on. */
    @Nullable Answer expect(List<String> boards) {
      return takeTurn(boards.stream().mapToLong(board -> lastBytes.getOrDefault(board, 0)).sum());
    }

    /** Counts a copy that has arrived. Returns a refusal, or null to go on. */
    @Nullable Answer add(int bytes) {
      heldBytes += bytes;
      // A read that was given its turn keeps it.
      Answer refusal = heldBytes > expectedBytes ? takeTurn(heldBytes) : null;
      return refusal != null || !isLarge() || claim.tryHold(heldBytes)
          ? refusal
          : RoutingRefusals.overloaded(
              "this server's heap has no room for these boards at once; ask another server, or read fewer");
    }

    private @Nullable Answer takeTurn(long bytes) {
      collecting.add(bytes - expectedBytes);
      expectedBytes = bytes;
      return bytes > SMALL_READ_BYTES && collecting.total() - bytes >= MAX_OTHERS_BYTES
          ? RoutingRefusals.overloaded("this server is reading too many large boards at once")
          : null;
    }

    boolean isLarge() {
      return heldBytes > SMALL_READ_BYTES;
    }

    /** Lets the next read begin. The copies count until they are {@linkplain #release released}. */
    void endTurn() {
      collecting.add(-expectedBytes);
      expectedBytes = 0;
    }

    void release() {
      claim.release();
    }
  }
}
