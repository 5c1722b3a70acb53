package tessera.board;

import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.board.machine.BoardContent;

/**
 * Caches the JSON of the last large state that this server serialized for a reader. One read
 * barrier releases thousands of reads at once, and serializing megabytes for each would block the
 * protocol thread for a minute.
 */
final class SerializedStateCache {
  /** A smaller state is cheap to serialize again, and must not evict a large one. */
  private static final int MIN_BYTES = 64 << 10;

  private record Shown(BoardContent content, long seq, StateHash hash, byte[] json) {}

  private @Nullable Shown last;

  byte[] jsonOf(BoardContent content) {
    StateHash hash = content.state().hash();
    if (last != null
        && last.content().equals(content)
        && last.seq() == content.seq()
        && last.hash().equals(hash)) {
      return last.json();
    }
    byte[] json = content.state().toJson();
    if (json.length >= MIN_BYTES) {
      last = new Shown(content, content.seq(), hash, json);
    }
    return json;
  }
}
