package tessera.api;

import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * One step of a board's history, as a backup stores it and a restore uploads it. The encoding is
 * its own, because a backup outlives those of the servers. Any {@code seq} that lies between two
 * items is that of an edit which the backup could not get.
 */
public sealed interface HistoryItem {
  /** Returns the board's {@code seq} before this item. */
  long after();

  /** Returns the board's {@code seq} after this item. */
  long last();

  byte[] toBytes();

  static HistoryItem fromBytes(String board, byte[] bytes) {
    var in = new Decoder(bytes);
    int kind = in.int31();
    return switch (kind) {
      case 0 ->
          new Applied(
              new Event.Edit(
                  board,
                  in.number(),
                  new StateHash(in.fixed64(), in.fixed64()),
                  in.number(),
                  in.string(),
                  in.string(),
                  in.number(),
                  in.bytes(),
                  in.list(Decoder::string),
                  in.number()),
              in.remaining() > 0 ? in.bytes() : null);
      case 1 -> new Jump(in.number(), in.number());
      case 2 -> new End(in.number());
      default -> throw new MalformedException("unknown item of a history " + kind);
    };
  }

  /** An edit, and perhaps its base. That comes last, where earlier releases ignore it. */
  record Applied(Event.Edit edit, byte @Nullable [] base) implements HistoryItem {
    public Applied(Event.Edit edit) {
      this(edit, null);
    }

    @Override
    public long after() {
      return edit.seq() - 1;
    }

    @Override
    public long last() {
      return edit.seq();
    }

    @Override
    public byte[] toBytes() {
      var out = new Encoder().number(0).number(edit.seq());
      out.fixed64(edit.hash().high()).fixed64(edit.hash().low()).number(edit.storedView());
      out.string(edit.subject()).string(edit.client()).number(edit.n()).bytes(edit.opsJson());
      out.list(edit.with(), (board, to) -> to.string(board));
      out.number(edit.timeMillis());
      return (base == null ? out : out.bytes(base)).toBytes();
    }
  }

  /** The {@code seq} has risen without an edit, at a loss or a restore. */
  record Jump(long after, long last) implements HistoryItem {
    @Override
    public byte[] toBytes() {
      return new Encoder().number(1).number(after).number(last).toBytes();
    }
  }

  /** The board's state was saved at this {@code seq}. */
  record End(long last) implements HistoryItem {
    @Override
    public long after() {
      return last;
    }

    @Override
    public byte[] toBytes() {
      return new Encoder().number(2).number(last).toBytes();
    }
  }
}
