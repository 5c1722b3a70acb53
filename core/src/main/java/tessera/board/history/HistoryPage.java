package tessera.board.history;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;

/**
 * The result of reading a replica's history: consecutive edits, or why there are none.
 *
 * @param bases those that the edits carry, by {@code seq}
 * @param packed the edits and their bases instead, if they were asked for in that form
 */
public record HistoryPage(
    List<Event.Edit> events,
    Map<Long, byte[]> bases,
    Outcome outcome,
    Answer.@Nullable PackedEdits packed) {
  public static final int MAX_EDITS = 4_096;

  /** A page ends with the edit that brings it to this size. */
  public static final int MAX_BYTES = 1 << 20;

  /** What has become of the first edit that was asked for. */
  public enum Outcome {
    FOUND,
    /** It is no longer kept. */
    GONE,
    /** This replica has yet to copy it from another. */
    MISSING,
    /** The disk cannot be read just now. */
    UNREADABLE
  }

  HistoryPage(List<Event.Edit> events, Outcome outcome) {
    this(events, Map.of(), outcome, null);
  }

  static HistoryPage empty(Outcome outcome) {
    return new HistoryPage(List.of(), outcome);
  }
}
