package tessera.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Request.FoundCluster.Step.BEGIN_RESTORE;
import static tessera.api.Request.FoundCluster.Step.END_RESTORE;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.Command;
import tessera.api.FeedEvent;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ClusterId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Tests what a restored cluster does with the names of boards that its backup does not hold. */
class NamesAfterARestoreTest {
  private final SimulatedFleet old = SimulatedFleet.withSeed(3, FleetLayout.of(3));
  private final SimulatedFleet fresh = SimulatedFleet.withSeed(1, new FleetLayout(3, 3, false));

  NamesAfterARestoreTest() {
    old.createBoard("south", A, B, C);
    int lineage = ClusterId.lineageOf(old.server(A).directory().cluster());
    ask(new Request.FoundCluster(BEGIN_RESTORE, lineage));
    fresh.foundCluster();
  }

  @Test
  void aNameThatWasDeletedBeforeTheBackupStaysRetired() {
    old.runUntil(old.requestDeletion(old.createBoard("north", A, B, C), A)::isFinal);
    BackupArchive archive = backUp(old);

    restore(archive);
    restore(archive);
    ask(new Request.FoundCluster(END_RESTORE, 0));
    fresh.restart(A, B, C);

    assertThat(ask(creationOf("north")))
        .isInstanceOfSatisfying(
            Answer.Invalid.class, it -> assertThat(it.message()).contains("was deleted"));
  }

  @Test
  void severalPagesOfNamesAreRestoredAndListedAgain() {
    List<String> names = IntStream.range(1_000, 2_100).mapToObj(i -> "b" + i).toList();
    BackupArchive saved = backUp(old);
    var manifest = new BackupManifest(saved.manifest().boards(), 0, names);

    restore(
        new BackupArchive(
            BackupManifest.fromBytes(manifest.toBytes()), saved.records(), saved.apps()));

    var listed = new ArrayList<String>();
    BoardLister.gatherRetired(new SimulatedOperator(fresh, 1), it -> listed.addAll(it.names()));
    fresh.runUntil(() -> !listed.isEmpty());
    assertThat(listed).isEqualTo(names);
  }

  @Test
  void aBoardCannotBeDeletedUntilTheRestoreHasEnded() {
    BackupArchive archive = backUp(old);
    restore(archive);

    assertThat(askOnce(new Command.Delete("south"))).isInstanceOf(Answer.Refused.class);

    restore(archive);
    ask(new Request.FoundCluster(END_RESTORE, 0));
    assertThat(ask(new Command.Delete("south"))).isInstanceOf(Report.Accepted.class);
  }

  @Test
  void aBoardThatIsNewerThanTheBackupDoesNotUseItsNumbersAgain() {
    BackupArchive archive = backUp(old);
    SimulatedBoard lost = old.createBoard("north", A, B, C);
    old.runUntil(old.planner("ines").submit(lost, Ops.book("c", "B1", 0, 1))::isConfirmed);
    restore(archive);
    ask(new Request.FoundCluster(END_RESTORE, 0));

    SimulatedBoard again = fresh.createBoard("north", A, B, C);
    fresh.runUntil(fresh.planner("omar").submit(again, Ops.book("c", "B1", 5, 6))::isConfirmed);

    assertThat(again.seq()).isGreaterThan(lost.seq());
    assertThat(again.seq()).isLessThan(Restore.seqAt(fresh.server(A).wallMillis()));
    assertThat(ask(new Request.History("north", lost.seq(), 1))).isEqualTo(Answer.Invalid.inGap(0));
  }

