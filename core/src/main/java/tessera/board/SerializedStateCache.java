package tessera.board;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.board.machine.BoardContent;

/**
 * Caches the JSON of the last states that this server serialized for readers. One read barrier
 * releases thousands of reads at once, and serializing megabytes for each would block the protocol
 * thread for a minute.
 */
final class SerializedStateCache {
  /** Only the last of the smaller states is kept, since they are cheap to serialize again. */
  private static final int MIN_BYTES = 64 << 10;

  private record Shown(BoardContent content, long seq, StateHash hash, byte[] json) {}

  private final long maxBytes;

  /** The least recently used comes first. The last is kept whatever its size. */
  private final Map<BoardContent, Shown> large = new LinkedHashMap<>(4, 0.75f, true);

  private long largeBytes;
  private @Nullable Shown small;

  SerializedStateCache(long heapBytes) {
    this.maxBytes = heapBytes / 32;
  }

  boolean has(BoardContent content) {
    return find(content) != null;
  }

  byte[] jsonOf(BoardContent content) {
    Shown known = find(content);
    if (known != null) {
      return known.json();
    }
    forget(content);
    var shown = new Shown(content, content.seq(), content.state().hash(), content.state().toJson());
    if (shown.json().length < MIN_BYTES) {
      small = shown;
    } else {
      largeBytes += shown.json().length;
      for (Iterator<Shown> it = large.values().iterator();
          it.hasNext() && largeBytes > maxBytes; ) {
        largeBytes -= it.next().json().length;
        it.remove();
      }
      large.put(content, shown);
    }
    return shown.json();
  }

  /** An entry refers to its state, and must not keep one on the heap that has been discarded. */
  void forget(BoardContent content) {
    Shown old = large.remove(content);
    largeBytes -= old == null ? 0 : old.json().length;
    if (small != null && small.content().equals(content)) {
      small = null;
    }
  }

  private @Nullable Shown find(BoardContent content) {
    Shown shown = small != null && small.content().equals(content) ? small : large.get(content);
    return shown != null
            && shown.seq() == content.seq()
            && shown.hash().equals(content.state().hash())
        ? shown
        : null;
  }
}
