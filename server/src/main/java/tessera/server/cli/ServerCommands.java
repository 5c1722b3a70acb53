package tessera.server.cli;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.directory.Directory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The subcommands of {@code tessera server}. Without a subcommand, {@link ServerCommand} runs a
 * server.
 */
@Command(
    name = "server",
    description = "Manages the fleet's servers.",
    subcommands = GiveUpCommand.class)
public final class ServerCommands {
  private static final String DETACH = "Returns at once, and does not wait until it is empty.";
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(30);

  public static boolean isMeantBy(String[] args) {
    return args.length > 1 && args[0].equals("server") && !args[1].startsWith("-");
  }

  @Command(description = "Lists the servers.")
  void list(@Mixin RemoteOptions remote) throws InterruptedException {
    var status = (ObjectNode) remote.get("/v1/status");
    remote.show(status.retain("status", "servers"), StatusCommand::printServers);
  }

  @Command(description = "Moves every replica off a server. No edit fails meanwhile.")
  int drain(
      @Parameters(paramLabel = "SERVER") String server,
      @Option(names = "--detach", description = DETACH) boolean detach,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    return empty(server, "drain", detach, remote);
  }

  @Command(description = "Lets a drained or removed server hold boards again.")
  void undrain(@Parameters(paramLabel = "SERVER") String server, @Mixin RemoteOptions remote)
      throws InterruptedException {
    JsonNode answer = order(server, "undrain", remote);
    remote.say(answer, answer.path("message").asString() + ".");
  }

  @Command(description = "Drains a server, dead or alive, and takes it out of the cluster.")
  int remove(
      @Parameters(paramLabel = "SERVER") String server,
      @Option(names = "--detach", description = DETACH) boolean detach,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    remote.recordRescue("remove", RemoteOptions.name(server), "");
    return empty(server, "remove", detach, remote);
  }

  @Command(
      name = "ok-to-stop",
      description =
          "Exits with 0 if every board keeps a working majority, with its history, without them.")
  int okToStop(
      @Parameters(paramLabel = "SERVER", arity = "1..*", split = ",") List<String> servers,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    JsonNode answer =
        remote.send("POST", "/v1/ok-to-stop", RemoteOptions.object().putPOJO("servers", servers));
    remote.show(answer, RestartReport::printStopCheck);
    return answer.path("okToStop").asBoolean() ? 0 : 1;
  }

  @Command(
      name = "restart-plan",
      description = "Prints batches of servers that share no board, one batch on each line.")
  void restartPlan(@Mixin RemoteOptions remote) throws InterruptedException {
    remote.show(
        RestartReport.plan(remote.get("/v1/status"), remote.get("/v1/boards")),
        RestartReport::printPlan);
  }

  @Command(
      name = "pause-replacement",
      description = "Stops rebuilding the replicas of servers that are down, as for maintenance.")
  void pauseReplacement(@Mixin RemoteOptions remote) throws InterruptedException {
    remote.order("/v1/replacement/pause");
  }

  @Command(name = "resume-replacement", description = "Ends a pause-replacement.")
  void resumeReplacement(@Mixin RemoteOptions remote) throws InterruptedException {
    remote.order("/v1/replacement/resume");
  }

  /** Exits with a failure unless it was confirmed, so that no script takes a dry run for real. */
  @Command(
      description = {
        "Takes in servers that follow another directory, as after accept-loss or a restore.",
        "Ask a server of the side that is to go on. Their other edits become kept copies."
      })
  int adopt(
      @Parameters(paramLabel = "SERVER", arity = "1..*", split = ",") List<String> servers,
      @Option(
              names = "--set-aside",
              description = "Keeps a later era on those servers as a copy, so this side's goes on.")
          boolean setsAside,
      @Option(names = "--yes", description = "Does it. Without this, it only lists the effects.")
          boolean yes,
      @Mixin RemoteOptions remote)
      throws InterruptedException {
    ObjectNode body = RemoteOptions.object().put("setAside", setsAside).put("confirm", yes);
    if (yes) {
      remote.recordRescue("adopt", "", "servers=" + String.join(",", servers));
    }
    JsonNode answer =
        remote.send("POST", "/v1/adopt", body.putPOJO("servers", servers), ADOPTION_TIMEOUT);
    remote.show(answer, FenceReport::printAdoption);
    return yes ? 0 : 1;
  }

  private static int empty(String server, String verb, boolean detach, RemoteOptions remote)
      throws InterruptedException {
    JsonNode answer = order(server, verb, remote);
    if (server.equals(Directory.UNLISTED.name())) {
      remote.say(answer, "The directory no longer waits for servers that it does not list.");
      return 0;
    } else if (detach) {
      remote.say(answer, answer.path("message").asString() + "; `tessera status` shows how far.");
      return 0;
    }
    var departure = new DepartureReport(server);
    remote.follow("/v1/status", departure::awaitedIn);
    String done = departure.conclusion();
    remote.say(((ObjectNode) answer).put("message", done), done + ".");
    // A removal is how an operator gives up a dead server, so there its silence is no failure.
    return departure.isCleared() || (verb.equals("remove") && departure.isReplaced()) ? 0 : 1;
  }

  private static JsonNode order(String server, String verb, RemoteOptions remote)
      throws InterruptedException {
    return remote.send(
        "POST", "/v1/servers/" + RemoteOptions.name(server) + "/" + verb, RemoteOptions.object());
  }
}
