package tessera.server.cli.dev;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tessera.server.cli.PageFolder;
import tessera.server.cli.TokenCommand;
import tessera.server.runtime.DataFolder;
import tessera.server.runtime.StartupException;

@Command(
    name = "dev",
    description = "Runs a local cluster of five servers with demo boards, until Ctrl-C.",
    sortOptions = false)
public final class DevCommand implements Callable<Integer> {
  static final Duration TOKEN_LIFETIME = Duration.ofDays(30);

  private static final int SERVERS = 5;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @Option(names = "--dir", description = "Where it keeps its state; ./.tessera.")
  Path dir = Path.of(".tessera");

  @Option(names = "--port", description = "The first port to try; the last run's, or else 7400.")
  @Nullable Integer port;

  @Option(names = "--app", paramLabel = "FILE.jar", description = "Your own app; may be repeated.")
  List<Path> appJars = new ArrayList<>();

  // This keeps the boards still. It is off so that a newcomer sees others at work. Turn it on for
  // tests and scripts. The gain was not measured. No journal entry covers it; see docs/board.md.
  @Option(
      names = "--no-colleagues",
      description = "No pretend planners at work while a page is open.")
  boolean noColleagues;

  /** The launcher reads this one. */
  // This starts without npm. It is off because the page would be missing or stale. Turn it on if
  // you need only the API. The time that it saves was not measured. No journal entry covers it, and
  // no other document does.
  @Option(names = "--no-page-build", description = "Does not build the page, and so needs no npm.")
  boolean noPageBuild;

  @Override
  public Integer call() throws InterruptedException {
    Path home = dir.toAbsolutePath().normalize();
    try (var unused = DataFolder.lock(home)) {
      var cluster = new DevCluster(home, SERVERS, port);
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::stop));
      System.err.println("Starting five servers...");
      cluster.start(DevApps.flags(home, appJars));
      String token = TokenCommand.adminToken(cluster.secret(), "dev", TOKEN_LIFETIME);
      DemoBoards.create(cluster.found(token, PATIENCE));
      var planners = new DemoPlanners(!noColleagues);
      planners.start(cluster);
      new DevControls(cluster, planners).listen();
      introduce(cluster.servers(), token);
      cluster.reportExits();
      new CountDownLatch(1).await();
      return 0;
    } catch (IOException e) {
      throw new StartupException("cannot run a cluster in " + home + ": " + e);
    }
  }

  private static void introduce(List<DevServer> servers, String token) {
    String url = "http://localhost:" + servers.get(0).port();
    var text = new StringBuilder();
    text.append(
        """

        Tessera is running at %1$s
        Token: %2$s
        Boards: %3$s

        Read a board, and edit it:

          TOKEN=%2$s
          curl -H "Authorization: Bearer $TOKEN" %1$s/v1/boards/%4$s
          NOW=$(date +%%s000)
          curl -H "Authorization: Bearer $TOKEN" %1$s/v1/edits -d '{"client": "me", "n": 1, "at": '$NOW',
            "boards": {"%4$s": [{"op": "amend", "id": "north-1", "set": {"note": "Pilot booked"}}]}}'

        Any server takes any request. Try kill -9 or kill -STOP on one, or wipe its folder
        while it is down; the line under it starts it again.

        """
            .formatted(url, token, String.join(", ", DemoBoards.ids()), DemoBoards.ids().get(0)));
    for (DevServer server : servers) {
      text.append(
          "  %s  pid %d  port %d  data %s  log %s%n      %s%n"
              .formatted(
                  server.name(),
                  server.process().pid(),
                  server.port(),
                  server.data(),
                  server.log().getFileName(),
                  server.restartLine()));
    }
    text.append(
        PageFolder.find().isPresent()
            ? "\nOpen this in a window or two. Its fleet page kills, pauses, cuts off and wipes:\n\n  "
                + url
                + "/#token=%s&board=%s%n".formatted(token, DemoBoards.ids().get(0))
            : "\nThe planners' page is not built. That needs Node 20 and npm: ./tessera build\n");
    System.out.println(text.append("\nCtrl-C stops them all."));
  }
}
