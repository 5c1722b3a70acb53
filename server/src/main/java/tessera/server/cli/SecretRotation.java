package tessera.server.cli;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;
import tessera.base.ServerId;
import tessera.node.Node;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;
import tessera.server.runtime.DataFolder;
import tessera.server.runtime.ServiceThread;

/** Applies changes of the secret files to everything that depends on the cluster's secret. */
record SecretRotation(
    ServerId name, DataFolder folder, Tokens tokens, Node node, ServiceThread thread) {
  /** Starts watching the files. It must run on the protocol thread, before its first turn. */
  void follow(SecretFile file) {
    node.useSecrets(bytesOf(tokens.secrets()));
    FileWatcher.follow("secrets", tokens.secrets(), file::readAll, this::use);
  }

  /** Updates the links before the tokens, because the operator is shown the tokens' secrets. */
  private void use(Secrets next) {
    boolean signsAnew = !next.current().equals(tokens.secrets().current());
    CompletableFuture.runAsync(() -> node.useSecrets(bytesOf(next)), thread::execute).join();
    if (signsAnew) {
      folder.assign(name, next.current());
    }
    tokens.use(next);
    LoggerFactory.getLogger("Server")
        .info(
            "Signing with secret {}, and accepting {}",
            next.current().fingerprint(),
            next.fingerprints());
  }

  private static List<byte[]> bytesOf(Secrets secrets) {
    return secrets.all().stream().map(Secret::bytes).toList();
  }
}
