package tessera.board.machine;

import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The lost move that a server of format 12 has announced it will redo next, and the two ways in
 * which its commit is special. This build redoes nothing, but must replay such logs.
 *
 * <p>It must not follow a newer edit, whose effect it could undo. And an attempt that is held or
 * aborted must not become its outcome, since it cannot be tried again under another name. Such an
 * attempt releases its votes, so the decider instead closes its {@code at}, which every attempt
 * with those votes has.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
final class RedoneMove {
  static final Answer CLOSED =
      new Answer.Refused(
          Answer.Refused.Reason.CATCHING_UP, "the board is redoing this edit after a loss", 100);

  private final BoardContent content;
  private @Nullable EditId id;
  private long seq;
  private long atMillis;

  RedoneMove(BoardContent content) {
    this.content = content;
  }

  void await(EditId move, long presentMillis) {
    atMillis = move.equals(id) ? Math.max(atMillis, presentMillis) : presentMillis;
    id = move;
    seq = content.seq();
  }

  void onApplied(EditId edit) {
    if (edit.equals(id)) {
      id = null;
    }
  }

  /** Returns a no vote if this is the move, and another edit has taken its place. */
  Answer.@Nullable Rejected objectionTo(EditId edit) {
    return edit.equals(id) && content.seq() != seq
        ? BoardRefusals.aborted(content.name(), "a loss has taken it, and the board has gone on")
        : null;
  }

  boolean hasClosed(EditId edit, long ofAttempt) {
    return isNext(edit) && ofAttempt < atMillis;
  }

  /** Ends an attempt. Returns false if it is a client's, which needs an outcome. */
  boolean close(EditId edit, long ofAttempt) {
    if (isNext(edit) && ofAttempt == atMillis) {
      atMillis++;
    }
    return hasClosed(edit, ofAttempt);
  }

  private boolean isNext(EditId edit) {
    return edit.equals(id) && content.seq() == seq;
  }

  /** It is 0 for a board that awaits no move. */
  long digest() {
    return id == null ? 0 : Digests.of(Digests.of(id), seq, atMillis);
  }

  /** Writes nothing for a board that awaits no move. */
  void writeAfter(long marker, Encoder out) {
    if (id != null) {
      id.write(out.number(marker));
      out.number(seq).number(atMillis);
    }
  }

  void read(Decoder in) {
    id = EditId.read(in);
    seq = in.number();
    atMillis = in.number();
  }
}
