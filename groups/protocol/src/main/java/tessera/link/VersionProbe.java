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

/** Finds servers whose cluster has a format that this build can no longer write. */
public final class VersionProbe {
  /** The releases before format 11 drop a hello of any other size. */
  private static final int SHORT_HELLO_BYTES = 448;

  /** No server has this name, so none takes the probe for a rival of a peer. */
  private static final ServerId PROBE = new ServerId("version-probe");

  /** Such a release is known to answer this version, so the greeting never changes. */
  private static final Formats.Range FIRST_LIVE_VERSION = Formats.wireOf(11, 11);

  private final Keyring keys;

  public VersionProbe(List<byte[]> secrets) {
    keys = new Keyring(secrets.get(0));
    keys.hold(secrets);
  }

  /** Returns two hellos. A server of any release answers one of them with its own. */
  public List<byte[]> greetings(ServerId self, Address advertised) {
    return List.of(
        greeting(FIRST_LIVE_VERSION, self, advertised, SHORT_HELLO_BYTES),
        greeting(
            Formats.wireOf(Formats.FIRST_VERSIONED, Formats.DISK.newest()),
            PROBE,
            advertised,
            Hello.DATAGRAM_BYTES));
  }

  private byte[] greeting(Formats.Range versions, ServerId self, Address advertised, int bytes) {
    var hello =
        new Hello(
            versions,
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
    return keys.sign(Arrays.copyOf(hello.toDatagram(), bytes));
  }

  /** Returns the sender of an untrusted datagram, if that is the hello of such a server. */
  public Optional<ServerId> outdatedSenderOf(byte[] datagram) {
    if ((datagram.length != SHORT_HELLO_BYTES && datagram.length != Hello.DATAGRAM_BYTES)
        || datagram[1] != DatagramHeader.HELLO
        || !keys.isSigned(datagram)) {
      return Optional.empty();
    }
    // Only the first fields are the same in all releases.
    var in =
        new Decoder(
            datagram, DatagramHeader.PREFIX_BYTES, datagram.length - DatagramHeader.PREFIX_BYTES);
    try {
      Formats.Range versions = Formats.Range.read(in);
      ServerId sender = Member.read(in).server();
      Address.read(in);
      // A server that has yet to join a cluster has the oldest format of its build.
      boolean isInCluster = in.fixed64() != 0;
      int version = isInCluster ? versions.oldest() : versions.newest();
      boolean isProbe = datagram.length == SHORT_HELLO_BYTES && versions.equals(FIRST_LIVE_VERSION);
      return version < Formats.WIRE.oldest() && !isProbe ? Optional.of(sender) : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
