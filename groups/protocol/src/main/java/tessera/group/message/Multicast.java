package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A message as its sender created it, before it is assigned a position.
 *
 * @param seq the sequence number among the messages of one incarnation in one group, from 1
 */
public record Multicast(long seq, Audience audience, byte[] payload) {
  /** The component that receives the message on delivery. */
  public enum Audience {
    APPLICATION,
    HASH_COMPARISON,
    /**
     * An empty message, which tells the members that the sender has abandoned its earlier messages.
     */
    NOBODY
  }

  /** A message up to this size fits in the datagram that must carry its position anyway. */
  private static final int SMALL_BYTES = 1024;

  private static final Audience[] AUDIENCES = Audience.values();

  static Multicast read(Decoder in) {
    return new Multicast(in.number(), in.choice(AUDIENCES), in.bytes());
  }

  void write(Encoder out) {
    out.number(seq).choice(audience).bytes(payload);
  }

  /**
   * Returns whether the sender sends this message directly to every member. The sequencer relays a
   * small message together with its position instead.
   */
  public boolean isBulky() {
    return payload.length > SMALL_BYTES;
  }

  public int weight() {
    return LogEntry.OVERHEAD_BYTES + payload.length;
  }
}
