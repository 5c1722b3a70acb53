package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tessera.torture.record.Entry.Experiment.Kind;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/**
 * The harsh experiment with stand-ins. A zone is cut off, and returns while its boards take them.
 * It then loses power, and so does another server half a minute later. Nobody gives a command.
 */
final class ZoneOutage {
  private static final int SERVERS = 6;
  private static final int ZONES = 3;
  private static final Map<String, Integer> BOARDS =
      Map.of("north", 3, "east", 3, "south", 3, "west", 3, "five", 5);

  private static final int SECOND_FAULT_MS = 30_000;
  private static final long POLL_MS = 20;

  private final Cluster main;
  private final Recorder recorder;
  private final Random seeds;

  ZoneOutage(Cluster main, Recorder recorder, long seed) {
    this.main = main;
    this.recorder = recorder;
    seeds = new Random(seed);
  }

  void play() throws IOException, InterruptedException {
    try (var cluster =
        new LoadedCluster(main, Kind.STAND_INS, SERVERS, recorder, seeds.nextLong())) {
      var side = cluster.side;
      List<Server> servers = side.cluster.servers.subList(0, SERVERS);
      for (int i = 0; i < SERVERS; i++) {
        servers.get(i).setOption("--zone", "z" + i % ZONES);
        servers.get(i).setOption("--stand-in-after", 1);
      }
      int lost = cluster.choices.random.nextInt(ZONES);
      List<Server> zone =
          IntStream.range(0, SERVERS)
              .filter(i -> i % ZONES == lost)
              .mapToObj(servers::get)
              .toList();
      var others = new ArrayList<>(servers);
      others.removeAll(zone);
      Collections.shuffle(others, cluster.choices.random);
      String witness = others.get(0).name;
      side.found();
      for (String board : BOARDS.keySet().stream().sorted().toList()) {
        int replicas = BOARDS.getOrDefault(board, 0);
        side.require("the making of " + board, () -> side.client.make(witness, board, replicas));
      }
      cluster.load(true);
      Map<String, Set<String>> homes = rostersIn(side.client.get(witness, "/v1/boards"));

      long from = recorder.now();
      cluster.partition(zone);
      awaitBoard(side, witness, 40, board -> !board.path("standIns").isEmpty());
      cluster.choices.sleep(0, 1_500);
      cluster.heal();
      awaitBoard(side, witness, 15, board -> !board.path("target").isEmpty());
      cluster.choices.sleep(0, 1_500);
      for (var server : zone) {
        server.cutPower();
      }
      Thread.sleep(SECOND_FAULT_MS);
      side.recordExits();
      Server victim = others.get(1);
      victim.cutPower();
      side.start(victim.name);
      side.require("a rebooted server to be ready", () -> side.client.get(victim.name, "/readyz"));
      for (String board : side.client.boards()) {
        side.require(
            board + " to work without an operator",
            () -> side.client.send(victim.name, side.client.append(List.of(board))));
      }

      cluster.restart(zone);
      side.require(
          "the zone to take its places back",
          () -> side.client.get(witness, "/v1/boards"),
          listed -> rostersIn(listed).equals(homes));
      side.recordFault(
          "%s cut off and without power, %s rebooted".formatted(Faults.names(zone), victim.name),
          from);
      cluster.readBack();
      requireHistories(side);
    }
  }

  /** Only aims the next fault, and so gives up quietly. */
  private void awaitBoard(SideCluster side, String via, int seconds, Predicate<JsonNode> test)
      throws InterruptedException {
    long deadline = recorder.now() + seconds * Time.SECOND;
    while (recorder.now() < deadline
        && side.client
            .get(via, "/v1/boards")
            .answer()
            .path("boards")
            .valueStream()
            .noneMatch(test)) {
      Thread.sleep(POLL_MS);
    }
  }

  private static void requireHistories(SideCluster side) throws InterruptedException {
    for (String board : side.client.boards()) {
      for (String server : side.names) {
        side.require(
            "the first edit of " + board,
            () -> side.client.get(server, "/v1/boards/" + board + "/history?after=0&limit=1"),
            page -> Json.number(page.answer().path("events").path(0), "seq") == 1);
      }
    }
  }

  private static Map<String, Set<String>> rostersIn(Exchange listed) {
    var rosters = new HashMap<String, Set<String>>();
    for (JsonNode board : listed.answer().path("boards")) {
      rosters.put(Json.text(board, "board"), Set.copyOf(Json.strings(board.path("roster"))));
    }
    return rosters;
  }
}
