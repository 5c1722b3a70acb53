package tessera.server.cli;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.server.runtime.StartupException;

@Command(
    name = "init",
    description = "Founds the cluster on its seeds, unless it is founded, and prints its id.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class InitCommand implements Callable<Integer> {
  private static final Duration REMIND_EVERY = Duration.ofSeconds(5);

  @Option(
      names = "--url",
      required = true,
      defaultValue = "${env:TESSERA_URL}",
      description = "Any server, as http://HOST:PORT.")
  URI url;

  @Mixin SecretFile secretFile;

  @Mixin CaFile authorities;

  @Option(names = "--wait", paramLabel = "SECONDS", description = "How long to wait; 600.")
  int waitSeconds = 600;

  private Instant nextReminder = Instant.now().plus(REMIND_EVERY);

  @Override
  public Integer call() throws InterruptedException {
    if (!String.valueOf(url.getScheme()).matches("https?") || url.getAuthority() == null) {
      throw new StartupException("--url must look like http://127.0.0.1:7400");
    }
    authorities.trust();
    Duration patience = Duration.ofSeconds(Math.max(0, waitSeconds));
    String token = TokenCommand.operatorToken(secretFile.read(), patience.plusHours(1));
    var admin = new AdminClient(url, token, patience, this::remind);
    var response = admin.send("POST", "/v1/init", "");
    String id = admin.send("GET", "/v1/cluster", "").body().path("id").asString();
    System.out.println(
        response.status() == 201
            ? "The cluster is founded, and boards can be made."
            : "The cluster was founded already. `tessera status` shows whether it waits for anything.");
    System.out.println(
        "Pin new and replaced machines to it, with --cluster or this in /etc/tessera/cluster:");
    System.out.println("TESSERA_CLUSTER=" + id);
    return 0;
  }

  private void remind(String obstacle) {
    if (Instant.now().isAfter(nextReminder)) {
      nextReminder = Instant.now().plus(REMIND_EVERY);
      System.err.println("Waiting: " + obstacle);
    }
  }
}
