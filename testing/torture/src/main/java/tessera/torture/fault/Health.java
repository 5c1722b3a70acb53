package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import tessera.torture.load.Http;
import tessera.torture.load.Target;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;

/**
 * Checks through the API whether the servers are up, and whether every disk has been through a
 * flush again. The fleet is called whole when both are true and no board is moving.
 */
final class Health {
  private static final long TIMEOUT = 60 * Time.SECOND;

  /** The servers that were drained or removed, and so are to hold nothing. */
  final Set<String> withdrawn = new TreeSet<>();

  /** The size that each resized board is to have. */
  final Map<String, Integer> sizes = new TreeMap<>();

  private final List<Server> servers;
  private final Recorder recorder;
  private final Http http;
  private final Target target;
  private PlacementSnapshot placement;
  private boolean moved;

  Health(List<Server> servers, Target target, Recorder recorder) {
    this.servers = servers;
    this.recorder = recorder;
    http = new Http(target.urls(), recorder::now);
    this.target = target;
    placement = new PlacementSnapshot(http, target.admin(), List.of());
  }

  /** Records the servers that ended by themselves, and starts them again. */
  void restartCrashed() throws IOException {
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
   * Waits until every server is ready and a member of a working view in each of its groups, and no
   * board is moving. A restarted server gets into a view only by a flush, so no disk then counts as
   * old or lost.
   */
  boolean awaitWhole() throws IOException, InterruptedException {
    boolean whole = awaitRest(List.of());
    if (whole) {
      recorder.mark(Entry.Stage.WHOLE);
    }
    return whole;
  }

  void requireWhole() throws IOException, InterruptedException {
    require(awaitWhole());
  }

  /** Waits until the fleet is whole, and what earlier faults left in doubt is over. */
  void requireCalm(RandomChoices choices) throws IOException, InterruptedException {
    requireWhole();
    choices.sleep(2_500, 3_000);
    requireWhole();
  }

  static void require(boolean recovered) throws Nemesis.NotRecovered {
    if (!recovered) {
      throw new Nemesis.NotRecovered();
    }
  }

  /** Waits until the other servers have recovered, and have taken over this server's replicas. */
  void requireWholeWithout(Server away) throws IOException, InterruptedException {
    require(awaitRest(List.of(away.name)));
  }

  private boolean awaitRest(List<String> away) throws IOException, InterruptedException {
    var before = placement;
    boolean rested = await(() -> problems(away));
    if (rested) {
      recorder.write(new Rest(recorder.now(), placement.atRest(), away));
      moved |= placement.movedSince(before);
    }
    return rested;
  }

  /** Waits until the founders are ready, while the newcomer has not been started. */
  boolean awaitFounders(Server newcomer) throws IOException, InterruptedException {
    return await(() -> problems(List.of(newcomer.name)));
  }

  /** Returns the placement from when the fleet was last whole. */
  PlacementSnapshot placement() {
    return placement;
  }

  /** Whether any roster has changed or ended since this was last asked. */
  boolean takeMoved() {
    boolean was = moved;
    moved = false;
    return was;
  }

  private List<String> problems(List<String> away) {
    var present = servers.stream().filter(server -> !away.contains(server.name)).toList();
    var unready =
        present.stream()
            .filter(s -> !answers(s, "/readyz"))
            .map(s -> s.name + " to be ready")
            .toList();
    if (!unready.isEmpty()) {
      return unready;
    }
    placement = new PlacementSnapshot(http, target.admin(), present);
    return placement.problems(away, withdrawn, sizes);
  }

  private boolean answers(Server server, String path) {
    return http.get(server.name, "", path).join().http() == 200;
  }

  boolean await(Supplier<List<String>> awaited) throws IOException, InterruptedException {
    long deadline = recorder.now() + TIMEOUT;
    for (var now = awaited.get(); !now.isEmpty(); now = awaited.get()) {
      if (recorder.now() > deadline) {
        recorder.write(new Entry.Stuck(String.join(", ", now), recorder.now()));
        return false;
      }
      Thread.sleep(150);
      restartCrashed();
    }
    return true;
  }
}
