package tessera.board.history;

import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.archive.Entry;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.EditPart;

/**
 * Encodes an applied edit as an entry of the archive. The entry has neither the board's name nor
 * the edit's {@code seq}, because an accepted loss can change both.
 */
final class ArchivedEdit {
  /** The most that an entry takes beside its operations, unless it has unusually long names. */
  private static final int ENVELOPE_BYTES = 128;

  private ArchivedEdit() {}

  static Encoder write(StateHash hash, long view, EditPart part, Encoder out) {
    part.id().write(out.fixed64(hash.high()).fixed64(hash.low()).number(view));
    return out.bytes(part.opsJson()).list(part.with(), (board, to) -> to.string(board));
  }

  static Entry toEntry(long ordinal, long millis, StateHash hash, long view, EditPart part) {
    Encoder out = write(hash, view, part, new Encoder(ENVELOPE_BYTES + part.opsJson().length));
    return new Entry(ordinal, millis, out.buffer(), 0, out.size());
  }

  static Entry toEntry(long ordinal, Event.Edit edit) {
    var id = new EditId(edit.subject(), edit.client(), edit.n());
    var part = new EditPart(id, edit.opsJson(), edit.with(), 0);
    return toEntry(ordinal, edit.timeMillis(), edit.hash(), edit.view(), part);
  }

  static Event.Edit toEvent(Entry entry, String board, long seq) {
    return read(entry.content(), board, seq, entry.millis());
  }

  static Event.Edit read(Decoder in, String board, long seq, long timeMillis) {
    var hash = new StateHash(in.fixed64(), in.fixed64());
    long view = in.number();
    var part = new EditPart(EditId.read(in), in.bytes(), in.list(Decoder::string), 0);
    return part.toEvent(board, seq, hash, view, timeMillis);
  }
}