  @Test
  void aConsumerIsToldOfUndoneEditsWithoutAHistoryAndOfABoardThatIsMadeAgain() {
    SimulatedBoard south = old.boards().get(0);
    old.runUntil(old.planner("ines").submit(south)::isConfirmed);
    BackupArchive archive = backUp(old);
    old.runUntil(old.planner("ines").submit(south)::isConfirmed);
    old.createBoard("north", A, B, C);
    var consumer = new SimulatedConsumer(BoardSelection.ALL);
    consumer.drain(old, A);
    restore(archive.withoutHistory());
    ask(new Request.FoundCluster(END_RESTORE, 0));
    fresh.createBoard("north", A, B, C);

    assertThat(((CatalogAnswer.Page) ask(consumer.nextRequest(0))).events())
        .<Object>map(
            it -> it instanceof FeedEvent.State state ? it.board() + " " + state.reason() : it)
        .containsExactlyInAnyOrder(
            "south JUMP", new FeedEvent.Fate("north", FeedEvent.Fate.Type.PURGED), "north CREATED");
  }

  @Test
  void oneWrongClockDoesNotDecideWhereANewBoardStarts() {
    restore(backUp(old));
    ask(new Request.FoundCluster(END_RESTORE, 0));
    long before = Restore.seqAt(fresh.server(B).wallMillis());
    fresh.server(A).setClock(Duration.ofDays(365).toMillis());
    fresh.runFor(Duration.ofSeconds(3));

    SimulatedBoard north = fresh.createBoard("north", A, B, C);

    assertThat(north.seq()).isBetween(before, Restore.seqAt(fresh.server(B).wallMillis()));
  }

  /** The history of such a board is read from its start. */
  @Test
  void boardsThatAreMadeDuringEachRoundOfABackupDoNotKeepItFromEnding() {
    old.runUntil(old.requestDeletion(old.boards().get(0), A)::isFinal);
    restore(backUp(old));
    ask(new Request.FoundCluster(END_RESTORE, 0));
    var operator = new SimulatedOperator(fresh, 1);
    var made = new ArrayList<SimulatedBoard>();
    ClusterClient makingBoards =
        (request, answer) -> {
          if (request.equals(new BackupRequest.ListBoards(""))) {
            SimulatedBoard board = fresh.requestBoard("b" + made.size(), 3, List.of());
            made.add(board);
            Runnable list = () -> operator.ask(request, answer);
            board
                .creation()
                .whenOver(it -> fresh.planner("omar").submit(board).whenOver(edit -> list.run()));
          } else {
            operator.ask(request, answer);
          }
        };
    var taken = new ArrayList<BackupArchive>();

    operator.backUp(makingBoards, 2, taken::add);
    fresh.runUntil(() -> !taken.isEmpty());

    var images = SimulatedOperator.imagesIn(taken.get(0));
    assertThat(made)
        .hasSize(2)
        .allMatch(board -> requireNonNull(images.get(board.name())).seq() == board.seq());
  }

  private static Request creationOf(String board) {
    return new Request.CreateBoard(board, "berth-plan", 3, "", List.of(), Ops.INIT.getBytes(UTF_8));
  }

  private static BackupArchive backUp(SimulatedFleet fleet) {
    var operator = new SimulatedOperator(fleet, 1);
    var taken = new ArrayList<BackupArchive>();
    operator.backUp(operator, 2, taken::add);
    fleet.runUntil(() -> !taken.isEmpty());
    return taken.get(0);
  }

  private void restore(BackupArchive archive) {
    var done = new ArrayList<Restore.Summary>();
    var firstSeq = OptionalLong.of(Restore.seqAt(fresh.server(A).wallMillis()));
    new Restore(new SimulatedOperator(fresh, 1), archive, 1, firstSeq, 2, done::add).start();
    fresh.runUntil(() -> !done.isEmpty());
  }

  private Answer ask(Request request) {
    Answer answer = askOnce(request);
    for (int left = 100; left > 0 && answer instanceof Answer.Refused; left--) {
      fresh.runFor(Duration.ofMillis(100));
      answer = askOnce(request);
    }
    return answer;
  }

  private Answer askOnce(Request request) {
    var answers = new ArrayList<Answer>();
    fresh
        .server(A)
        .connect(() -> {})
        .orElseThrow()
        .submitUnseen(request, 5 * SECONDS, answers::add);
    fresh.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }
}
