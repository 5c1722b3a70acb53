package tessera.group.store;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.message.MemberStatus;

/**
 * The record that a server keeps after it has been removed from a group. Members that missed the
 * roster change still need this server's vote, and the tombstone lets it tell them the later roster
 * instead.
 *
 * @param promise a number above every view that included the replica, so that a new replica enters
 *     none of them
 * @param lastSerial the highest number that the replica gave to a message or a fetch. A new replica
 *     in the same incarnation continues from it, or it would mistake the old replica's messages for
 *     its own
 */
public record Tombstone(Roster roster, long promise, long lastSerial) {
  static Tombstone fromBytes(byte[] bytes) {
    var in = new Decoder(bytes);
    return new Tombstone(Roster.read(in), in.number(), in.number());
  }

  byte[] toBytes() {
    var out = new Encoder();
    roster.write(out);
    return out.number(promise).number(lastSerial).toBytes();
  }

  public MemberStatus memberStatus() {
    return MemberStatus.forFormerPeer(Configuration.of(roster), promise, 0);
  }
}
