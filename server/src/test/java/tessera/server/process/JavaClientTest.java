package tessera.server.process;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.BoardFilter;
import tessera.client.BoardPage;
import tessera.client.BoardSpec;
import tessera.client.Changes;
import tessera.client.Edit;
import tessera.client.Event;
import tessera.client.Feed;
import tessera.client.Matches;
import tessera.client.Outcome;
import tessera.client.Retention;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.client.TesseraException;
import tessera.server.testing.Await;

/** The Java client against three real servers. Its rules are tested, without sockets, beside it. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class JavaClientTest {
  private static final BoardSpec QUAY =
      new BoardSpec("berth-plan", 3, "{\"berths\":[\"B1\"],\"cranes\":[]}");
  private static final int EDITS_EACH_ROUND = 150;

  @AutoClose private ProcessCluster cluster;
  @AutoClose private TesseraClient client;
  private Session ines;

  @BeforeEach
  void makeTwoBoards(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.found();
    String token = cluster.token("--subject=ines", "--admin");
    var seed = URI.create("http://" + cluster.server("s1").advertised);
    client = TesseraClient.builder(List.of(seed), () -> token).patience(Await.PATIENCE).build();
    ines = client.openSession();
    ines.createBoard("north", QUAY).get();
    ines.createBoard("south", QUAY).get();
  }

  @Test
  void boardsAreLabelledListedSearchedFollowedAndDeleted() throws Exception {
    String aurora =
        "[{\"op\":\"book\",\"call\":{\"id\":\"c\",\"vessel\":\"Aurora\",\"berth\":\"B1\",\"start\":1,\"end\":2}}]";
    Changes first = ines.changes(Feed.of("north"), null, Duration.ZERO).get();
    assertThat(first.events())
        .singleElement()
        .extracting("reason", "seq")
        .containsExactly("created", 0L);
    var next = ines.changes(Feed.of("north"), first.cursor(), Duration.ofMinutes(1));
    ines.edit(Edit.on("north", aurora)).get();
    assertThat(next.get().events()).singleElement().isInstanceOf(Changes.Edited.class);

    assertThat(ines.label("north", Map.of("port", "r&m")).get()).isEqualTo(Map.of("port", "r&m"));
    assertThat(ines.read("north").get().labels()).isEqualTo(Map.of("port", "r&m"));
    assertThat(ines.search("aur", "*").get().matches())
        .map(Matches.Match::board)
        .containsExactly("north");
    ines.delete("north").get();
    BoardFilter labelled = BoardFilter.matching("*").withLabel("port", "r&m").withDeleted();
    Await.until(
        "it is listed as deleted",
        () ->
            ines.boards(labelled).get().boards().stream()
                .map(BoardPage.Board::isDeleted)
                .toList()
                .equals(List.of(true)));
    Changes third =
        ines.changes(Feed.of("north"), next.get().cursor(), Duration.ofMinutes(1)).get();
    assertThat(third.events()).containsExactly(new Changes.Deleted("north", true));

    ines.undelete("north").get();
    assertThat(ines.read("north").get().seq()).isOne();
    ines.purge("north").get();
    assertThat(ines.changes(Feed.of("north"), third.cursor(), Duration.ofMinutes(1)).get().events())
        .containsExactly(new Changes.Purged("north"));
  }

  @Test
  void everyKindOfRequestHasItsTypedResult() throws Exception {
    assertThat(ines.edit(Edit.on("north", book(0))).get())
        .isEqualTo(new Outcome.Confirmed(1, Map.of("north", 1L)));
    assertThat(ines.edit(Edit.on("north", book(0))).get())
        .isInstanceOfSatisfying(
            Outcome.Rejected.class, no -> assertThat(no.reason()).isEqualTo("exists"));
    assertThat(ines.edit(Edit.on("nowhere", book(0))).get())
        .isInstanceOfSatisfying(
            Outcome.Failed.class, no -> assertThat(no.reason()).isEqualTo("no_such_board"));

    Outcome moved =
        ines.edit(Edit.on("south", book(0)).and("north", "[{\"op\":\"cancel\",\"id\":\"c0\"}]"))
            .get();

    assertThat(moved)
        .isInstanceOfSatisfying(
            Outcome.Confirmed.class,
            yes -> assertThat(yes.seqs()).isEqualTo(Map.of("north", 2L, "south", 1L)));
    Map<String, Event.Snapshot> cut = ines.readTogether(List.of("south", "north")).get();
    assertThat(cut)
        .extractingByKey("north")
        .extracting(Event.Snapshot::state)
        .asString()
        .doesNotContain("c0");
    assertThat(cut)
        .extractingByKey("south")
        .extracting(Event.Snapshot::state)
        .asString()
        .contains("c0");
    assertThat(ines.readAtLeast("south", 0).get().seq()).isEqualTo(1);
    assertThat(ines.history("north", 1, 10).get())
        .singleElement()
        .extracting(Event.Applied::with)
        .isEqualTo(List.of("south"));
    assertThat(ines.history("south", 0, 1).get().get(0).time()).isPositive();
    ines.retain("north", 30).get();
    assertThat(ines.retention("north").get()).isEqualTo(new Retention(30, 1, 0));
    assertThatThrownBy(
            () ->
                ines.createBoard("north", new BoardSpec("berth-plan", 3, "{\"berths\":[\"B2\"]}"))
                    .get())
        .cause()
        .isInstanceOfSatisfying(
            TesseraException.class, no -> assertThat(no.reason()).isEqualTo("conflict"));
  }

  @Test
  void editsApplyOnceAndInOrderAndAWatchMissesNoneThroughAPauseAndAKill() throws Exception {
    List<Event.Applied> watched = new CopyOnWriteArrayList<>();
    client
        .openSession()
        .watch(
            "north",
            0,
            event -> {
              if (event instanceof Event.Applied edit) {
                watched.add(edit);
              }
            });
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

    ProcessCluster.Server paused = sequencerWhileEditing(outcomes);
    paused.process().pause();
    outcomes.addAll(bookMany(outcomes.size()));
    awaitWatched(watched, outcomes.size());
    paused.process().signal("CONT");
    Await.until(
        "it has caught up",
        () ->
            paused.http.insist("GET", "/v1/boards/north?atLeast=" + outcomes.size(), "").code()
                == 200);

    sequencerWhileEditing(outcomes).kill();
    outcomes.addAll(bookMany(outcomes.size()));
    awaitWatched(watched, outcomes.size());

    assertThat(watched).hasSameSizeAs(outcomes);
    for (int i = 0; i < outcomes.size(); i++) {
      assertThat(outcomes.get(i).get())
          .isEqualTo(new Outcome.Confirmed(i + 1, Map.of("north", i + 1L)));
      assertThat(watched.get(i).seq()).isEqualTo(i + 1);
      assertThat(watched.get(i).ops()).contains("\"c" + i + "\"");
    }
    assertThat(ines.read("north").get().hash()).isEqualTo(watched.get(watched.size() - 1).hash());
    assertThat(client.counters().resends()).isPositive();
  }

  /** Returns as the first of a round of edits is confirmed, so that a fault falls among them. */
  private ProcessCluster.Server sequencerWhileEditing(List<CompletableFuture<Outcome>> outcomes)
      throws Exception {
    String name = requireNonNull(ines.placement().get().rosters().get("north")).get(0);
    List<CompletableFuture<Outcome>> round = bookMany(outcomes.size());
    outcomes.addAll(round);
    round.get(0).get();
    return cluster.server(name);
  }

  private List<CompletableFuture<Outcome>> bookMany(int first) {
    return IntStream.range(first, first + EDITS_EACH_ROUND)
        .mapToObj(i -> ines.edit(Edit.on("north", book(i))))
        .toList();
  }

  private static void awaitWatched(List<Event.Applied> watched, int edits) throws Exception {
    Await.until("the watcher has seen " + edits + " edits", () -> watched.size() >= edits);
  }

  private static String book(int call) {
    return """
        [{"op":"book","call":{"id":"c%d","berth":"B1","start":%d,"end":%d}}]"""
        .formatted(call, call, call + 1);
  }
}
