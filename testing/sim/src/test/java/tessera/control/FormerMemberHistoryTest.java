package tessera.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests that a server which has left a board erases its history only once the board has it. */
class FormerMemberHistoryTest extends FleetScenario {
  private static final int EDITS = 200;
  private static final FleetLayout SEVEN =
      FleetLayout.of(7).with(FleetSettings.DEFAULT).withSmallSettings();

  private ServerId former = A;

  @Test
  void aMemberThatIsRemovedWhileItHasTheLastHistoryGivesItBack() {
    SimulatedBoard board = beginWithAMemberDown(SEVEN);
    order(new Command.PauseReplacement(true), A);
    loseTheOthersFiles(board);
    order(new Command.Vouch(List.of(), Command.ALL_BOARDS, true), A);
    remove(board);
    await(() -> !requireNonNull(status(A).lostHistory()).isEmpty());

    fleet.restart(former);

    assertItIsGivenBack(board);
  }

  @Test
  void aServerThatWasReplacedGivesBackWhatTheMembersHaveLostSince() {
    SimulatedBoard board = beginWithAMemberDown(SEVEN.withLanes(2, 1, 3));
    remove(board);
    loseTheOthersFiles(board);
    await(() -> !requireNonNull(status(A).lostHistory()).isEmpty());

    fleet.restart(former);

    assertItIsGivenBack(board);
  }

  @Test
  void itKeepsItsHistoryThroughRestartsWhileNoMajorityAnswers() {
    SimulatedBoard board =
        beginWithAMemberDown(SEVEN.withSeeds(5).with(FleetSettings.DEFAULT.withKeepers(1)));
    remove(board);
    loseTheOthersFiles(board);
    List<ServerId> away = others(board).stream().filter(it -> !it.equals(A)).limit(2).toList();
    away.forEach(fleet::crash);

    for (int restart = 0; restart < 2; restart++) {
      fleet.restart(former);
      fleet.runFor(ofMinutes(1));
      assertThat(parked()).isOne();
      fleet.crash(former);
    }
    fleet.restart(former);
    away.forEach(fleet::restart);

    assertItIsGivenBack(board);
  }

  @Test
  void oneMemberThatHasTheHistoryIsNotEnough() {
    SimulatedBoard board = beginWithAMemberDown(SEVEN.withSeeds(5));
    remove(board);
    List<ServerId> away = others(board).stream().filter(it -> !it.equals(A)).limit(2).toList();
    away.forEach(fleet::crash);

    fleet.restart(former);
    fleet.runFor(ofMinutes(2));
    assertThat(parked()).isOne();
    assertThat(status(A).cleared()).doesNotContain(former);

    away.forEach(fleet::restart);
    await(() -> requireNonNull(status(A).cleared()).contains(former));
    assertThat(parked()).isZero();
    assertThat(fleet.counts().getOrDefault("history_edits_lost_total", 0L)).isZero();
  }

  @Test
  void aServerWithOnlyAnExcerptIsNotClearedBeforeItHasHeardOfTheBoard() {
    SimulatedBoard board =
        beginWithAMemberDown(SEVEN.withSeeds(1).with(FleetSettings.DEFAULT.withKeepers(1)));
    remove(board);
    loseTheOthersFiles(board);
    await(() -> !requireNonNull(status(A).lostHistory()).isEmpty());

    fleet.restart(former);

    await(() -> requireNonNull(status(A).cleared()).contains(former));
    assertThat(parked()).isZero();
    assertItIsGivenBack(board);
  }

  @Test
  void aGapThatItCannotFillDoesNotKeepItsHistory() {
    SimulatedBoard board = beginWithAMemberDown(SEVEN);
    remove(board);
    edit(board);
    loseTheOthersFiles(board);

    fleet.restart(former);

    assertItIsGivenBack(board);
    // The members may have been asking the former one for the rest just as it crashed.
    Report.Fleet status = status(A);
    for (int polls = 0; polls < 20 && !requireNonNull(status.copying()).isEmpty(); polls++) {
      fleet.runFor(ofMillis(100));
      status = status(A);
    }
    assertThat(status.lostHistory()).isNotEmpty().allMatch(gap -> gap.firstSeq() == EDITS + 1);
  }

