package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.TOKENS_PASSED;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;

/** Tests which server failures cause a view change, and how long clients wait. */
final class FailoverTest extends GroupScenario {
  @Test
  void anIdleBoardSendsAndWritesNothing() {
    begin(THREE);
    long sentForOne = bytesSentWhileIdle();
    IntStream.range(0, 30).forEach(number -> fleet.createBoard("board-" + number, D, E, F));
    fleet.runFor(AGES);
    long syncs = fleet.server(D).metric("log_syncs_total");

    assertThat(bytesSentWhileIdle()).isCloseTo(sentForOne, withinPercentage(10));
    assertThat(fleet.server(D).metric("log_syncs_total")).isEqualTo(syncs);
  }

  @Test
  void anIdleBoardReplacesItsSequencerUnaskedAndWithinASecond() {
    begin(THREE);
    fleet.runFor(ofSeconds(60));

    fleet.crash(D);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F)))).isLessThan(ofSeconds(1));
    assertThat(count(VIEWS_PROPOSED)).isOne();
    recover();
  }

  @Test
  void aFailureCostsSyncsByThePeerAndNotByTheBoard() {
    begin(THREE);
    IntStream.range(0, 100).forEach(number -> fleet.createBoard("board-" + number, D, E, F));
    fleet.runFor(ofSeconds(1));
    long syncs = fleet.server(E).metric("log_syncs_total");

    fleet.crash(D);
    fleet.runUntil(() -> fleet.boards().stream().allMatch(each -> each.hasView(E, F)));

    assertThat(fleet.server(E).metric("log_syncs_total") - syncs).isLessThan(25);
  }

  @Test
  void aFailoverSpellsOutEachViewOnlyOnceToEachMember() {
    begin(FIVE);
    ServerId[] roster = board.roster().toArray(ServerId[]::new);
    IntStream.range(1, 100).forEach(number -> fleet.createBoard("board-" + number, roster));
    fleet.runFor(ofSeconds(1));
    fleet.crash(D);
    fleet.runFor(ofMillis(200));
    long bytes = fleet.counts().getOrDefault("sent_bytes_total", 0L);

    fleet.runUntil(
        () ->
            fleet.boards().stream()
                .allMatch(each -> each.hasView(Arrays.copyOfRange(roster, 1, 5))));

    assertThat((fleet.counts().getOrDefault("sent_bytes_total", 0L) - bytes) / 100)
        .isBetween(1L, 2_000L);
  }

  @Test
  void boardsFailOverWithTheDirectoryDown() {
    begin(THREE);

    fleet.crash(A, B, C, D);

    assertThat(timeOf(() -> confirmVia(E))).isLessThan(ofSeconds(1));
    recover();
  }

  @Test
  void aPausedFollowerCostsNoViewChangeAndNoTime() {
    begin(THREE);

    fleet.pause(F);
    assertThat(timeOf(() -> confirmVia(E))).isLessThan(MOMENT);
    fleet.runFor(AGES);
    fleet.resume(F);
    recover();

    assertThat(fleet.server(D).metric("suspicions_total")).isOne();
    assertThat(fleet.server(F).metric("suspicions_total")).isZero();
    assertThat(count(VIEWS_PROPOSED)).isZero();
  }

  @Test
  void aFollowerThatStaysSilentIsDroppedOnlyAfterManySeconds() {
    begin(THREE);

    fleet.pause(F);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(D, E))))
        .isBetween(ofSeconds(10), ofSeconds(20));
    recover();
  }

  @Test
  void followersThatVanishTogetherLeaveAndReturnWithoutAViewChange() {
    begin(FleetLayout.of(10));
    List<ServerId> zone = board.roster().subList(4, 7);
    long views = count(VIEWS_INSTALLED);

    network.partition(zone);
    fleet.runFor(ofSeconds(30));
    confirmVia(D);
    network.heal();
    fleet.runFor(AGES);

    assertThat(board.isCaughtUp()).isTrue();
    assertThat(count(VIEWS_INSTALLED)).isEqualTo(views);
  }

  @Test
  void aPausedSequencerAnswersNoStaleReadWhenItWakes() {
    begin(THREE);
    fleet.pause(D);
    network.partition(List.of(D));
    fleet.runUntil(() -> board.hasView(E, F));
    var edit = confirmVia(E);

    var read = fleet.planner("reader").via(D).read(board);
    fleet.resume(D);
    fleet.runFor(MOMENT);

    assertThat(board.on(D).status()).isEqualTo(Group.Status.MEMBER); // Or so it thinks.
    assertThat(answerTo(read)).isInstanceOf(Answer.Refused.class);
    fleet.runUntil(read::isFinal);
    assertThat(read.seq()).isEqualTo(edit.seq());
    recover();
  }

  @Test
  void aFollowersFrozenDiskHoldsNobodyUp() {
    begin(THREE);

    fleet.server(F).stallDisk(true);

    for (int second = 0; second < 5; second++) {
      assertThat(timeOf(() -> confirmVia(D))).isLessThan(MOMENT);
      fleet.runFor(ofSeconds(1));
    }
    assertThat(fleet.server(D).metric("suspicions_total")).isOne();
    assertThat(count(VIEWS_PROPOSED)).isZero();
    recover();
  }

  @Test
  void aSequencerWhoseDiskFreezesIsReplacedThoughItStillAnswers() {
    begin(THREE);

    fleet.server(D).stallDisk(true);
    confirmVia(E);

    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasView(E, F)))).isLessThan(ofSeconds(2));
    confirmVia(E);
    recover();
  }

  @Test
  void aSequencerWhoseDiskFillsPassesTheToken() {
    begin(THREE.withSmallSettings());
    fleet.server(D).fillDisk(true);

    for (int edit = 0; edit < 500 && count(D, TOKENS_PASSED) == 0; edit++) {
      confirmVia(E);
    }
    confirmManyVia(E, 20);

    assertThat(count(D, TOKENS_PASSED)).isPositive();
    assertThat(count(VIEWS_PROPOSED)).isZero();
    recover();
  }

  @Test
  void fullDisksRefuseEditsStillChangeViewsAndLoseNothing() {
    begin(THREE.withSmallSettings());
    board.roster().forEach(member -> fleet.server(member).fillDisk(true));
    Answer answer;
    do {
      answer = answerTo(attemptVia(D));
    } while (!(answer instanceof Answer.Refused) && board.seq() < 1_000);
    assertThat(((Answer.Refused) answer).reason()).isEqualTo(Answer.Refused.Reason.OVERLOADED);

    fleet.crash(board.sequencer().orElseThrow());
    fleet.runUntil(() -> count(VIEWS_INSTALLED) == 4);

    recover();
  }

  @Test
  void aServerThatFlapsIsKeptFromTheTokenSoItsLaterPausesCostNothing() {
    begin(THREE);
    pauseBriefly(D);
    long views = count(VIEWS_PROPOSED);

    IntStream.range(0, 3).forEach(unused -> pauseBriefly(D));

    assertThat(count(VIEWS_PROPOSED)).isEqualTo(views);
    fleet.runFor(ofSeconds(76)); // Four flaps, so 10 s doubled three times.
    assertThat(count(TOKENS_PASSED)).isZero();
    assertThat(timeOf(() -> fleet.runUntil(() -> board.hasSequencer(D)))).isLessThan(ofSeconds(4));
    recover();
  }

  @Test
  void pausesOfThreeSecondsInTenCostOneViewChangeToLeaveAndOneToReturn() {
    begin(THREE);
    long views = count(VIEWS_PROPOSED);

    for (int pause = 0; pause < 12; pause++) {
      fleet.pause(D);
      fleet.runFor(ofSeconds(3));
      fleet.resume(D);
      fleet.runFor(ofSeconds(7));
      confirmVia(D);
    }

    assertThat(count(VIEWS_PROPOSED) - views).isEqualTo(2);
    recover();
  }

  @Test
  void dampingYieldsAtOnceWhereTheServerIsNeededForAMajority() {
    begin(THREE);
    IntStream.range(0, 4).forEach(unused -> pauseBriefly(D));

    fleet.crash(board.sequencer().orElseThrow());

    assertThat(timeOf(() -> confirmVia(D))).isLessThan(ofSeconds(1));
    recover();
  }

  private void pauseBriefly(ServerId server) {
    fleet.pause(server);
    fleet.runFor(ofMillis(800));
    fleet.resume(server);
    fleet.runFor(ofMillis(1_200));
  }

  private long bytesSentWhileIdle() {
    long before = fleet.server(D).metric("sent_bytes_total");
    fleet.runFor(AGES);
    return fleet.server(D).metric("sent_bytes_total") - before;
  }
}
