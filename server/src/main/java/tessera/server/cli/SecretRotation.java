package tessera.server.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;

/**
 * Applies changes of the secret files to everything that depends on the cluster's secret. Giving up
 * a secret never waits for a disk or for the protocol thread.
 */
final class SecretRotation {
  private static final long OWNER_PATIENCE_SECONDS = 3;

  private final Tokens tokens;
  private final Consumer<List<byte[]>> links;
  private final FileWatcher<Secret> ownerUpdate;
  private final ScheduledExecutorService ownerThread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("owner", true));
  private volatile Secret signing;

  /**
   * Does nothing until {@link #follow} is called.
   *
   * @param links gives the secrets to the links, without waiting for that
   * @param owner records in the data folder which secret signs; it may block, or throw
   */
  SecretRotation(Tokens tokens, Consumer<List<byte[]>> links, Consumer<Secret> owner) {
    this.tokens = tokens;
    this.links = links;
    this.signing = tokens.secrets().current();
    this.ownerUpdate = new FileWatcher<>("file `owner`", signing, () -> signing, owner);
  }

  /** Starts watching the files. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void follow(SecretFile file) {
    ownerThread.scheduleWithFixedDelay(ownerUpdate, 1, 1, SECONDS);
    FileWatcher.follow("secrets", tokens.secrets(), file::readUsable, this::use);
  }

  /** Updates the tokens last, because the operator is shown their secrets, and then goes on. */
  void use(Secrets next) {
    links.accept(bytesOf(next));
    signing = next.current();
    var recorded = CompletableFuture.runAsync(ownerUpdate, ownerThread).thenApply(unused -> true);
    if (next.all().containsAll(tokens.secrets().all())) {
      recorded.completeOnTimeout(false, OWNER_PATIENCE_SECONDS, SECONDS).join();
    }
    tokens.use(next);
    LoggerFactory.getLogger("Server")
        .info(
            "Signing with secret {}, and accepting {}",
            next.current().fingerprint(),
            next.fingerprints());
  }

  static List<byte[]> bytesOf(Secrets secrets) {
    return secrets.all().stream().map(Secret::bytes).toList();
  }
}
