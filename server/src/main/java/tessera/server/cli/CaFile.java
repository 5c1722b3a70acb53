package tessera.server.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tessera.server.runtime.StartupException;

/**
 * The option that names the certificate authorities that a command trusts, for all of its
 * connections.
 */
final class CaFile {
  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:TESSERA_CA_FILE}",
      description = "For https: the PEM certificates to trust; or set TESSERA_CA_FILE.")
  @Nullable Path path;

  private boolean trusted;

  /** Without the option, the JVM's own authorities stay in force. */
  void trust() {
    if (path == null || trusted) {
      return;
    }
    try (InputStream in = Files.newInputStream(path)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry("authority " + store.size(), each);
      }
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      SSLContext.setDefault(context);
      HttpsURLConnection.setDefaultSSLSocketFactory(context.getSocketFactory());
      trusted = true;
    } catch (IOException | GeneralSecurityException e) {
      throw new StartupException("cannot read PEM certificates from --ca-file " + path + ": " + e);
    }
  }
}
