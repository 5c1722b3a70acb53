package tessera.server.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.server.testing.Http;
import tessera.testing.BrokenPromise;
import tools.jackson.databind.JsonNode;

/** The commands that change a board by a preview, beside a colleague who edits it too. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@SuppressWarnings("NullAway.Init") // The cluster is founded before all tests.
final class UndoAndApplyTest {
  private static final AtomicLong LAST_N = new AtomicLong();

  @TempDir static Path dir;
  @AutoClose private static ProcessCluster cluster;
  private static Http http;
  private static String token;

  @BeforeAll
  static void found() throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
    http = cluster.server("s1").http;
    token = cluster.token("--subject=operator", "--admin");
  }

  @Test
  void aSecondApplySendsOnlyWhatIsNew() throws Exception {
    quays("again", "again-south");
    command("copy", "again", "again-trial", "--yes");
    edit("again-trial", book("a", 0));
    command("apply", "again-trial", "--yes");
    assertThat(move("a", 0, "again", "again-south")).isTrue();

    assertThat(command("apply", "again-trial", "--yes")).contains("nothing to change");
    edit("again-trial", book("b", 10));
    command("apply", "again-trial", "--yes");
    assertThat(callsOn("again")).containsExactly("b");
  }

  @Test
  void halfAMoveIsNamedInThePreviewAndNeedsForce() throws Exception {
    quays("east", "west");
    edit("east", book("a", 0));
    String east = export("east");
    String west = export("west");
    command("copy", "east", "east-trial", "--yes");
    command("copy", "west", "west-trial", "--yes");
    assertThat(move("a", 0, "east-trial", "west-trial")).isTrue();
    assertThatThrownBy(() -> command("apply", "east-trial", "--yes"))
        .hasMessageContainingAll("Ship a", "to west-trial", "no board", "--force");
    assertThat(move("a", 0, "east", "west")).isTrue();

    assertThat(command("put", "east", east)).contains("Ship a", "to west", "--yes --force");
    assertThat(command("revert", "east", "--seq=1")).contains("Ship a", "two boards");
    assertThatThrownBy(() -> command("put", "west", west, "--yes"))
        .hasMessageContainingAll("Ship a", "from east", "no board");
    command("copy", "east", "east-later", "--yes");
    command("put", "east-later", east, "--yes");
    assertThat(command("apply", "east-later")).contains("Ship a", "two boards");
    assertThat(callsOn("west")).containsExactly("a");
    command("put", "west", west, "--yes", "--force");
    assertThat(callsOn("west")).isEmpty();
  }

  @Test
  void anOldFileOnACopyLosesNoMovedShipWithoutAWarning() throws Exception {
    quays("old-from", "old-to");
    edit("old-from", book("a", 0));
    String file = export("old-to");
    assertThat(move("a", 0, "old-from", "old-to")).isTrue();
    command("copy", "old-to", "old-trial", "--yes");

    assertThatThrownBy(() -> command("put", "old-trial", file, "--yes"))
        .hasMessageContainingAll("Ship a", "from old-from to old-to", "no board", "--force");
    assertThat(callsOn("old-trial")).containsExactly("a");
  }

  @Test
  void aShipThatGotAnotherIdBeforeItLeftIsNotBookedAgainWithoutAWarning() throws Exception {
    quays("id-from", "id-to");
    edit("id-from", book("a", 0));
    String file = export("id-from");
    edit("id-from", "{'op':'cancel','id':'a'}," + book("a", 0).replace("'a'", "'b'"));
    assertThat(move("b", 0, "id-from", "id-to")).isTrue();

    assertThatThrownBy(() -> command("put", "id-from", file, "--yes"))
        .hasMessageContainingAll("Ship a", "two boards", "--force");
  }

  @Test
  void norAfterMegabytesOfEarlierEdits() throws Exception {
    quays("bulk-from", "bulk-to");
    String noted = ",'note':'" + "x".repeat(4_000) + "'}}";
    String bulk =
        IntStream.range(0, 40)
            .mapToObj(i -> book("f", 100).replace("}}", noted) + ",{'op':'cancel','id':'f'}")
            .collect(joining(","));
    IntStream.range(0, 80).forEach(unused -> edit("bulk-from", bulk));
    edit("bulk-from", book("a", 0));
    String file = export("bulk-from");
    edit("bulk-from", "{'op':'cancel','id':'a'}," + book("a", 0).replace("'a'", "'b'"));
    assertThat(move("b", 0, "bulk-from", "bulk-to")).isTrue();

    assertThatThrownBy(() -> command("put", "bulk-from", file, "--yes"))
        .hasMessageContaining("--force");
    assertThat(callsOn("bulk-from")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "only a unique member tells an object from another",
      withExceptions = BrokenPromise.class)
  void anUndoChangesNoOtherObjectEvenIfSiblingsShareTheirNames() throws Exception {
    String init = "{'a':{'ship':'A','ok':false},'b':{'ship':'B','ok':true},%s}";
    String others = "'first':{'ship':'A'},'last':{'ship':'B'}";
    http.insist("PUT", "/v1/boards/twice", "{'app':'json','init':" + init.formatted(others) + "}");
    edit("twice", "{'op':'replace','path':'/a/ok','value':true}");
    edit(
        "twice",
        "{'op':'replace','path':'/a/ship','value':'B'},"
            + "{'op':'replace','path':'/b/ship','value':'A'}");

    String said = previewOfUndo("twice");

    BrokenPromise.require(said.contains("exchanged"), "an undo changes no other object", said);
  }

  @Test
  @ExpectedToFail(
      value = "a status that is unique by chance passes for a name",
      withExceptions = BrokenPromise.class)
  void anUndoOfAFlagKeepsTwoStatusesThatHaveSwapped() throws Exception {
    String init = "{'a':{'state':'busy','ok':false},'b':{'state':'idle','ok':false}}";
    http.insist("PUT", "/v1/boards/flag", "{'app':'json','init':" + init + "}");
    edit("flag", "{'op':'replace','path':'/a/ok','value':true}");
    edit("flag", "{'op':'replace','path':'/a/state','value':'idle'}");
    edit("flag", "{'op':'replace','path':'/b/state','value':'busy'}");

    String said = previewOfUndo("flag");

    BrokenPromise.require(!said.contains("exchanged"), "an undo keeps other changes", said);
  }

  private static String previewOfUndo(String board) throws Exception {
    try {
      return command("undo", board, "1");
    } catch (IllegalStateException refusal) {
      return refusal.toString();
    }
  }

  @Test
  @ExpectedToFail(
      value = "a ship is followed only through the last 10,000 edits",
      withExceptions = BrokenPromise.class)
  void aShipThatGotAnotherIdLongAgoIsNotBookedAgainWithoutAWarning() throws Exception {
    quays("long-from", "long-to");
    edit("long-from", book("a", 0));
    String file = export("long-from");
    edit("long-from", "{'op':'cancel','id':'a'}," + book("a", 0).replace("'a'", "'b'"));
    assertThat(move("b", 0, "long-from", "long-to")).isTrue();
    IntStream.range(0, 10_001).parallel().forEach(unused -> edit("long-from", "{'op':'equip'}"));

    String said = command("put", "long-from", file);

    BrokenPromise.require(said.contains("--force"), "half a move needs --force", said);
  }

  @Test
  void aChangedLabelDoesNotSendAnApplyToATwinBoard() throws Exception {
    quays("twin-1", "twin-2");
    command("copy", "twin-1", "twin-trial", "--yes");
    edit("twin-trial", book("a", 0));
    assertThatThrownBy(() -> command("apply", "twin-trial", "--yes", "--if-seq=1"))
        .hasMessageContaining("at seq 2, not 1");
    http.insist("PATCH", "/v1/boards/twin-trial/labels", "{'copiedFrom':'twin-2@0'}");

    assertThatThrownBy(() -> command("apply", "twin-trial", "--yes")).hasMessageContaining("--to");
    assertThatThrownBy(() -> command("apply", "twin-trial", "--yes", "--to=twin-1"))
        .hasMessageContaining("names twin-2");
    assertThat(callsOn("twin-2")).isEmpty();
  }

  @Test
  void anUndoInAnArrayIsRefusedOnlyIfItsElementsHaveShifted() throws Exception {
    http.insist("PUT", "/v1/boards/week", "{'app':'json','init':{'w':[0,0,0,0]}}");
    edit("week", "{'op':'replace','path':'/w/1','value':1}");
    edit("week", "{'op':'replace','path':'/w/2','value':1}");
    edit("week", "{'op':'replace','path':'/w/3','value':4}");
    command("undo", "week", "2", "--yes");
    assertThat(get("week").at("/state/w")).hasToString("[0,1,0,4]");

    edit("week", "{'op':'add','path':'/w/1','value':1}");
    assertThatThrownBy(() -> command("undo", "week", "1", "--yes")).hasMessageContaining("edit 5");
  }

  @Test
  void anEmptyDiffChecksItsSeqAndAFileMayNotHaveACallTwice() throws Exception {
    quays("late");
    String file = export("late");
    edit("late", book("a", 0));
    Path twice = Files.writeString(dir.resolve("twice.json"), "{\"calls\":{\"a\":1,\"a\":2}}");

    assertThatThrownBy(() -> command("put", "late", file, "--if-seq=0", "--yes"))
        .hasMessageContaining("at seq 1, not 0");
    assertThatThrownBy(() -> command("revert", "late", "--seq=0", "--if-seq=0", "--yes"))
        .hasMessageContaining("at seq 1, not 0");
    assertThatThrownBy(() -> command("revert", "late", "--as-of=1799593370"))
        .hasMessageContaining("milliseconds");
    assertThatThrownBy(() -> command("put", "late", twice.toString()))
        .hasMessageContaining("Duplicate");
  }

  @Test
  void anUndoGetsThroughOnABusyPlan() throws Exception {
    quays("busy");
    edit("busy", book("a", 0) + "," + book("b", 10));
    edit("busy", "{'op':'cancel','id':'a'}");
    var isOver = new AtomicBoolean();
    var load =
        CompletableFuture.runAsync(
            () -> {
              while (!isOver.get()) {
                edit("busy", "{'op':'amend','id':'b','set':{'note':'x'}}");
              }
            });
    try {
      command("undo", "busy", "2", "--yes");
    } finally {
      isOver.set(true);
      load.join();
    }
    assertThat(callsOn("busy")).containsExactly("a", "b");
  }

  @Test
  void aDiffFarLargerThanItsStatesIsRefused() throws Exception {
    http.insist("PUT", "/v1/boards/blank", "{'app':'json'}");
    String to = "{'state':{'" + "k".repeat(10_000) + "':[" + "7,".repeat(200_000) + "7]}}";

    assertThat(
            http.insist("POST", "/v1/diffs", "{'from':{'board':'blank'},'to':" + to + "}").code())
        .isEqualTo(413);
  }

  /** Only the edits that a preview has no warning for are sent. */
  @Test
  void noUndoRevertOrImportLeavesAShipOnTwoBoardsOrLosesAMovedOne() throws Exception {
    var random = new Random(1);
    List<String> boards = List.of("r0", "r1", "r2");
    quays("r0", "r1", "r2");
    edit("r0", IntStream.range(0, 4).mapToObj(i -> book("s" + i, 10 * i)).collect(joining(",")));
    int sent = 0;
    for (int round = 0; round < 300; round++) {
      int ship = random.nextInt(4);
      String board = boards.get(random.nextInt(3));
      String other = boards.get((boards.indexOf(board) + 1 + random.nextInt(2)) % 3);
      move("s" + ship, 10 * ship, board, other);
      tryEdit(
          "'%s':[{'op':'amend','id':'s%d','set':{'note':'%d'}}]".formatted(board, ship, round % 2));
      long seq =
          Math.max(board.equals("r0") ? 2 : 1, get(board).path("seq").asLong() - random.nextInt(4));
      JsonNode old = http.insist("GET", "/v1/boards/" + board + "?seq=" + seq, "").json();
      String request =
          switch (random.nextInt(3)) {
            case 0 -> "{'undo':{'board':'%s','seq':%d}}".formatted(board, seq);
            case 1 -> "{'board':'%s','to':{'board':'%1$s','seq':%d}}".formatted(board, seq);
            default -> "{'board':'%s','to':{'state':%s}}".formatted(board, old.path("state"));
          };

      JsonNode preview = http.insist("POST", "/v1/previews", request).json();
      var parts = new ArrayList<String>();
      for (JsonNode part : preview.path("parts")) {
        part.path("steps").forEach(step -> parts.add(part.path("board") + ":" + step));
      }
      if (!parts.isEmpty() && preview.path("warnings").isEmpty()) {
        assertThat(tryEdit(String.join(",", parts))).as(request).isTrue();
        sent++;
      }

      var places = new HashMap<String, Integer>();
      for (String each : boards) {
        callsOn(each).forEach(id -> places.merge(id, 1, Integer::sum));
      }
      assertThat(places.values()).as("round %d: %s", round, request).containsExactly(1, 1, 1, 1);
    }
    assertThat(sent).isGreaterThan(30);
  }

  private static void quays(String... boards) throws Exception {
    for (String board : boards) {
      String quay = "{'app':'berth-plan','init':{'berths':['B1']}}";
      assertThat(http.insist("PUT", "/v1/boards/" + board, quay).code()).isIn(200, 201);
    }
  }

  private static String export(String board) throws Exception {
    return Files.writeString(dir.resolve(board + ".csv"), command("read", board, "--csv"))
        .toString();
  }

  private static String command(String... words) throws Exception {
    var line = new ArrayList<>(List.of("board"));
    line.addAll(List.of(words));
    line.add("--url=http://" + cluster.server("s1").advertised);
    line.add("--token=" + token);
    try (var process = LaunchedProcess.in(dir, line.toArray(String[]::new))) {
      if (process.exitCode() != 0) {
        throw new IllegalStateException(process.err());
      }
      return process.out();
    }
  }

  private static String book(String id, int start) {
    return "{'op':'book','call':{'id':'%s','vessel':'Ship %1$s','berth':'B1','start':%d,'end':%d}}"
        .formatted(id, start, start + 5);
  }

  private static boolean move(String id, int start, String from, String to) {
    return tryEdit(
        "'%s':[{'op':'cancel','id':'%s'}],'%s':[%s]".formatted(from, id, to, book(id, start)));
  }

  private static void edit(String board, String ops) {
    assertThat(tryEdit("'" + board + "':[" + ops + "]")).isTrue();
  }

  /** Returns whether the edit is confirmed. A passing rejection is tried again. */
  private static boolean tryEdit(String parts) {
    try {
      while (true) {
        String edit =
            "{'client':'c','n':%d,'boards':{%s}}".formatted(LAST_N.incrementAndGet(), parts);
        Http.Response answer = http.insist("POST", "/v1/edits", edit);
        if (!answer.json().has("retryAfterMs")) {
          return answer.code() == 200;
        }
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static JsonNode get(String board) throws Exception {
    return http.insist("GET", "/v1/boards/" + board, "").json();
  }

  private static Collection<String> callsOn(String board) throws Exception {
    return get(board).at("/state/calls").propertyNames();
  }
}
