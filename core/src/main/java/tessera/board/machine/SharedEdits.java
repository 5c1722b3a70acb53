package tessera.board.machine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tessera.api.SharedEdit;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The latest multi-board edit that a board has applied with each other board. It tells which boards
 * must choose the same side after a mistaken {@code accept-loss}.
 *
 * <p>No outcome depends on it, and the board's hash does not cover it, because a replica that began
 * from a checkpoint of disk format 8 knows less than its peers.
 */
final class SharedEdits {
  /** Beyond this many, the oldest are merged into one for {@link SharedEdit#ANY_BOARD}. */
  static final int MAX_BOARDS = 32;

  /** Oldest first. */
  private final List<SharedEdit> latest = new ArrayList<>(0);

  List<SharedEdit> all() {
    return Collections.unmodifiableList(latest);
  }

  void onApplied(List<String> others, long timestamp, long seq) {
    for (String other : others) {
      latest.removeIf(edit -> edit.board().equals(other));
      latest.add(new SharedEdit(other, timestamp, seq));
    }
    while (latest.size() > MAX_BOARDS) {
      SharedEdit merged = latest.remove(1);
      latest.set(0, new SharedEdit(SharedEdit.ANY_BOARD, merged.timestamp(), merged.seq()));
    }
  }

  void renumber(Renumbering renumbering) {
    latest.replaceAll(it -> new SharedEdit(it.board(), it.timestamp(), renumbering.of(it.seq())));
  }

  void write(Encoder out) {
    out.list(
        latest, (edit, to) -> to.string(edit.board()).number(edit.timestamp()).number(edit.seq()));
  }

  /** An older format leaves open what the board has shared up to its logical clock. */
  void read(Decoder in, long format, long clock, long seq) {
    if (format >= 9) {
      latest.addAll(in.list(from -> new SharedEdit(from.string(), from.number(), from.number())));
    } else if (clock > 0) {
      latest.add(new SharedEdit(SharedEdit.ANY_BOARD, clock, seq));
    }
  }
}