  @Test
  void theDrainOfAnAbsenteeThatHasLostItsDiskEnds() {
    SimulatedBoard board = beginWithAMemberDown(SEVEN);
    fleet.runFor(ofSeconds(30));
    loseTheOthersFiles(board);
    order(new Command.Drain(former), A);
    deleteFiles(former);

    fleet.restart(former);

    await(() -> status(A).changes().isEmpty() && parked() == 0);
    assertThat(status(A).lostHistory()).isNotEmpty();
  }

  @Test
  void aPurgeErasesIt() {
    SimulatedBoard board = beginWithAMemberDown(SEVEN);
    fleet.runFor(ofSeconds(30));
    fleet.restart(former);
    fleet.runUntil(() -> parked() == 1);
    fleet.runFor(ofSeconds(1));
    fleet.crash(former);
    order(new Command.Delete(board.name()), A);

    fleet.restart(former);

    await(() -> fleet.server(former).isReady() && parked() == 0);
  }

  private SimulatedBoard beginWithAMemberDown(FleetLayout layout) {
    fleet = SimulatedFleet.withSeed(1, layout);
    fleet.foundCluster();
    SimulatedBoard board = fleet.requestBoard("b0", 3, List.of());
    await(board::isCreated);
    fleet.runFor(ofSeconds(30));
    edit(board);
    fleet.runFor(ofMinutes(2));
    former = others(board).stream().filter(it -> !it.equals(A)).findFirst().orElseThrow();
    fleet.crash(former);
    return board;
  }

  private void edit(SimulatedBoard board) {
    IntStream.range(0, EDITS).forEach(unused -> confirm(board, A));
  }

  private List<ServerId> others(SimulatedBoard board) {
    return ServerId.hostsOf(board.roster()).stream()
        .filter(it -> fleet.server(it).isUp())
        .sorted()
        .toList();
  }

  private void remove(SimulatedBoard board) {
    order(new Command.Remove(former), A);
    await(() -> status(A).changes().isEmpty() && requireNonNull(status(A).copying()).isEmpty());
    assertThat(ServerId.hostsOf(board.roster())).doesNotContain(former);
  }

  private void loseTheOthersFiles(SimulatedBoard board) {
    fleet.runFor(ofSeconds(1));
    for (ServerId member : others(board)) {
      fleet.crash(member);
      deleteFiles(member);
      fleet.restart(member);
    }
    fleet.runFor(ofSeconds(30));
  }

  private void deleteFiles(ServerId server) {
    for (var disk : fleet.server(server).folder().disks()) {
      disk.archive().names().forEach(disk.archive()::remove);
    }
  }

  private long parked() {
    return fleet.server(former).metric("parked_histories");
  }

  private void assertItIsGivenBack(SimulatedBoard board) {
    await(() -> ask(new Request.History(board.name(), 0, 1), A) instanceof Answer.Edits);
    await(() -> parked() == 0);
    fleet.crash(former);

    long after = 0;
    while (after < EDITS) {
      Answer page = ask(new Request.History(board.name(), after, (int) (EDITS - after)), A);
      assertThat(page).isInstanceOf(Answer.Edits.class);
      List<Event.Edit> events = ((Answer.Edits) page).events();
      assertThat(events)
          .isNotEmpty()
          .map(Event.Edit::seq)
          .isEqualTo(LongStream.rangeClosed(after + 1, after + events.size()).boxed().toList());
      after += events.size();
    }
    assertThat(ask(new PastRequest.AtSeq(board.name(), EDITS / 2), A))
        .isInstanceOf(Answer.Past.class);
  }
}
