package tessera.link;

/**
 * The lanes that a datagram is from and for. They extend its UDP ports, and like those they are not
 * trusted: a datagram that reaches the wrong lane finds no session there.
 *
 * <p>They take spare bits of the {@link DatagramHeader header}: the recipient's lane is above the
 * kind, and the sender's above the number of a sealed datagram. The other kinds carry the address
 * for their answer. The sender adds the tag last, and the receiver removes it first. It is also
 * mixed into the signature, so that a datagram whose tag was garbled is dropped like any other.
 */
public final class LaneTag {
  /** The position of the byte that names the recipient's lane. */
  public static final int RECIPIENT_OFFSET = 1;

  /** A lane is in the bits of its byte from this one on. */
  public static final int SHIFT = 3;

  private static final int SENDER_OFFSET = DatagramHeader.HEADER_BYTES - Long.BYTES;
  private static final int KIND_MASK = (1 << SHIFT) - 1;

  private LaneTag() {}

  /** Returns the lane that an untrusted datagram of any length is for. */
  public static int recipientOf(byte[] datagram, int length) {
    return length > RECIPIENT_OFFSET ? laneIn(datagram[RECIPIENT_OFFSET]) : 0;
  }

  /** Returns the lane that sent a sealed datagram, or -1 if these bytes lack such a header. */
  public static int senderOf(byte[] quote) {
    return quote.length >= DatagramHeader.HEADER_BYTES && isSealed(quote)
        ? laneIn(quote[SENDER_OFFSET])
        : -1;
  }

  static byte[] add(byte[] datagram, int length, int sender, int recipient) {
    toggle(datagram, length, isSealed(datagram) ? sender : 0, recipient);
    return datagram;
  }

  /** Returns the sender's lane, or 0 if the datagram is not a sealed one. */
  static int remove(byte[] datagram, int length) {
    int sender = isSealed(datagram) ? laneIn(datagram[SENDER_OFFSET]) : 0;
    toggle(datagram, length, sender, recipientOf(datagram, length));
    return sender;
  }

  private static void toggle(byte[] datagram, int length, int sender, int recipient) {
    datagram[SENDER_OFFSET] ^= (byte) (sender << SHIFT);
    datagram[RECIPIENT_OFFSET] ^= (byte) (recipient << SHIFT);
    datagram[length - 2] ^= (byte) sender;
    datagram[length - 1] ^= (byte) recipient;
  }

  private static boolean isSealed(byte[] datagram) {
    return (datagram[RECIPIENT_OFFSET] & KIND_MASK) == DatagramHeader.SEALED;
  }

  private static int laneIn(byte tagged) {
    return Byte.toUnsignedInt(tagged) >>> SHIFT;
  }
}
