package tessera.group;

import java.util.Locale;

/** The rival ways to order a view's messages, for a comparison. All servers must choose alike. */
enum Ordering {
  /** The sender multicasts, and the sequencer announces only the order. */
  MULTICAST,
  /** The sender gives its messages to the sequencer alone, which sends them on with their order. */
  FORWARD,
  /** Forwards a message that fits a datagram, and multicasts a larger one. */
  SIZE,
  /** Only the holder of a token multicasts, and it goes round the view until a lap is idle. */
  RING,
  /** The same, but the token stays where it is until another member asks for it. */
  DEMAND;

  static final Ordering CHOSEN =
      valueOf(System.getProperty("tessera.ordering", "multicast").toUpperCase(Locale.ROOT));

  private static final int BULKY_BYTES = 1024;

  boolean rotates() {
    return this == RING || this == DEMAND;
  }

  /** Whether its sender, and not whoever orders it, takes the message to the other members. */
  boolean goesDirect(Multicast message) {
    return this == MULTICAST || (this == SIZE && message.payload().length > BULKY_BYTES);
  }
}
