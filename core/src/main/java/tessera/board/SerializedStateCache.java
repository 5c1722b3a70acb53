package tessera.board;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;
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

  /** The reads that one barrier releases share one check of a large entry. */
  private static final long RECHECK_NANOS = 20_000_000;

  private record Shown(
      BoardContent content, long seq, StateHash hash, byte[] json, long checksum) {}

  private final long maxBytes;

  /** The least recently used comes first. The last is kept whatever its size. */
  private final Map<BoardContent, Shown> large = new LinkedHashMap<>(4, 0.75f, true);

  private long largeBytes;
  private long lastChecksum = -1;
  private long lastCheckNanos;
  private @Nullable Shown small;

  SerializedStateCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns by how much a single entry exceeds the cache's limit. */
  long excessBytes() {
    return Math.max(0, largeBytes - maxBytes);
  }

  void dropExcess() {
    if (excessBytes() > 0) {
      large.clear();
      largeBytes = 0;
    }
  }

  boolean has(BoardContent content) {
    return find(content) != null;
  }

  /** Drops the entry if a bit of it has flipped, which no check of the state would notice. */
  void forgetIfDamaged(BoardContent content, long nowNanos) {
    Shown known = find(content);
    if (known == null) {
      return;
    }
    if (known.json().length >= MIN_BYTES) {
      if (known.checksum() == lastChecksum && nowNanos - lastCheckNanos < RECHECK_NANOS) {
        return;
      }
      lastChecksum = known.checksum();
      lastCheckNanos = nowNanos;
    }
    if (known.checksum() != checksumOf(known.json())) {
      forget(content);
    }
  }

  private static long checksumOf(byte[] json) {
    var crc = new CRC32C();
    crc.update(json);
    return crc.getValue();
  }

  byte[] jsonOf(BoardContent content) {
    Shown known = find(content);
    if (known != null) {
      return known.json();
    }
    forget(content);
    byte[] json = content.state().toJson();
    var shown = new Shown(content, content.seq(), content.state().hash(), json, checksumOf(json));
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
