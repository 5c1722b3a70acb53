package tessera.board;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Step;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What an edit does to one board.
 *
 * @param with the edit's other boards
 * @param position where the group keeps the message that brought it
 */
record Part(EditId id, byte[] opsJson, List<String> with, long position) {
  /** The part that a message carries, if it carries one. */
  static @Nullable Part in(Message message, long position) {
    if (message instanceof Message.Edit edit) {
      return new Part(edit.id(), edit.opsJson(), List.of(), position);
    }
    if (message instanceof Message.Decide decide) {
      return of(decide, position);
    }
    return message instanceof Message.Asked asked && asked.step() instanceof Step.Ask ask
        ? of(ask, position)
        : null;
  }

  static Part of(Message.Decide decide, long position) {
    var with = new ArrayList<String>(decide.votes().size());
    decide.votes().forEach(vote -> with.add(vote.board()));
    return new Part(decide.own().id(), decide.own().opsJson(), with, position);
  }

  static Part of(Step.Ask ask, long position) {
    var with = new ArrayList<>(ask.boards());
    with.remove(ask.board());
    return new Part(ask.id(), ask.opsJson(), with, position);
  }

  static Part read(Decoder in) {
    return new Part(EditId.read(in), in.bytes(), in.list(Decoder::string), in.number());
  }

  void write(Encoder out) {
    id.write(out);
    out.bytes(opsJson).list(with, (board, to) -> to.string(board)).number(position);
  }
}
