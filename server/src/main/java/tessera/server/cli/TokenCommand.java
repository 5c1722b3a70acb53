package tessera.server.cli;

import static tessera.server.auth.Rights.MAX_SUBJECT_CHARS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.server.auth.Rights;
import tessera.server.auth.Secret;
import tessera.server.auth.Tokens;
import tessera.server.runtime.StartupException;

@Command(name = "token", description = "Prints a token for a client.", sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class TokenCommand implements Runnable {
  private static final long MAX_TTL_SECONDS = Duration.ofDays(36_500).toSeconds();

  @Mixin SecretFile secretFile;

  @Option(names = "--subject", required = true, paramLabel = "NAME", description = "Whose it is.")
  String subject;

  @Option(names = "--admin", description = "May do everything.")
  boolean admin;

  @Option(names = "--read", paramLabel = "GLOB", description = "Boards to read; * is anything.")
  List<String> read = new ArrayList<>();

  @Option(names = "--write", paramLabel = "GLOB", description = "Boards to edit and read.")
  List<String> write = new ArrayList<>();

  @Option(names = "--create", paramLabel = "GLOB", description = "Boards to make, and no more.")
  List<String> create = new ArrayList<>();

  @Option(names = "--manage", paramLabel = "GLOB", description = "Boards to delete and bring back.")
  List<String> manage = new ArrayList<>();

  @Option(names = "--metrics", description = "May read /metrics.")
  boolean metrics;

  @Option(names = "--backup", description = "May take backups, which hold every board.")
  boolean backup;

  @Option(names = "--ttl", paramLabel = "SECONDS", description = "How long it lasts; a day.")
  long ttlSeconds = Duration.ofDays(1).toSeconds();

  @Override
  public void run() {
    if (subject.isEmpty() || subject.length() > MAX_SUBJECT_CHARS) {
      throw new StartupException("--subject takes 1 to " + MAX_SUBJECT_CHARS + " characters");
    }
    if (ttlSeconds < 1 || ttlSeconds > MAX_TTL_SECONDS) {
      throw new StartupException("--ttl is in seconds, from 1 to a hundred years");
    }
    long expiresAtMillis = System.currentTimeMillis() + ttlSeconds * 1000;
    var rights =
        new Rights(
            subject, "", admin, read, write, create, manage, metrics, backup, expiresAtMillis);
    System.out.println(new Tokens(secretFile.read()).issue(rights));
  }

  /** Returns an admin's token that names the local user, so that the audit log shows who acted. */
  static String operatorToken(Secret secret, Duration ttl) {
    return adminToken(secret, operatorName(), ttl);
  }

  static String operatorName() {
    return "operator:" + System.getenv().getOrDefault("SUDO_USER", System.getProperty("user.name"));
  }

  public static String adminToken(Secret secret, String subject, Duration ttl) {
    long expiresAtMillis = System.currentTimeMillis() + ttl.toMillis();
    return new Tokens(secret)
        .issue(new Rights(subject, true, List.of(), List.of(), expiresAtMillis));
  }
}
