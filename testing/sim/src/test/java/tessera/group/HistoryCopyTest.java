package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.annotateWithNoise;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/** Tests that a replica which is filled from a snapshot gets the whole history from its peers. */
final class HistoryCopyTest extends GroupScenario {
  /** The history takes two seconds at this rate, and the snapshot a fraction of one. */
  private static final int NARROW_BYTES_PER_SECOND = 20_000;

  @Test
  void aCopyGoesOnAfterItsPeersHaveLongBeenOutOfReach() {
    beginWithAHistory();
    refillSlowly(F);
    network.partition(List.of(F));
    fleet.runFor(ofMinutes(1));
    assertThat(fleet.server(F).isReady()).isFalse();

    recover();
    fleet.runFor(ofSeconds(20));
    assertHasAllHistory(F);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongHistoryTravelsCompressedAndOutlivesADonor(boolean losesDonor) {
    begin(THREE.withSmallSettings());
    int edits = 600;
    int noteBytes = 3_000;
    for (int edit = 0; edit < edits; edit++) {
      confirmVia(D, book("c", "B1", 0, 5), annotate("c", noteBytes), cancel("c"));
    }
    fleet.wipe(F);
    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(F).metric("history_copied_bytes_total") > 0);
    if (losesDonor) {
      fleet.crash(E);
    }
    fleet.runUntil(fleet.server(F)::isReady);

    assertThat(fleet.server(F).metric("history_copied_bytes_total"))
        .isLessThan(edits * noteBytes / 4);
    assertHasAllHistory(F);
  }

  @Test
  void aReplicaCopiesTheEditsBetweenTwoStretchesThatNobodyHas() {
    begin(THREE);
    for (int edits : List.of(2, 2, 12)) {
      confirmManyVia(D, edits);
      readEverywhere(0);
      fleet.runFor(ofSeconds(15));
    }
    for (ServerId server : List.of(D, E, F)) {
      var folder = fleet.server(server).disk().archive();
      assertThat(folder.names()).containsExactly("1-1.pack", "2-2.pack", "3-3.pack");
      List.of("1-1.pack", "3-3.pack").forEach(folder::remove);
    }
    fleet.server(F).disk().archive().remove("2-2.pack");

    List.of(0L, 2L, 4L).forEach(this::readEverywhere);
    fleet.runFor(ofSeconds(30));

    assertThat(fleet.server(F).isReady()).isTrue();
    assertThat(readAlone(F, 2))
        .isInstanceOfSatisfying(Answer.Edits.class, it -> assertThat(it.events()).hasSize(2));
  }

  @Test
  void replicasThatAreStillCopyingDoNotSayThatAnEditIsGone() {
    beginWithAHistory();
    fallBehind(E);
    fleet.restart(E);
    network.narrow(E, NARROW_BYTES_PER_SECOND);
    awaitSnapshot(E);
    fleet.crash(D, F);

    var request = fleet.planner("ines").via(E).withAttempts(1).history(board, 40, 1);

    assertThat(answerTo(request)).isInstanceOf(Answer.Refused.class);
    recover();
  }

  /** The link has had time to learn its pace, and each page of the copy takes seconds. */
  @ParameterizedTest
  @ValueSource(ints = {2_000, 4_000, 8_000})
  void aReplicaThatIsStillCopyingHasAPeerAnswerItsClient(int millis) {
    begin(THREE.withSmallSettings());
    for (int edit = 0; edit < 160; edit++) {
      confirmVia(D, book("c", "B1", 0, 5), annotateWithNoise("c", 3_500, edit), cancel("c"));
    }
    confirmVia(D, book("c", "B1", 0, 5), annotateWithNoise("c", 932, 0), cancel("c"));
    confirmManyVia(D, 30);
    fleet.runFor(ofSeconds(1));
    refillSlowly(F);
    fleet.runFor(ofMillis(millis));

    var request = fleet.planner("ines").via(F).withAttempts(1).history(board, 160, 1);

    assertThat(answerTo(request)).isInstanceOf(Answer.Edits.class);
    assertThat(fleet.server(F).isReady()).as("the copy has ended").isFalse();
    recover();
  }

