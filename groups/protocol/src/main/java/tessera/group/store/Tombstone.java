package tessera.group.store;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.message.MemberStatus;

/**
 * What a server keeps of a group that has gone on without it. Members that slept through the change
 * still count on this server's word, and are told the later roster instead.
 *
 * @param promise above every view that named the replica, so that a new one enters none of them
 * @param lastSerial the highest number that it gave a message or a fetch. A new replica in the same
 *     incarnation goes on from there, or it would take the old one's for its own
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
    return MemberStatus.parted(Configuration.of(roster), promise, 0);
  }
}
