package tessera.presence;

import tessera.api.Presence;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** What servers tell each other. A {@code LISTEN} names only a board. */
record PresenceMessage(Kind kind, Presence presence) {
  enum Kind {
    /** To a relay: send me this board's presence for a while. */
    LISTEN,
    /** To a relay: pass this on. */
    OFFER,
    /** From a relay, to be shown and go no further. */
    RELAYED
  }

  /** Of two notes with the same topic, only the later is worth sending. */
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
