package tessera.board;

import tessera.base.Decoder;
import tessera.base.Encoder;

/** What a board's replicas multicast to each other. */
sealed interface Message {
  /** The first field of every message. New kinds go last. */
  enum Kind {
    CREATE,
    EDIT
  }

  byte[] toBytes();

  static Message read(byte[] bytes) {
    var in = new Decoder(bytes);
    return switch (in.choice(Kind.values())) {
      case CREATE -> new Create(in.string(), in.string(), in.bytes());
      case EDIT ->
          new Edit(
              ClientId.read(in), in.number(), in.number(), in.number(), in.number(), in.bytes());
    };
  }

  /** Makes the board. Only the first to be delivered counts. */
  record Create(String name, String app, byte[] initJson) implements Message {
    @Override
    public byte[] toBytes() {
      return new Encoder().choice(Kind.CREATE).string(name).string(app).bytes(initJson).toBytes();
    }
  }

  /**
   * One attempt at an edit of this board alone.
   *
   * @param floorMillis how far its sender thinks that the floor on {@code at} may rise
   */
  record Edit(
      ClientId client, long n, long atMillis, long settled, long floorMillis, byte[] opsJson)
      implements Message {
    @Override
    public byte[] toBytes() {
      var out = new Encoder(opsJson.length + 128).choice(Kind.EDIT);
      client.write(out);
      out.number(n).number(atMillis).number(settled).number(floorMillis);
      return out.bytes(opsJson).toBytes();
    }
  }
}
