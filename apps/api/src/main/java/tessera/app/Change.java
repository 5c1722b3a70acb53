package tessera.app;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The edits that a {@link MergingApp} has prepared, and what it needs to know from the history,
 * since states do not show it. An edit of the history is <i>own</i> if the change stands for it, as
 * for the edits of a copy that is applied.
 */
public interface Change {
  /** What the change does to an item that an edit of several boards has moved. */
  enum Harm {
    /** This also clears the harm of an earlier move. */
    NONE,
    DOUBLES,
    LOSES,
    DOUBLES_OR_LOSES
  }

  List<byte[]> steps();

  /** Returns whether the steps fail by themselves on any edit that comes in their way. */
  boolean isGuarded();

  /** Returns false if no move can matter. */
  boolean mayHalveMoves();

  /** Takes one board's operations of a move, and returns the harm by each item's title. */
  Map<String, Harm> harmTo(byte[] moveOpsJson, boolean isOwn);

  /** Judges one board's moves in the light of its other edits. */
  interface Trail {
    /** Takes some of the board's edits in their order, before any move is judged. */
    void add(long seq, byte[] opsJson);

    /** Works like {@link Change#harmTo}, for a move that is not its own. */
    Map<String, Harm> harmTo(long seq, byte[] moveOpsJson);
  }

  /** Returns a new trail, unless the moves alone tell which items they have taken. */
  default Optional<Trail> trail() {
    return Optional.empty();
  }

  /**
   * Returns whether the merge has found items by places or names, which edits may have passed on.
   */
  default boolean reliesOnPlaces() {
    return false;
  }

  /** Says what an edit has shifted, if the merge relies on that. */
  default Optional<String> shiftIn(byte[] opsJson, boolean isOwn) {
    return Optional.empty();
  }
}
