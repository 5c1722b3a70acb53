package tessera.board.history;

import java.util.List;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.archive.Entry;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.EditPart;

/**
 * Encodes an applied edit as an entry of the archive. The entry has neither the board's name nor
 * the edit's {@code seq}, because an accepted loss can change both. Its layout suits {@link
 * tessera.archive.Columns}.
 */
final class ArchivedEdit {
  /** The most that an entry takes beside its operations, unless it has unusually long names. */
  private static final int ENVELOPE_BYTES = 128;

  private ArchivedEdit() {}

  static Encoder write(StateHash hash, long view, EditPart part, Encoder out) {
    int head = out.fixed64(hash.high()).fixed64(hash.low()).size();
    part.id().write(out.number(0).number(view));
    out.number(part.with().size());
    for (int i = 0; i < part.with().size(); i++) {
      out.string(part.with().get(i));
    }
    out.buffer()[head] = (byte) Math.min(out.size() - head, Byte.MAX_VALUE);
    return out.raw(part.opsJson(), 0, part.opsJson().length);
  }

  static Entry toEntry(long ordinal, long millis, StateHash hash, long view, EditPart part) {
    Encoder out = write(hash, view, part, new Encoder(ENVELOPE_BYTES + part.opsJson().length));
    return new Entry(ordinal, millis, out.buffer(), 0, out.size());
  }

  static Entry toEntry(long ordinal, Event.Edit edit) {
    return toEntry(ordinal, edit.timeMillis(), edit.hash(), edit.storedView(), partOf(edit));
  }

  static EditPart partOf(Event.Edit edit) {
    var id = new EditId(edit.subject(), edit.client(), edit.n());
    return new EditPart(id, edit.opsJson(), edit.with(), 0);
  }

  static Event.Edit toEvent(Entry entry, String board, long seq) {
    return read(entry.content(), board, seq, entry.millis());
  }

  static Event.Edit read(Decoder in, String board, long seq, long timeMillis) {
    var hash = new StateHash(in.fixed64(), in.fixed64());
    in.number(); // The head's length.
    long view = in.number();
    EditId id = EditId.read(in);
    List<String> with = in.list(Decoder::string);
    var part = new EditPart(id, in.rest(), with, 0);
    return part.toEvent(board, seq, hash, view, timeMillis);
  }
}
