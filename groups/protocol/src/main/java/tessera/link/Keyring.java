package tessera.link;

import static tessera.base.Invariants.invariant;

import java.util.List;
import tessera.base.Member;

/**
 * The keys of every secret that a server holds: one, or a few while the secret is rotated. It
 * speaks under the first and listens under all, so two servers agree on nothing. Each need only
 * hold the secret that the other speaks under.
 */
final class Keyring {
  private List<KeyDerivation> held;

  Keyring(byte[] secret) {
    held = List.of(new KeyDerivation(secret));
  }

  void hold(List<byte[]> secrets) {
    invariant(!secrets.isEmpty(), "a server holds a secret");
    held = secrets.stream().map(KeyDerivation::new).toList();
  }

  byte[] sign(byte[] datagram) {
    return held.get(0).sign(datagram);
  }

  boolean isSigned(byte[] datagram) {
    return held.stream().anyMatch(keys -> keys.isSigned(datagram));
  }

  /** A cipher for each secret, each with its own session id. The first is the one to seal with. */
  List<SessionCipher> ciphers(Member self, Member peer) {
    return held.stream().map(keys -> keys.cipher(self, peer)).toList();
  }
}
