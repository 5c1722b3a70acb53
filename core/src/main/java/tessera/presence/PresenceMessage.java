package tessera.presence;

import tessera.api.Presence;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** A presence message between servers. A {@code LISTEN} carries only a board's name. */
record PresenceMessage(Kind kind, Presence presence) {
  enum Kind {
    /** Asks a relay to send this board's presence for the length of a lease. */
    LISTEN,
    /** Asks a relay to forward this update to its listeners. */
    OFFER,
    /** An update from a relay. It is delivered to local participants and not forwarded again. */
    RELAYED
  }

  /** The conflation key: of two messages with the same topic, only the later needs to be sent. */
  record Topic(Kind kind, String board, String subject, String client) {}

  static PresenceMessage listen(String board) {
    return new PresenceMessage(Kind.LISTEN, new Presence(board, "", "", null));
  }

  static PresenceMessage read(byte[] bytes) {
    var in = new Decoder(bytes);
    return new PresenceMessage(
        in.choice(Kind.values()),
        new Presence(in.string(), in.string(), in.string(), in.flag() ? in.bytes() : null));
  }

  byte[] toBytes() {
    byte[] data = presence.dataJson();
    var out = new Encoder().choice(kind).string(presence.board());
    out.string(presence.subject()).string(presence.client()).flag(data != null);
    return (data == null ? out : out.bytes(data)).toBytes();
  }

  Topic topic() {
    return new Topic(kind, presence.board(), presence.subject(), presence.client());
  }
}
