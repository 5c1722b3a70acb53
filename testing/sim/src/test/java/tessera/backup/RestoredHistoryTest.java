package tessera.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.HistoryItem;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.sim.WithoutFrontLogs;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Tests that a board's history goes through a backup and a restore. It needs several pieces. */
final class RestoredHistoryTest {
  private static final int EDITS = 150;

  private SimulatedFleet fleet = SimulatedFleet.withSeed(3, FleetLayout.of(3).withSmallSettings());
  private final List<Event.Edit> past = live();
  private Set<String> leftOut = Set.of();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredBoardHasItsHistory(boolean keepsSeqs) {
    restore(backUp(UnaryOperator.identity()), keepsSeqs);
    assertHistory(past);

    editAsNewClient("first");
    fleet.restart(A, B, C);
    List<Event.Edit> longer = historyAfter(0);
    assertThat(longer).hasSize(EDITS + 1);
    assertThat(ask(new PastRequest.AtSeq("north", 1)))
        .hasFieldOrPropertyWithValue("hash", past.get(0).hash());

    restore(backUp(UnaryOperator.identity()), keepsSeqs);
    restore(backUp(UnaryOperator.identity()), keepsSeqs);
    assertHistory(longer);
    if (!keepsSeqs) {
      assertThat(ask(new PastRequest.AtSeq("north", EDITS + 10)))
          .isEqualTo(Answer.Invalid.inGap(EDITS));
    }
    for (Event.Edit edit : List.of(longer.get(0), longer.get(EDITS - 1), longer.get(EDITS))) {
      assertThat(ask(new PastRequest.AtSeq("north", edit.seq())))
          .hasFieldOrPropertyWithValue("hash", edit.hash());
    }
    assertThat(ask(new PastRequest.AsOf("north", longer.get(EDITS).timeMillis() - 1)))
        .hasFieldOrPropertyWithValue("seq", (long) EDITS);
  }

