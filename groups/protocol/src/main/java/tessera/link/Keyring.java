package tessera.link;

import static tessera.base.Invariants.invariant;

import java.util.List;
import tessera.base.Member;

/**
 * The keys for each secret that a server holds. There is one secret, or a few during a rotation.
 * The server sends with the first and accepts all of them, so two servers need not negotiate. Each
 * only has to hold the secret that the other sends with.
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

  /**
   * Returns a cipher for each secret, each with its own session id. The first is used for sending.
   */
  List<SessionCipher> ciphers(Member self, Member peer) {
    return held.stream().map(keys -> keys.cipher(self, peer)).toList();
  }
}