  /** On most seeds the test above asks for an edit that the replica has from its peer's log. */
  @ParameterizedTest
  @ValueSource(ints = {2_000, 4_000, 8_000})
  void itDoesSoForAnEditThatItCopiesLate(int millis) {
    begin(THREE.withSmallSettings());
    for (int edit = 0; edit < 160; edit++) {
      int bytes = edit == 120 ? 932 : 3_500;
      confirmVia(D, book("c", "B1", 0, 5), annotateWithNoise("c", bytes, edit), cancel("c"));
    }
    confirmManyVia(D, 30);
    fleet.runFor(ofSeconds(1));
    refillSlowly(F);
    fleet.runFor(ofMillis(millis));
    long misses = fleet.server(F).metric("history_misses_total");

    var request = fleet.planner("ines").via(F).withAttempts(1).history(board, 120, 1);

    assertThat(answerTo(request)).isInstanceOf(Answer.Edits.class);
    assertThat(fleet.server(F).metric("history_misses_total")).isGreaterThan(misses);
    recover();
  }

  /** The link has just lost most of a window. Few seeds show a wait, so this tries many. */
  @Test
  void itDoesSoEvenAsTheCopyBegins() {
    for (long seed = 1; seed <= 400; seed++) {
      beginOnSeed(seed, THREE.withSmallSettings());
      makeAHistory();
      refillSlowly(F);

      Answer page = answerTo(fleet.planner("ines").via(F).withAttempts(1).history(board, 38, 1));

      Violation.require(page instanceof Answer.Edits, "a peer answers", "seed %d: %s", seed, page);
      recover();
    }
  }

  @Test
  void aRestartedServerIsReadyOnlyWithTheHistoryThatItsSnapshotLacked() {
    beginWithAHistory();
    fallBehind(F);
    network.narrow(F, NARROW_BYTES_PER_SECOND);
    fleet.restart(F);
    awaitSnapshot(F);

    fleet.runUntil(() -> fleet.server(F).isReady());

    assertHasAllHistory(F);
  }

  @Test
  void aLaggingReplicaDoesNotGiveUpItsHistoryForTheSnapshotOfOneThatIsStillCopying() {
    beginWithAHistory();
    refillSlowly(E);
    fleet.crash(F);
    for (int edit = 0; edit < 26; edit++) {
      submitVia(D);
    }
    fleet.runUntil(() -> board.on(E).seq() == 66);
    network.cut(D, F);
    network.delay(D, E, ofMillis(150).toNanos());

    fleet.restart(F);
    fleet.runUntil(() -> board.on(F).seq() == board.seq());

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isZero();
    recover();
  }

  @Test
  void aServerLeavesOnlyOnceTheNewcomerHasTheHistory() {
    beginWithAHistory();
    SimulatedServer newcomer = fleet.addServer();
    fleet.runUntil(() -> newcomer.isReady());
    network.narrow(G, NARROW_BYTES_PER_SECOND);

    fleet.order(new Command.Drain(D), A, 1);
    fleet.runUntil(() -> !board.roster().contains(D));
    // G can copy no more, but learns from the directory that it is a member.
    List.of(D, E, F).forEach(member -> network.cut(G, member));
    fleet.runFor(AGES);

    assertThat(count(G, SNAPSHOTS_INSTALLED)).isPositive();
    assertHasAllHistory(G);
  }

