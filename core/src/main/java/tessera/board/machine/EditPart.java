package tessera.board.machine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The part of an edit that applies to one board.
 *
 * @param with the edit's other boards
 * @param position the position in the group's log of the message that carried it
 */
public record EditPart(EditId id, byte[] opsJson, List<String> with, long position) {
  /** The part that a message carries, if it carries one. */
  public static @Nullable EditPart in(BoardMessage message, long position) {
    if (message instanceof BoardMessage.Edit edit) {
      return new EditPart(edit.id(), edit.opsJson(), List.of(), position);
    }
    if (message instanceof BoardMessage.Decide decide) {
      return of(decide, position);
    }
    return message instanceof BoardMessage.Asked asked
            && asked.step() instanceof MultiBoardStep.Ask ask
        ? of(ask, position)
        : null;
  }

  static EditPart of(BoardMessage.Decide decide, long position) {
    var with = new ArrayList<String>(decide.votes().size());
    for (Vote vote : decide.votes()) {
      with.add(vote.board());
    }
    return new EditPart(decide.own().id(), decide.own().opsJson(), with, position);
  }

  static EditPart of(MultiBoardStep.Ask ask, long position) {
    var with = new ArrayList<>(ask.boards());
    with.remove(ask.board());
    return new EditPart(ask.id(), ask.opsJson(), with, position);
  }

  /** Returns the event of this part, once it has been applied. */
  public Event.Edit toEvent(String board, long seq, StateHash hash, long view, long timeMillis) {
    return new Event.Edit(
        board, seq, hash, view, id.subject(), id.client(), id.n(), opsJson, with, timeMillis);
  }

  public static EditPart read(Decoder in) {
    return new EditPart(EditId.read(in), in.bytes(), in.list(Decoder::string), in.number());
  }

  public void write(Encoder out) {
    id.write(out);
    out.bytes(opsJson).list(with, (board, to) -> to.string(board)).number(position);
  }
}
