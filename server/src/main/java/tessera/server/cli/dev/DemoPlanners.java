package tessera.server.cli.dev;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import tessera.server.auth.Rights;
import tessera.server.auth.Tokens;

/**
 * The simulated planners of {@code tessera dev}, which make one window enough to see a board change
 * live. They edit only while a page is open, so they do not disturb a script that uses the cluster.
 */
final class DemoPlanners {
  /** An open page polls the controls more often than this. */
  private static final Duration LINGER = Duration.ofSeconds(10);

  private record Post(String planner, String board) {}

  private static final List<Post> POSTS =
      List.of(
          new Post("Ines", DemoBoards.ids().get(0)),
          new Post("Joris", DemoBoards.ids().get(0)),
          new Post("Mei", DemoBoards.ids().get(1)));

  private volatile boolean enabled;
  private volatile Instant pageSeen = Instant.EPOCH;

  DemoPlanners(boolean enabled) {
    this.enabled = enabled;
  }

  void start(DevCluster cluster) {
    var tokens = new Tokens(cluster.secret());
    List<String> urls = cluster.servers().stream().map(DevServer::url).toList();
    for (Post post : POSTS) {
      long expiry = Instant.now().plus(DevCommand.TOKEN_LIFETIME).toEpochMilli();
      var rights = new Rights(post.planner(), false, List.of(), List.of(post.board()), expiry);
      var demoPlanner = new DemoPlanner(urls, tokens.issue(rights), post.board(), this::areAtWork);
      var thread = new Thread(demoPlanner, "colleague-" + post.planner());
      thread.setDaemon(true);
      thread.start();
    }
  }

  void onPageOpen() {
    pageSeen = Instant.now();
  }

  boolean isEnabled() {
    return enabled;
  }

  void setEnabled(boolean enabled) {
    this.enabled = enabled;
  }

  private boolean areAtWork() {
    return enabled && Instant.now().isBefore(pageSeen.plus(LINGER));
  }
}
