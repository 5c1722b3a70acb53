package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A message as its sender made it, before it has a position.
 *
 * @param seq counts the messages of one incarnation in one group, from 1
 */
public record Multicast(long seq, Audience audience, byte[] payload) {
  /** Whom it is delivered to. */
  public enum Audience {
    APPLICATION,
    AUDIT,
    /** Empty. It shows the members that its sender has given up its earlier messages. */
    NOBODY
  }

  /** Up to this size, a message fits the datagram that must bring its position anyway. */
  private static final int SMALL_BYTES = 1024;

  private static final Audience[] AUDIENCES = Audience.values();

  static Multicast read(Decoder in) {
    return new Multicast(in.number(), in.choice(AUDIENCES), in.bytes());
  }

  void write(Encoder out) {
    out.number(seq).choice(audience).bytes(payload);
  }

  /** Whether its sender takes it to every member. A small one goes with its order instead. */
  public boolean isBulky() {
    return payload.length > SMALL_BYTES;
  }

  public int weight() {
    return LogEntry.OVERHEAD_BYTES + payload.length;
  }
}
