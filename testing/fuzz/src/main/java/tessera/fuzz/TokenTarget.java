package tessera.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.fuzz.Target.check;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import tessera.server.auth.BadTokenException;
import tessera.server.auth.Rights;
import tessera.server.auth.Secret;
import tessera.server.auth.Tokens;

/**
 * Fuzzes token verification. An input of one piece is used as it is, and must grant no more than
 * the token that its sender already has. An input of two pieces is a header and claims, which are
 * encoded and correctly signed.
 */
final class TokenTarget implements Target {
  private static final String HMAC = "HmacSHA256";
  private static final Rights OWN = new Rights("s", false, List.of("a*"), List.of(), 9_000);

  private final Secret secret = new Secret(new byte[Secret.MIN_BYTES]);
  private final Tokens tokens = new Tokens(secret);
  private final Mac signer;

  TokenTarget() {
    try {
      signer = Mac.getInstance(HMAC);
      signer.init(new SecretKeySpec(secret.keyFor("tessera token v1"), HMAC));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(
        tokens.issue(OWN).getBytes(ISO_8859_1),
        InputSplitter.json(
            "{'alg':'HS256','typ':'JWT','kid':'k'}",
            "{'sub':'s','exp':9,'nbf':0,'aud':['t'],'admin':false,'read':['*t*'],'write':['n']}"));
  }

  @Override
  public boolean feed(byte[] input) {
    List<byte[]> pieces = InputSplitter.of(input);
    if (pieces.size() == 1) {
      Rights rights = verify(new String(input, ISO_8859_1));
      check(rights == null || rights.equals(OWN), "no token is forged");
      return rights != null;
    }
    String signed = encode(pieces.get(0)) + "." + encode(pieces.get(1));
    Rights rights = verify(signed + "." + encode(signer.doFinal(signed.getBytes(ISO_8859_1))));
    return rights != null && rights.mayRead("north");
  }

  private @Nullable Rights verify(String token) {
    try {
      return tokens.verify(token, 0);
    } catch (BadTokenException e) {
      return null;
    }
  }

  private static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
