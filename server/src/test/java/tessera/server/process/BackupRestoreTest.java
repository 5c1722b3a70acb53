package tessera.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.base.Metrics;
import tessera.io.ReadOnlyDisk;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/** Ships never stop moving between boards, so a torn backup would lose one or hold it twice. */
class BackupRestoreTest {
  private static final int BOARDS = 24;
  private static final int SHIPS = 8;
  private static final String SETTINGS =
      "{'app':'berth-plan','replicas':3,'affinity':'oslo','init':{'berths':['B1'],'cranes':[]}}";

  private final AtomicInteger moves = new AtomicInteger();
  private final Map<Integer, String> firstMoves = new ConcurrentHashMap<>();
  private volatile boolean isStopping;

  @Test
  void aClusterIsCopiedUnderMovesAndACrashAndRestoredOntoAnother(@TempDir Path dir)
      throws Exception {
    Path file = dir.resolve("fleet.backup");
    try (var old = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 4)) {
      old.found();
      backUpUnderLoad(old, file);
      verifyDisk(old, old.server("s4"));
    }
    try (var fresh = new ProcessCluster(Files.createDirectory(dir.resolve("new")), 3)) {
      for (ProcessCluster.Server server : fresh.servers) {
        server.start();
      }
      aDamagedBackupIsTurnedDown(fresh, file);
      assertThat(succeed(run(fresh, "restore", file.toString(), "--servers=3")))
          .contains("Restored " + BOARDS + " boards");

      Http http = fresh.server("s2").http;
      assertThat(shipsOn(http))
          .isEqualTo(IntStream.range(0, SHIPS).mapToObj(n -> "c" + n).toList());
      assertThat(http.insist("PUT", "/v1/boards/b0", SETTINGS).code()).isEqualTo(200);
      for (String move : firstMoves.values()) {
        assertThat(http.insist("POST", "/v1/edits", move).field("reason")).isEqualTo("settled");
      }
      assertThat(historiesOn(http)).contains("\"client\":\"ship-0\"", "\"time\":");
      seqsGoOnBeyondAllThatWereGiven(http);
      String audit = succeed(run(fresh, "audit"));
      // What init prints does not show this: after a timeout it finds its own cluster founded.
      assertThat(audit.lines().skip(1).findFirst().orElseThrow())
          .as("the damaged backup has not even founded the cluster")
          .contains("init")
          .doesNotContain("restore");
      assertThat(audit)
          .as("the steps between which no board is called missing")
          .containsSubsequence("restore=begun", "restore=ended");
      assertThat(succeed(run(fresh, "verify"))).contains("agree");
    }
  }

  @Test
  void aClusterThatHasDeletedTheBackupsBoardsRefusesItAndWorksOn(@TempDir Path dir)
      throws Exception {
    String file = dir.resolve("fleet.backup").toString();
    try (var cluster = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      assertThat(http.insist("PUT", "/v1/boards/b0", SETTINGS).code()).isIn(200, 201);
      succeed(run(cluster, "backup", file));
      succeed(run(cluster, "board", "purge", "b0", "--yes"));

      LaunchedProcess restore = run(cluster, "restore", file, "--servers=3");

      assertThat(restore.exitCode()).isEqualTo(1);
      assertThat(http.insist("PUT", "/v1/boards/b1", SETTINGS).code()).isIn(200, 201);
      assertThat(restore.err()).contains("nothing was restored", "has deleted board b0");
    }
  }

  @Test
  void aBackupOnTheStandardOutputHasNothingElseInIt(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      assertThat(http.insist("PUT", "/v1/boards/b0", SETTINGS).code()).isIn(200, 201);

      LaunchedProcess backup = runWith("-Xlog:gc", cluster, "backup", "-");

      assertThat(backup.exitCode()).isZero();
      assertThat(backup.err()).contains("Backed up 1 boards to the standard output");
      succeed(LaunchedProcess.in(dir, "verify", "--backup=" + backup.outFile()));

      LaunchedProcess toFile = run(cluster, "backup", dir.resolve("fleet - Monday").toString());
      assertThat(toFile.exitCode()).isZero();
      assertThat(toFile.out()).contains("Backed up 1 boards");
    }
  }

  @Test
  void aStalledBoardLeavesTheLastWholeBackupAndTheOthersAreSavedBesideIt(@TempDir Path dir)
      throws Exception {
    Path file = dir.resolve("fleet.backup");
    String rest = file + ".incomplete";
    try (var old = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 5)) {
      old.found();
      Http http = old.server("s1").http;
      for (var board : Map.of("sound", "'s2','s3'", "stalled", "'s4','s5'").entrySet()) {
        String pinned = "{'app':'json','servers':['s1'," + board.getValue() + "],'init':{}}";
        assertThat(http.insist("PUT", "/v1/boards/" + board.getKey(), pinned).code())
            .isIn(200, 201);
      }
      succeed(run(old, "backup", file.toString()));
      byte[] whole = Files.readAllBytes(file);
      old.server("s4").kill();
      old.server("s5").kill();

      assertThat(run(old, "backup", file.toString(), "--wait=10").exitCode()).isEqualTo(3);

      assertThat(file).hasBinaryContent(whole);
      LaunchedProcess verify = LaunchedProcess.in(dir, "verify", "--backup=" + rest);
      assertThat(verify.exitCode()).isEqualTo(3);
      assertThat(verify.out()).contains("lacks 1 of 2 boards", "stalled");
      LaunchedProcess restore = run(old, "restore", rest);
      assertThat(restore.exitCode()).isOne();
      assertThat(restore.err()).contains("--allow-incomplete");
    }
  }

  @Test
  void aBackupWaitsForItsServerAndNoOtherOvertakesItMeanwhile(@TempDir Path dir) throws Exception {
    Path folder = Files.createDirectory(dir.resolve("backups"));
    String file = folder.resolve("fleet.backup").toString();
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      assertThat(cluster.server("s1").http.insist("PUT", "/v1/boards/b0", SETTINGS).code())
          .isIn(200, 201);
      succeed(run(cluster, "backup", file));
      cluster.server("s1").kill();
      LaunchedProcess first = run(cluster, "backup", file);
      Await.until("it has begun", () -> folder.toFile().list().length == 3);

      LaunchedProcess second = run(cluster, "backup", file);

      assertThat(second.exitCode()).isOne();
      assertThat(second.err()).contains("another backup");
      cluster.server("s1").start();
      succeed(first);
      assertThat(folder.toFile().list()).containsExactly("fleet.backup");
    }
  }

  @Test
  void aRestoreIsRefusedBesideTheOldServersUnlessItReplacesThem(@TempDir Path dir)
      throws Exception {
    String file = dir.resolve("fleet.backup").toString();
    try (var old = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 3);
        var fresh =
            new ProcessCluster(
                Files.createDirectory(dir.resolve("new")), 3, Files.readString(old.secret))) {
      old.found();
      Http http = old.server("s2").http;
      assertThat(http.insist("PUT", "/v1/boards/b0", SETTINGS).code()).isIn(200, 201);
      succeed(run(old, "backup", file));
      for (ProcessCluster.Server server : fresh.servers) {
        server.start();
      }

      LaunchedProcess refused = run(fresh, "restore", file, "--servers=3");
      assertThat(refused.exitCode()).isOne();
      assertThat(refused.err()).contains("nothing was restored", "still runs on s1", "--replace");
      assertThat(http.insist("GET", "/v1/boards/b0", "").code()).isEqualTo(200);

      LaunchedProcess failed = run(fresh, "restore", file, "--servers=4", "--replace", "--wait=15");
      assertThat(failed.exitCode()).isOne();
      assertThat(failed.err()).contains("of 4 servers", "The old cluster stays fenced");

      succeed(run(fresh, "restore", file, "--servers=3", "--replace"));
      assertThat(http.send("GET", "/v1/boards/b0", "").field("message")).contains("fenced");
      assertThat(fresh.server("s2").http.insist("GET", "/v1/boards/b0", "").code()).isEqualTo(200);
      succeed(run(fresh, "restore", file, "--servers=3"));
    }
  }

  @Test
  void repeatingARestoreAsATrialLetsTheOldClusterServeAgain(@TempDir Path dir) throws Exception {
    String file = dir.resolve("fleet.backup").toString();
    try (var old = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 3);
        var fresh =
            new ProcessCluster(
                Files.createDirectory(dir.resolve("new")), 3, Files.readString(old.secret))) {
      old.found();
      Http http = old.server("s2").http;
      assertThat(http.insist("PUT", "/v1/boards/b0", SETTINGS).code()).isIn(200, 201);
      succeed(run(old, "backup", file));
      for (int i = 0; i < 3; i++) {
        old.servers.get(i).kill();
        fresh.servers.get(i).start();
      }
      succeed(run(fresh, "restore", file, "--servers=3"));
      Http restored = fresh.server("s2").http;
      String edit = "{'client':'new','n':1,'boards':{'b0':[{'op':'equip','addBerths':['added']}]}}";
      assertThat(restored.insist("POST", "/v1/edits", edit).code()).isEqualTo(200);
      for (ProcessCluster.Server server : old.servers) {
        server.start();
      }
      for (ProcessCluster.Server server :
          Stream.concat(old.servers.stream(), fresh.servers.stream()).toList()) {
        Await.until("it is fenced", () -> isFenced(server.http));
      }

      succeed(run(fresh, "restore", file, "--servers=3", "--trial", "--wait=15"));

      assertThat(http.insist("GET", "/v1/boards/b0", "").code()).isEqualTo(200);
      assertThat(restored.send("GET", "/v1/boards/b0", "").field("message")).contains("fenced");
    }
  }

  private static boolean isFenced(Http http) throws Exception {
    try {
      Http.Response read = http.send("GET", "/v1/boards/b0", "");
      return read.code() == 503 && read.field("message").contains("is fenced");
    } catch (IOException notStarted) {
      return false;
    }
  }

  private static String historiesOn(Http http) throws Exception {
    var pages = new StringBuilder();
    for (int board = 0; board < BOARDS; board++) {
      pages.append(http.insist("GET", "/v1/boards/b" + board + "/history?after=0", "").json());
    }
    return pages.toString();
  }

  private static void seqsGoOnBeyondAllThatWereGiven(Http http) throws Exception {
    String edit = "{'client':'new','n':%d,'boards':{'b0':[%s]}}";
    long seq = Long.parseLong(http.insist("GET", "/v1/boards/b0", "").field("seq"));
    String book = "{'op':'book','call':{'id':'new','berth':'B1','start':100,'end':101}}";
    String cancel = "{'op':'cancel','id':'new','ifVersion':%d}".formatted(seq + 1);

    assertThat(seq).isGreaterThan(Integer.MAX_VALUE);
    assertThat(http.insist("POST", "/v1/edits", edit.formatted(1, book)).code()).isEqualTo(200);
    assertThat(http.insist("POST", "/v1/edits", edit.formatted(2, cancel)).code()).isEqualTo(200);
  }

  private void backUpUnderLoad(ProcessCluster cluster, Path file) throws Exception {
    Http http = cluster.server("s1").http;
    for (int board = 0; board < BOARDS; board++) {
      assertThat(http.insist("PUT", "/v1/boards/b" + board, SETTINGS).code()).isIn(200, 201);
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      var captains = new ArrayList<Future<?>>();
      IntStream.range(0, SHIPS).forEach(n -> captains.add(threads.submit(() -> sail(n, http))));
      Await.until("every ship has moved", () -> firstMoves.size() == SHIPS);
      assertThat(succeed(run(cluster, "verify"))).contains("agree");

      LaunchedProcess backup = run(cluster, "backup", file.toString(), "--parallel=1");
      Await.until("the backup has begun", () -> hasDraft(file) || !backup.process().isAlive());
      int movesBefore = moves.get();
      cluster.server("s4").kill();
      assertThat(succeed(backup)).contains("Backed up " + BOARDS + " boards");
      Await.until("ships move on", () -> moves.get() > movesBefore + SHIPS);

      isStopping = true;
      for (Future<?> captain : captains) {
        captain.get();
      }
    } finally {
      threads.shutdownNow();
    }
    LaunchedProcess verify = run(cluster, "verify");
    assertThat(verify.exitCode()).isEqualTo(3);
    assertThat(verify.out()).contains("could not compare s4");
  }

  private int sail(int ship, Http http) throws Exception {
    var random = RandomGenerator.getDefault();
    String book =
        "[{'op':'book','call':{'id':'c%d','berth':'B1','start':%d,'end':%d}}]"
            .formatted(ship, ship, ship + 1);
    int here = -1;
    for (int n = 1; !isStopping; n++) {
      int there = (here + random.nextInt(1, BOARDS)) % BOARDS;
      String cancel = "'b%d':[{'op':'cancel','id':'c%d'}],".formatted(here, ship);
      String edit =
          "{'client':'ship-%d','n':%d,'boards':{%s'b%d':%s}}"
              .formatted(ship, n, here < 0 ? "" : cancel, there, book);
      Http.Response answer = http.insist("POST", "/v1/edits", edit);
      if (answer.code() != 200) {
        assertThat(answer.field("reason")).isIn("held", "aborted");
        continue;
      }
      if (here >= 0) {
        firstMoves.putIfAbsent(ship, edit);
        moves.incrementAndGet();
      }
      here = there;
    }
    return here;
  }

  private static void verifyDisk(ProcessCluster cluster, ProcessCluster.Server stopped)
      throws Exception {
    LaunchedProcess inUse =
        LaunchedProcess.in(cluster.dir, "verify", "--data=" + cluster.server("s1").data);
    assertThat(inUse.exitCode()).isEqualTo(1);
    assertThat(inUse.err()).contains("in use");
    assertThat(succeed(LaunchedProcess.in(cluster.dir, "verify", "--data=" + stopped.data)))
        .contains("is sound");

    // This flip must be found too, though it harms no board if a checkpoint has replaced the edit.
    Path segment = stopped.firstSegmentWith("ship-");
    var first = new Place(segment, Files.readString(segment, ISO_8859_1).indexOf("ship-"));
    assertThat(verifyFlipped(cluster, stopped, first)).contains("is damaged in 1 places");
    assertThat(verifyFlipped(cluster, stopped, oldestNeededEdit(stopped, segment.getParent())))
        .containsPattern("is damaged in 1 places, and [1-9].*b\\d+");
  }

  private record Place(Path segment, int offset) {}

  private static String verifyFlipped(
      ProcessCluster cluster, ProcessCluster.Server stopped, Place place) throws Exception {
    byte[] sound = Files.readAllBytes(place.segment());
    byte[] flipped = sound.clone();
    flipped[place.offset()] ^= 1;
    Files.write(place.segment(), flipped);

    LaunchedProcess verify = LaunchedProcess.in(cluster.dir, "verify", "--data=" + stopped.data);

    assertThat(verify.exitCode()).as("%s%s", verify.out(), verify.err()).isEqualTo(1);
    assertThat(place.segment()).hasBinaryContent(flipped);
    Files.write(place.segment(), sound);
    return verify.out();
  }

  /** Of all that a start would replay, the oldest is the furthest from what the front log mends. */
  private static Place oldestNeededEdit(ProcessCluster.Server stopped, Path lane)
      throws IOException {
    Log log =
        SegmentedLog.recover(
            new ReadOnlyDisk(lane), LogSettings.DEFAULT, new Clock(), () -> 0, new Metrics());
    var needed = new ArrayList<String>();
    for (int group : log.ledgers(Log.Namespace.GROUP)) {
      var replayed = new ArrayList<byte[]>();
      log.ledger(Log.Namespace.GROUP, group).replay(replayed::add, replayed::add);
      replayed.stream()
          .map(bytes -> new String(bytes, ISO_8859_1))
          .filter(text -> text.contains("ship-"))
          .findFirst()
          .ifPresent(needed::add);
    }
    // A checkpoint writes the records after it again, so it is the last copy that counts.
    var lastCopies = new HashMap<String, Place>();
    for (Path segment : stopped.segments()) {
      String content =
          lane.equals(segment.getParent()) ? Files.readString(segment, ISO_8859_1) : "";
      for (String text : needed) {
        int start = content.lastIndexOf(text);
        if (start >= 0) {
          lastCopies.put(text, new Place(segment, start + text.indexOf("ship-")));
        }
      }
    }
    return lastCopies.values().stream()
        .min(Comparator.comparing(Place::segment).thenComparing(Place::offset))
        .orElseThrow();
  }

  private static void aDamagedBackupIsTurnedDown(ProcessCluster cluster, Path file)
      throws Exception {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Path damaged = Files.write(file.resolveSibling("damaged"), bytes);

    LaunchedProcess restore = run(cluster, "restore", damaged.toString());

    assertThat(restore.exitCode()).isEqualTo(1);
    assertThat(restore.err())
        .contains("nothing was restored", "fails its checksum")
        .hasLineCount(1);
    succeed(cluster.init());
  }

  private static List<String> shipsOn(Http http) throws Exception {
    var ships = new ArrayList<String>();
    for (int board = 0; board < BOARDS; board++) {
      JsonNode read = http.insist("GET", "/v1/boards/b" + board, "").json();
      ships.addAll(read.at("/state/calls").propertyNames());
    }
    return ships.stream().sorted().toList();
  }

  private static boolean hasDraft(Path file) throws IOException {
    try (Stream<Path> files = Files.list(file.resolveSibling("."))) {
      return files.anyMatch(it -> it.toString().endsWith(".partial"));
    }
  }

  private static LaunchedProcess run(ProcessCluster cluster, String... command) throws IOException {
    return runWith("", cluster, command);
  }

  private static LaunchedProcess runWith(
      String javaOptions, ProcessCluster cluster, String... command) throws IOException {
    Stream<String> way =
        Stream.of(
            "--url=http://127.0.0.1:" + cluster.server("s1").port,
            "--secret-file=" + cluster.secret);
    return LaunchedProcess.of(
        LaunchedProcess.LAUNCHER,
        javaOptions,
        cluster.dir,
        Stream.concat(Stream.of(command), way).toArray(String[]::new));
  }

  private static String succeed(LaunchedProcess launch) throws Exception {
    assertThat(launch.exitCode()).as("%s%s", launch.out(), launch.err()).isZero();
    return launch.out();
  }
}
