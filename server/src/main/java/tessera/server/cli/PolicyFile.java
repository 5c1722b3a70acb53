package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.policy.Policy;
import tessera.server.policy.PolicyInForce;
import tessera.server.runtime.StartupException;

/** The option that names the {@link Policy}. */
final class PolicyFile {
  // This revokes tokens and sets quotas. Without it every token is good until it expires, and
  // boards are limited only by the servers. See journal/decisions/policy-file.md.
  @Option(
      names = "--policy",
      paramLabel = "FILE",
      description = "Revoked tokens and quotas, in JSON. Read again each second.")
  @Nullable Path path;

  private String lastText = "";
  private @Nullable Policy last;

  /** Throws if the file is broken now. If it breaks later, the last policy stays. */
  void follow(SecurityConfig security) {
    if (path != null) {
      Path file = path;
      Policy first = read(file, security.policy());
      use(first, security);
      FileWatcher.follow(
          "policy", first, () -> read(file, security.policy()), next -> use(next, security));
    }
  }

  private Policy read(Path file, PolicyInForce inForce) {
    try {
      String text = TextFile.read(file);
      if (text.contains(TextFile.UNREADABLE)) {
        throw new IllegalArgumentException("it is not in UTF-8");
      } else if (last == null || !text.equals(lastText)) {
        last = Policy.parse(text);
        lastText = text;
      }
      inForce.setProblem("");
      return last;
    } catch (IOException | IllegalArgumentException e) {
      String why =
          "cannot use the policy " + file + ": " + (e instanceof IOException ? e : e.getMessage());
      inForce.setProblem(why);
      throw new StartupException(why);
    }
  }

  /** The operator is shown the policy only once the tokens are checked against it. */
  private static void use(Policy policy, SecurityConfig security) {
    security.tokens().use(policy.revocations());
    security.policy().use(policy);
    LoggerFactory.getLogger("Server").info("Going by policy {}", policy.fingerprint());
  }
}