  @Test
  void aHistoryWithoutBasesStillGivesTheStateAsOfTheRestore() {
    UnaryOperator<Answer> withoutBases =
        it -> it instanceof Answer.Edits page ? new Answer.Edits(page.events()) : it;
    restore(
        backUp(
            way -> (request, then) -> way.ask(request, it -> then.accept(withoutBases.apply(it)))),
        false);
    var asOfNow = new PastRequest.AsOf("north", fleet.server(A).wallMillis());
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(ask(asOfNow)).hasFieldOrPropertyWithValue("hash", past.get(EDITS - 1).hash());
    editAsNewClient("first");
    assertThat(ask(asOfNow)).hasFieldOrPropertyWithValue("hash", past.get(EDITS - 1).hash());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withoutAnyHistoryAStateAsOfATimeStaysAsItWasRead(boolean keepsSeqs) {
    restore(backUp(UnaryOperator.identity()).withoutHistory(), keepsSeqs);
    fleet.runFor(Duration.ofSeconds(1));
    var earlier = new PastRequest.AsOf("north", fleet.server(A).wallMillis());
    var ahead = new PastRequest.AsOf("north", fleet.server(A).wallMillis() + 1_500);
    var restored = past.get(EDITS - 1).hash();

    assertThat(ask(ahead)).hasFieldOrPropertyWithValue("hash", restored);
    assertThat(ask(earlier)).hasFieldOrPropertyWithValue("hash", restored);
    editAsNewClient("first");
    assertThat(ask(ahead)).hasFieldOrPropertyWithValue("hash", restored);
    fleet.runFor(Duration.ofMinutes(1));
    fleet.restart(A, B, C);
    assertThat(ask(earlier)).hasFieldOrPropertyWithValue("hash", restored);
  }

  @Test
  void editsThatHadExpiredOrWereLostAreNotPassedOverInSilence() {
    var gone = new Answer.Invalid(Answer.Invalid.Reason.GONE, "");
    restore(
        backUp(
            cluster ->
                (request, then) -> {
                  if (!(request instanceof BackupRequest.ReadHistory read)) {
                    cluster.ask(request, then);
                    return;
                  }
                  boolean isGone = read.after() < 20 || (read.after() >= 50 && read.after() < 70);
                  var page = new BackupRequest.ReadHistory(read.board(), read.after(), 10);
                  cluster.ask(page, answer -> then.accept(isGone ? gone : answer));
                }),
        false);
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(ask(new Request.History("north", 19, 1))).isInstanceOf(Answer.Invalid.class);
    assertThat(ask(new Request.History("north", 49, 1))).isInstanceOf(Answer.Edits.class);
    assertThat(ask(new Request.History("north", 50, 1))).isInstanceOf(Answer.Invalid.class);
    assertThat(historyAfter(70)).hasSize(EDITS - 70);
    assertThat(((Report.Fleet) ask(new Command.Status())).lostHistory())
        .containsExactly(new Report.Gap("north", 51, 70));
    assertThat(backUp(UnaryOperator.identity()).manifest().boardsWithoutHistory()).isOne();
    assertThat(leftOut).as("the cluster itself lacks the rest").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aBackupHasWhatTheLongestReplicaKeeps(int roomy) {
    for (ServerId server : fleet.serverIds()) {
      cutHistory(server, server.equals(fleet.serverIds().get(roomy)) ? 80 : 30);
    }

    assertThat(restore(backUp(UnaryOperator.identity()), false).withoutHistory())
        .as("the edits that all have cut are lost")
        .isOne();

    assertThat(leftOut).isEmpty();
    assertThat(historyAfter(EDITS / 2)).hasSize(EDITS / 2);
  }

  @Test
  void aDeadServerDoesNotKeepAnOldBoardsHistoryFromBeingSaved() {
    fleet.serverIds().forEach(server -> cutHistory(server, 80));
    fleet.crash(C);

    restore(backUp(UnaryOperator.identity()), false);

    assertThat(historyAfter(EDITS / 2)).hasSize(EDITS / 2);
  }

  @Test
  void aRestoreSaysSoIfSmallDisksHaveCutTheHistoryByItsEnd() {
    BackupArchive archive = backUp(UnaryOperator.identity());
    found(3);
    var openings = new ArrayList<Runnable>();
    ClusterClient slow =
        (request, then) ->
            askAsCommand(
                request,
                request instanceof BackupRequest.Open
                    ? answer -> openings.add(() -> then.accept(answer))
                    : then);
    var done = new ArrayList<Restore.Summary>();
    new Restore(slow, archive, 1, seqBeyond(archive), 2, done::add).start();
    fleet.runUntil(() -> !openings.isEmpty());

    fleet.serverIds().forEach(server -> cutHistory(server, 50));
    openings.forEach(Runnable::run);
    fleet.runUntil(() -> !done.isEmpty());

    assertThat(done.get(0).withoutHistory()).isOne();
  }

  private void cutHistory(ServerId server, int percent) {
    fleet.runFor(Duration.ofSeconds(30));
    var folder = fleet.server(server).disk().archive();
    folder.allow(folder.usedBytes() * percent / 100);
    fleet.runFor(Duration.ofSeconds(30));
    assertThat(fleet.server(server).metric("archive_edits_cut_total")).isPositive();
  }

  @Test
  void editsThatALossTakesDuringTheBackupAreNotPassedOverInSilence() {
    UnaryOperator<ClusterClient> afterLoss =
        cluster ->
            (request, then) ->
                cluster.ask(
                    request,
                    answer ->
                        then.accept(
                            request instanceof BackupRequest.ReadHistory read
                                ? pageOfSurvivorAt(5, read.after())
                                : answer));

    assertThat(restore(backUp(afterLoss), false).withoutHistory()).isOne();
    assertThat(ask(new Request.History("north", 5, 1))).isInstanceOf(Answer.Invalid.class);
  }

  private Answer pageOfSurvivorAt(int keptSeq, long after) {
    return after > keptSeq
        ? Answer.Invalid.inGap(keptSeq)
        : new Answer.Edits(past.subList((int) after, keptSeq));
  }

  @Test
  void aHistoryThatCannotBeReadCostsNoState() {
    BackupArchive archive =
        backUp(
            cluster ->
                (request, then) ->
                    cluster.ask(
                        request,
                        request instanceof BackupRequest.ReadHistory
                            ? unused -> then.accept(new Answer.Unknown("late"))
                            : then));

    assertThat(leftOut).containsExactly("north");
    assertThat(restore(archive, true).withoutHistory()).isOne();
    assertThat(editAsNewClient("next"))
        .isEqualTo(new Answer.Confirmed(Map.of("north", EDITS + 1L)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  @WithoutFrontLogs("Its cut would come before the last member hears that the board is open")
  void everyReplicaEndsWithItThoughServersFailDuringTheUpload(int seed) {
    BackupArchive archive = backUp(UnaryOperator.identity());
    found(seed);
    RandomGenerator random = fleet.world().newRandom();

    for (int pieces = 1; pieces <= 2; pieces++) {
      restorePartly(archive, pieces);
      switch (random.nextInt(3)) {
        case 0 -> fleet.restart(A, B, C);
        case 1 -> fleet.wipe(fleet.serverIds().get(random.nextInt(3)));
        default -> fleet.crash(fleet.serverIds().get(random.nextInt(3)));
      }
      fleet.heal();
      fleet.runFor(Duration.ofSeconds(30));
    }
    finishRestore(archive, false);
    fleet.runUntil(() -> fleet.servers().stream().allMatch(it -> it.isReady()));

    for (ServerId server : List.of(A, B, C)) {
      fleet.network().partition(List.of(server));
    }
    for (ServerId server : List.of(A, B, C)) {
      var page = (Answer.Edits) askOnce(new Request.History("north", 0, EDITS), server);
      assertThat(textOf(page.events())).isEqualTo(textOf(past));
    }
  }

  @Test
  void aRestoreCanGiveUpTheHistoryHalfWay() {
    BackupArchive archive = backUp(UnaryOperator.identity());
    found(1);
    restorePartly(archive, 1);

    finishRestore(archive.withoutHistory(), false);

    assertThat(ask(new Request.History("north", 0, 1))).isInstanceOf(Answer.Invalid.class);
    long seq = requireNonNull(((Answer.Confirmed) editAsNewClient("next")).seqs().get("north"));
    assertThat(historyAfter(seq - 1)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepeatedRestoreClaimsOnlyTheHistoryThatWasLoaded(boolean wasLoaded) {
    BackupArchive archive = backUp(UnaryOperator.identity());
    restore(wasLoaded ? archive : archive.withoutHistory(), false);

    var done = new ArrayList<Restore.Summary>();
    new Restore(this::askAsCommand, archive, 1, seqBeyond(archive), 2, done::add).start();
    fleet.runUntil(() -> !done.isEmpty());

    assertThat(done.get(0).withoutHistory()).isEqualTo(wasLoaded ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFewEditsBetweenAGapAndAJumpOrAnotherGapAreSaved(boolean isJump) {
    int after = isJump ? EDITS - 2 : 100;
    restore(backUp(cluster -> withOnly(cluster, Set.of(0L, after + 0L, after + 1L))), !isJump);
    editAsNewClient("next");
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(((Report.Fleet) ask(new Command.Status())).lostHistory()).isNotEmpty();
    assertThat(restore(backUp(UnaryOperator.identity()), false).withoutHistory()).isOne();

    assertThat(ask(new Request.History("north", after, 2)))
        .isInstanceOfSatisfying(
            Answer.Edits.class,
            page ->
                assertThat(textOf(page.events()))
                    .isEqualTo(textOf(past.subList(after, after + 2))));
  }

  /** Hides all of the history but the edit after each of these seqs. */
  private static ClusterClient withOnly(ClusterClient cluster, Set<Long> seqs) {
    return (request, then) -> {
      if (!(request instanceof BackupRequest.ReadHistory read)) {
        cluster.ask(request, then);
        return;
      }
      var gone = new Answer.Invalid(Answer.Invalid.Reason.GONE, "after seq " + (read.after() + 1));
      cluster.ask(
          new BackupRequest.ReadHistory(read.board(), read.after(), 1),
          answer -> then.accept(seqs.contains(read.after()) ? answer : gone));
    };
  }

  @Test
  void aServerThatMissedTheEndOfAnAbandonedUploadShowsNoEditUnderAnotherSeq() {
    restore(backUp(UnaryOperator.identity()).withoutHistory(), false);
    BackupArchive archive = withJumpAfterFirstEdit(backUp(UnaryOperator.identity()));
    found(2);
    restorePartly(archive, 2);
    fleet.runFor(Duration.ofSeconds(30));
    fleet.crash(C);
    finishRestore(archive.withoutHistory(), false);
    for (int i = 0; i < 1_500; i++) {
      editAsNewClient("c" + i);
    }
    fleet.heal();
    fleet.runFor(Duration.ofMinutes(1));

    Answer second = askOnce(new Request.History("north", 1, 1), C);
    assertThat(second instanceof Answer.Edits page ? page.events() : List.<Event.Edit>of())
        .map(Event.Edit::seq)
        .doesNotContain(2L);
    assertThat(askOnce(new Request.History("north", 2, 1), C)).isEqualTo(Answer.Invalid.inGap(1));
  }

  /** Gives the archive the past edits as its history, with a jump of 1,000 after the first. */
  private BackupArchive withJumpAfterFirstEdit(BackupArchive archive) {
    var items = new ArrayList<HistoryItem>();
    for (Event.Edit it : past) {
      long seq = it.seq() == 1 ? 1 : it.seq() + 1_000;
      items.add(
          new HistoryItem.Applied(
              new Event.Edit(
                  it.board(),
                  seq,
                  it.hash(),
                  it.view(),
                  it.subject(),
                  it.client(),
                  it.n(),
                  it.opsJson(),
                  it.with(),
                  it.timeMillis())));
    }
    items.add(1, new HistoryItem.Jump(1, 1_001));
    int number = Integer.MAX_VALUE;
    return new BackupArchive(
        archive.manifest().with(Map.of("north", new BackupManifest.History(List.of(number), true))),
        it -> it == number ? HistoryRecords.of(items) : archive.records().apply(it),
        archive.apps());
  }

  private List<Event.Edit> live() {
    var north = fleet.createBoard("north", A, B, C);
    String[] ops = {Ops.book("c", "B1", 0, 5), Ops.annotate("c", 3_500), Ops.cancel("c")};
    for (int i = 0; i < EDITS; i++) {
      fleet.runUntil(fleet.planner("ines").submit(north, ops)::isConfirmed);
    }
    return historyAfter(0);
  }

  private BackupArchive backUp(UnaryOperator<ClusterClient> filter) {
    var records = new ArrayList<byte[]>();
    ToIntFunction<byte[]> file =
        record -> {
          records.add(record);
          return records.size() - 1;
        };
    var made = new ArrayList<BackupManifest>();
    var backup = new Backup(filter.apply(this::askAsCommand), file, 2);
    backup.start(states -> backup.addHistories(states, file, made::add));
    fleet.runUntil(() -> !made.isEmpty());
    leftOut = backup.historyLeftOut();
    var manifest = BackupManifest.fromBytes(made.get(0).toBytes());
    return new BackupArchive(manifest, records::get, List.of(new BerthPlanApp()));
  }

  private void askAsCommand(BackupRequest request, Consumer<Answer> then) {
    Consumer<Answer> onAnswer =
        answer ->
            fleet
                .world()
                .after(
                    SECONDS / 100,
                    ClusterClient.isWorthRetrying(answer)
                        ? () -> askAsCommand(request, then)
                        : () -> then.accept(answer));
    fleet.server(A).connect(() -> {}).orElseThrow().submitUnseen(request, SECONDS, onAnswer);
  }

  private void found(long seed) {
    long nowMillis = fleet.server(A).wallMillis() + 1_000;
    fleet = SimulatedFleet.withSeed(seed, new FleetLayout(3, 3, seed % 2 == 0));
    fleet.servers().forEach(server -> server.setClock(nowMillis - server.wallMillis()));
    fleet.foundCluster();
  }

  private Restore.Summary restore(BackupArchive archive, boolean keepsSeqs) {
    found(1);
    return finishRestore(archive, keepsSeqs);
  }

  private Restore.Summary finishRestore(BackupArchive archive, boolean keepsSeqs) {
    var done = new ArrayList<Restore.Summary>();
    OptionalLong firstSeq = keepsSeqs ? OptionalLong.empty() : seqBeyond(archive);
    new Restore(new SimulatedOperator(fleet, 1), archive, 1, firstSeq, 2, done::add).start();
    fleet.runUntil(() -> !done.isEmpty());
    return done.get(0);
  }

  /** Kills the command when it has sent so many pieces of history. */
  private void restorePartly(BackupArchive archive, int pieces) {
    var operator = new SimulatedOperator(fleet, 1);
    var sent = new ArrayList<BackupRequest>();
    ClusterClient mortal =
        (request, then) -> {
          if (request instanceof BackupRequest.LoadHistory) {
            sent.add(request);
          }
          if (sent.size() <= pieces) {
            operator.ask(request, then);
          }
        };
    new Restore(mortal, archive, 1, seqBeyond(archive), 2, unused -> {}).start();
    fleet.runUntil(() -> sent.size() > pieces);
  }

  private static OptionalLong seqBeyond(BackupArchive archive) {
    return OptionalLong.of(archive.manifest().boards().get(0).seq() + 1_000_000);
  }

  private Answer editAsNewClient(String client) {
    var part = new Request.Part("north", ("[" + Ops.addBerth(client) + "]").getBytes(UTF_8));
    return ask(new Request.Edit("s", client, 1, fleet.server(A).wallMillis(), 0, List.of(part)));
  }

  private void assertHistory(List<Event.Edit> expected) {
    assertThat(textOf(historyAfter(0))).isNotEmpty().isEqualTo(textOf(expected));
  }

  private static List<String> textOf(List<Event.Edit> edits) {
    return edits.stream()
        .map(
            it -> it.toString().replaceFirst("opsJson=[^,]*", "") + new String(it.opsJson(), UTF_8))
        .toList();
  }

  private List<Event.Edit> historyAfter(long seq) {
    var edits =
        new ArrayList<>(((Answer.Edits) ask(new Request.History("north", seq, 100))).events());
    if (!edits.isEmpty()) {
      edits.addAll(historyAfter(edits.get(edits.size() - 1).seq()));
    }
    return edits;
  }

  private Answer ask(Request request) {
    Answer answer = askOnce(request, A);
    for (int left = 100;
        left > 0 && (answer instanceof Answer.Refused || answer instanceof Answer.Unknown);
        left--) {
      fleet.runFor(Duration.ofMillis(100));
      answer = askOnce(request, A);
    }
    return answer;
  }

  private Answer askOnce(Request request, ServerId via) {
    var answers = new ArrayList<Answer>();
    fleet.server(via).connect(() -> {}).orElseThrow().submitUnseen(request, SECONDS, answers::add);
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }
}
