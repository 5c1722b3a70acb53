package tessera.link;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;

/** Finds servers of the releases before format 11, which drop today's hellos for their size. */
public final class VersionProbe {
  private static final int HELLO_BYTES = 448;

  /** Such a release is known to answer this version, so the greeting never changes. */
  private static final Formats.Range FIRST_LIVE_VERSION = Formats.wireOf(11, 11);

  private final Keyring keys;

  public VersionProbe(List<byte[]> secrets) {
    keys = new Keyring(secrets.get(0));
    keys.hold(secrets);
  }

  /** Returns a hello, which a server of such a release answers with its own. */
  public byte[] greeting(ServerId self, Address advertised) {
    var hello =
        new Hello(
            FIRST_LIVE_VERSION,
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
    return keys.sign(Arrays.copyOf(hello.toDatagram(), HELLO_BYTES));
  }

  /** Returns the sender of an untrusted datagram, if that is the hello of such a release. */
  public Optional<ServerId> outdatedSenderOf(byte[] datagram) {
    if (datagram.length != HELLO_BYTES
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
