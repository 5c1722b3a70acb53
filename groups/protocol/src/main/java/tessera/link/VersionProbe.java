package tessera.link;

import java.util.List;
import java.util.Optional;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;

/** Finds servers of a release that shares no wire version with this one, without any session. */
public final class VersionProbe {
  private final Keyring keys;

  public VersionProbe(List<byte[]> secrets) {
    keys = new Keyring(secrets.get(0));
    keys.hold(secrets);
  }

  /** Returns a hello, which a server of any release answers with its own. */
  public byte[] greeting(ServerId self, Address advertised) {
    var hello =
        new Hello(
            Formats.WIRE,
            new Member(self, 1),
            advertised,
            0,
            0,
            0,
            Hello.Echo.NONE,
            false,
            Hello.Refusal.NONE,
            0,
            NameRegistry.Holder.UNKNOWN,
            Claim.NONE,
            ClusterFacts.NONE);
    return keys.sign(hello.toDatagram());
  }

  /** Returns the sender of an untrusted datagram, if that is the hello of such a release. */
  public Optional<ServerId> outdatedSenderOf(byte[] datagram) {
    if (datagram.length != Hello.DATAGRAM_BYTES
        || datagram[1] != DatagramHeader.HELLO
        || !keys.isSigned(datagram)) {
      return Optional.empty();
    }
    // Only the first two fields are the same in all releases.
    var in =
        new Decoder(
            datagram, DatagramHeader.PREFIX_BYTES, datagram.length - DatagramHeader.PREFIX_BYTES);
    try {
      return Formats.Range.read(in).newest() < Formats.WIRE.oldest()
          ? Optional.of(Member.read(in).server())
          : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
