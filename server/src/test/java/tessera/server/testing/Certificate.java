package tessera.server.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A self-signed certificate and its key in PEM, made by the JDK's keytool. */
public record Certificate(String chain, String key, SSLContext trust) {
  private static final String PASSWORD = "password";

  /** For a name such as {@code ip:127.0.0.1}, with an algorithm such as {@code EC}. */
  public static Certificate make(Path dir, String name, String algorithm)
      throws IOException, InterruptedException, GeneralSecurityException {
    return make(dir, name, algorithm, "+0d");
  }

  /** The certificate is valid for 90 days from {@code start}, which is in keytool's notation. */
  public static Certificate make(Path dir, String name, String algorithm, String start)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path file = Files.createTempDirectory(dir, "keys").resolve("store");
    Process keytool =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/keytool",
                "-genkeypair",
                "-alias",
                "it",
                "-keyalg",
                algorithm,
                "-startdate",
                start,
                "-dname",
                "CN=tessera",
                "-ext",
                "san=" + name,
                "-keystore",
                file.toString(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    managers.init(store);
    SSLContext trust = SSLContext.getInstance("TLS");
    trust.init(null, managers.getTrustManagers(), null);
    return new Certificate(
        pem("CERTIFICATE", store.getCertificate("it").getEncoded()),
        pem("PRIVATE KEY", store.getKey("it", PASSWORD.toCharArray()).getEncoded()),
        trust);
  }

  private static String pem(String label, byte[] der) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(der));
  }
}
