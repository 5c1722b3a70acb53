package tessera.board;

import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What the history must know of an applied edit, beyond the message that the group has logged.
 *
 * @param position where the group keeps that message
 * @param messageBytes about its size, so that a page can be bounded before it is read
 * @param hash of the state after the edit
 */
record Note(long position, int messageBytes, long view, StateHash hash) {
  /** No encoded note is longer. */
  static final int MAX_BYTES = 41;

  static Note read(byte[] record) {
    var in = new Decoder(record);
    return new Note(
        in.number(), in.int31(), in.number(), new StateHash(in.fixed64(), in.fixed64()));
  }

  byte[] toBytes() {
    var out = new Encoder(MAX_BYTES).number(position).number(messageBytes).number(view);
    return out.fixed64(hash.high()).fixed64(hash.low()).toBytes();
  }

  Event.Edit toEvent(String board, long seq, Part part) {
    EditId id = part.id();
    return new Event.Edit(
        board, seq, hash, view, id.subject(), id.client(), id.n(), part.opsJson(), part.with());
  }
}
