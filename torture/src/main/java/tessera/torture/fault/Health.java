package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import tessera.torture.load.Http;
import tessera.torture.load.Target;
import tessera.torture.record.Entry;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/** Tells from outside whether servers are up, and whether every disk has been flushed again. */
final class Health {
  private static final long PATIENCE = 60 * Time.SECOND;

  private final List<Server> servers;
  private final Recorder recorder;
  private final Http http;
  private final String token;

  Health(List<Server> servers, Target target, Recorder recorder) {
    this.servers = servers;
    this.recorder = recorder;
    http = new Http(target.urls(), recorder::now);
    token = target.admin();
  }

  /** Records the servers that ended by themselves, and starts them again. */
  void revive() throws IOException {
    for (var server : servers) {
      var code = server.reap();
      if (code.isPresent()) {
        recorder.write(new Entry.Exit(server.name, code.getAsInt(), recorder.now()));
        server.start();
      }
    }
  }

  void awaitListening(List<Server> some) throws IOException, InterruptedException {
    await(
        () ->
            some.stream()
                .filter(s -> !answers(s, "/healthz"))
                .map(s -> s.name + " to listen")
                .toList());
  }

  /**
   * Waits until every server is ready and a member of a working view in each of its groups. A
   * restarted server gets into a view only by a flush, so no disk then counts as old or lost.
   */
  boolean awaitWhole() throws IOException, InterruptedException {
    boolean whole = await(this::ailments);
    if (whole) {
      recorder.mark(Entry.Stage.WHOLE);
    }
    return whole;
  }

  /** Each board's roster, by all servers' accounts, since any one may be behind. */
  Map<String, List<String>> rosters() {
    var rosters = new TreeMap<String, List<String>>();
    for (var server : servers) {
      var boards = http.get(server.name, token, "/v1/placement").join().answer().path("boards");
      boards.forEachEntry((board, roster) -> rosters.put(board, Json.strings(roster)));
    }
    return rosters;
  }

  private List<String> ailments() {
    var ailments = new ArrayList<String>();
    servers.stream()
        .filter(s -> !answers(s, "/readyz"))
        .forEach(s -> ailments.add(s.name + " to be ready"));
    if (!ailments.isEmpty()) {
      return ailments;
    }
    var rosters = rosters();
    for (var server : servers) {
      var memberOf = new HashSet<String>();
      for (var replica :
          http.get(server.name, token, "/v1/replicas").join().answer().path("replicas")) {
        if (Json.text(replica, "status").equals("member")) {
          memberOf.add(Json.text(replica, "board"));
        }
      }
      rosters.forEach(
          (board, roster) -> {
            if (roster.contains(server.name) && !memberOf.contains(board)) {
              ailments.add(server.name + " to be a member of " + board);
            }
          });
    }
    return ailments;
  }

  private boolean answers(Server server, String path) {
    return http.get(server.name, "", path).join().http() == 200;
  }

  private boolean await(Supplier<List<String>> awaited) throws IOException, InterruptedException {
    long deadline = recorder.now() + PATIENCE;
    for (var now = awaited.get(); !now.isEmpty(); now = awaited.get()) {
      if (recorder.now() > deadline) {
        recorder.write(new Entry.Stuck(String.join(", ", now), recorder.now()));
        return false;
      }
      Thread.sleep(150);
      revive();
    }
    return true;
  }
}