  @Test
  void aServerThatIsGoneIsRemovedThoughTheNewcomerIsStillCopying() {
    beginWithAHistory();
    SimulatedServer newcomer = fleet.addServer();
    fleet.runUntil(() -> newcomer.isReady());
    fleet.crash(D);
    fleet.runFor(ofSeconds(20));
    network.narrow(G, NARROW_BYTES_PER_SECOND);

    fleet.order(new Command.Drain(D), A, 1);
    fleet.runUntil(() -> !board.roster().contains(D));

    assertThat(readAlone(G, board.seq() - 1)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aRebuiltReplicaCopiesAHistoryOfAnySize() {
    beginWithLargeEdits(200);

    board.on(F).replica().tamper();
    confirmVia(D);
    awaitSnapshot(F);
    fleet.runFor(ofSeconds(10));

    assertHasAllHistory(F);
  }

  @Test
  void aCopyWaitsForADiskThatIsSlowerThanItsLink() {
    beginWithLargeEdits(400); // More than the log keeps.
    fleet.wipe(F); // A rebuilt replica keeps most of its history, and would have little to copy.
    fleet.restart(F);
    awaitSnapshot(F);
    fleet.server(F).disk().slowDown(ofMillis(200).toNanos());

    long backlog = 0;
    for (int look = 0; look < 300; look++) {
      fleet.runFor(ofMillis(100));
      backlog = Math.max(backlog, fleet.server(F).metric("archive_backlog_bytes"));
    }

    assertThat(backlog).isLessThan(20 << 20); // Two batches, each with one page too many.
    fleet.server(F).disk().slowDown(0);
    fleet.runFor(ofSeconds(30));
    assertHasAllHistory(F);
  }

  /** No replica that applies the move has ever logged the message with its part. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aMoveThatIsHeldWhileEveryReplicaIsRefilledEntersTheHistory(int laterEdits) {
    begin(THREE.withSmallSettings()); // A longer history would outgrow the small log's budget.
    confirmManyVia(D, 10);
    Stream.generate(fleet::addServer)
        .limit(3)
        .toList()
        .forEach(server -> fleet.runUntil(() -> server.isReady()));
    SimulatedBoard decider = fleet.createBoard("east", G, H, I);
    Submission move =
        fleet.planner("omar").via(G).withAttempts(1).submit(decider.part(), board.part());
    fleet.runUntil(() -> decider.replicas().stream().anyMatch(it -> !it.holds().isEmpty()));
    network.partition(List.of(G, H, I));
    fleet.runUntil(() -> decider.appliedEdits().contains(move.id()));
    confirmManyVia(D, 30);
    for (ServerId server : List.of(D, E, F)) {
      fleet.wipe(server);
      fleet.restart(server);
      awaitSnapshot(server);
      fleet.runFor(ofSeconds(5));
    }
    assertThat(board.appliedEdits()).doesNotContain(move.id());

    recover();
    confirmManyVia(D, laterEdits);
    fleet.runFor(ofSeconds(3));
    fleet.restart(F);
    fleet.runFor(ofSeconds(3));

    assertThat(board.appliedEdits()).contains(move.id());
    assertHasAllHistory(F);
  }

  private void beginWithLargeEdits(int count) {
    begin(THREE);
    confirmVia(D, book("c", "B1", 0, 5));
    var notes = IntStream.range(0, 60).mapToObj(i -> annotate("c", 4_000)).toArray(String[]::new);
    for (int edit = 0; edit < count; edit++) {
      confirmVia(D, notes);
    }
  }

  private void beginWithAHistory() {
    begin(THREE.withSmallSettings());
    makeAHistory();
  }

  private void makeAHistory() {
    for (int edit = 0; edit < 40; edit++) {
      confirmVia(D, book("c", "B1", 0, 5), annotateWithNoise("c", 932, edit), cancel("c"));
    }
    fleet.runFor(ofSeconds(1));
  }

  private void fallBehind(ServerId server) {
    fleet.crash(server);
    confirmManyVia(D, 30);
    fleet.runFor(ofSeconds(1));
  }

  private void refillSlowly(ServerId server) {
    fleet.wipe(server);
    network.narrow(server, NARROW_BYTES_PER_SECOND);
    fleet.restart(server);
    awaitSnapshot(server);
  }

  private void awaitSnapshot(ServerId server) {
    runUntilNext(server, SNAPSHOTS_INSTALLED);
    fleet.runUntil(() -> board.on(server).status() == Group.Status.MEMBER);
  }

  /** A read makes a replica apply what it has deferred, and notice a missing file. */
  private void readEverywhere(long after) {
    for (ServerId server : List.of(D, E, F)) {
      answerTo(fleet.planner("ines").via(server).withAttempts(1).history(board, after, 99));
    }
  }

  private void assertHasAllHistory(ServerId server) {
    for (long after = 0; after < board.seq(); ) {
      Answer answer = readAlone(server, after);
      assertThat(answer).as("after %d", after).isInstanceOf(Answer.Edits.class);
      after += ((Answer.Edits) answer).events().size();
    }
  }

  /** The server is cut off, so that it can neither go on copying nor forward the request. */
  private Answer readAlone(ServerId server, long after) {
    network.partition(List.of(server));
    return answerTo(fleet.planner("ines").via(server).withAttempts(1).history(board, after, 10));
  }
}
