package tessera.board.history;

import java.util.ArrayList;
import java.util.List;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.EditPart;

/**
 * What the history must know of an applied edit, beyond the message that the group has logged.
 *
 * @param position where the group keeps that message
 * @param messageBytes about its size, so that a page can be bounded before it is read
 * @param hash of the state after the edit
 */
public record HistoryRecord(long position, int messageBytes, long view, StateHash hash) {
  /** No encoded note is longer. */
  static final int MAX_BYTES = 41;

  /** Reads a run of notes. */
  static List<HistoryRecord> readAll(byte[] sheet) {
    var notes = new ArrayList<HistoryRecord>();
    for (var in = new Decoder(sheet); in.remaining() > 0; ) {
      notes.add(
          new HistoryRecord(
              in.number(), in.int31(), in.number(), new StateHash(in.fixed64(), in.fixed64())));
    }
    return notes;
  }

  void write(Encoder out) {
    out.number(position).number(messageBytes).number(view).fixed64(hash.high()).fixed64(hash.low());
  }

  public Event.Edit toEvent(String board, long seq, EditPart part) {
    EditId id = part.id();
    return new Event.Edit(
        board, seq, hash, view, id.subject(), id.client(), id.n(), part.opsJson(), part.with());
  }
}
