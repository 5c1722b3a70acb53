package tessera.board.history;

import java.util.List;
import tessera.board.machine.BoardContent;
import tessera.board.machine.EditPart;

/**
 * Tells a board's history from that of a namesake, such as the board of a cluster that was founded
 * by mistake. Two such boards have the same {@code seq}s and the same era ids. The origin is a
 * digest of the first edit that the board has applied in format 13, so all replicas agree on it.
 */
public final class Origin {
  public static final long NONE = 0;

  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private Origin() {}

  /** Returns the origin of a board that had none before the edit which it has just applied. */
  public static long of(BoardContent content, EditPart part) {
    if (!content.keepsPast()) {
      return NONE;
    }
    long digest = content.editMillis();
    for (String name : List.of(part.id().subject(), part.id().client())) {
      digest = digest * MIXER + name.hashCode();
    }
    return ((digest * MIXER + part.id().n()) * MIXER + content.state().hash().low()) << 1 | 1;
  }
}
