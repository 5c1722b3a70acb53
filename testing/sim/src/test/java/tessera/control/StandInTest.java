package tessera.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.directory.BoardEntry;
import tessera.group.api.Group;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/** Tests how boards without a member to spare take stand-ins, and give them up again. */
class StandInTest extends FleetScenario {
  private static final ServerId[] ZONE = {C, F, I};
  private static final Duration HALF_A_MINUTE = Duration.ofSeconds(30);
  private static final int EDITS = 200;

  private List<SimulatedBoard> boards = List.of();
  private List<Set<ServerId>> homes = List.of();

  @Test
  void aPowerCutHalfAMinuteAfterTheLossOfAZoneStopsNoBoard() {
    beginWith(1, layout(9), 3, 3, 3, 5, 5, 5, 7);
    fleet.crash(ZONE);
    fleet.runFor(HALF_A_MINUTE);

    fleet.crash(B);
    long cutNanos = fleet.world().nanos();
    List<Submission> sent =
        boards.stream().map(board -> fleet.planner("on " + board).via(A).submit(board)).toList();
    fleet.runUntil(() -> sent.stream().allMatch(Submission::isConfirmed));
    assertThat(Duration.ofNanos(fleet.world().nanos() - cutNanos))
        .isLessThan(Duration.ofSeconds(1));

    fleet.restart(B);
    fleet.runUntil(fleet.server(B)::isReady);
    assertThat(status(A).troubles()).isEmpty();
    assertThat(status(A).directory()).doesNotContain(C);
    assertThat(status(A).repairPaused()).isTrue();
  }

  @Test
  void theLossOfAZoneStopsNoBoardThatIsGivingUpAStandInThere() {
    beginWith(4, layout(9).withSmallSettings(), 3);
    SimulatedBoard board = boards.get(0);
    ServerId restarted = Stream.of(ZONE).filter(homes.get(0)::contains).findAny().orElseThrow();
    fleet.crash(restarted);
    edit(board, EDITS);
    fleet.runFor(HALF_A_MINUTE);
    assertThat(entry().standIns()).extracting(ServerId::host).isNotEmpty().isSubsetOf(ZONE);
    fleet.restart(restarted);
    fleet.runUntil(
        () -> board.isOn(restarted) && board.on(restarted).status() == Group.Status.MEMBER);

    fleet.crash(ZONE);
    Submission edit = fleet.planner("ines").via(A).submit(board);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(edit.isConfirmed()).isTrue();
    fleet.restart(ZONE);
    awaitHomes();
  }

  @Test
  void aBoardWithAMemberToSpareIsLeftAlone() {
    beginWith(2, layout(7), 5);
    fleet.crash(memberOtherThan(A));
    fleet.runFor(HALF_A_MINUTE.multipliedBy(2));

    assertThat(boards.get(0).epoch()).isZero();
  }

  @Test
  void aZoneTakesItsPlacesBackWithoutACommand() {
    beginWith(3, layout(9).withLanes(2, 1).with(FleetSettings.DEFAULT.withKeepers(1)), 3, 3, 5, 5);
    fleet.crash(ZONE);
    fleet.runFor(Duration.ofMinutes(6));
    assertThat(status(A).absentees()).isNotEmpty().isSubsetOf(ZONE);

    fleet.restart(ZONE);
    await(() -> Stream.of(ZONE).allMatch(server -> fleet.server(server).isReady()));

    assertThat(rosters()).zipSatisfy(homes, (now, home) -> assertThat(now).containsAll(home));
    awaitHomes();
  }

  @Test
  void aShortAbsenceCopiesOnlyTheEditsThatWereMissed() {
    beginWith(4, layout(6).withSmallSettings(), 3);
    SimulatedBoard board = boards.get(0);
    ServerId absentee = memberOtherThan(A);
    edit(board, EDITS);
    fleet.runFor(Duration.ofSeconds(5));
    fleet.crash(absentee);
    fleet.runFor(HALF_A_MINUTE);
    ServerId standIn = entry().standIns().get(0).host();
    assertThat(status(A).copying()).isEmpty();
    assertThat(archivedOn(standIn)).isGreaterThanOrEqualTo(EDITS);
    assertHistoryVia(standIn);
    assertThat(ask(new PastRequest.Reach(board.name()), standIn))
        .hasFieldOrPropertyWithValue("oldestStateSeq", 0L);

    // The history also outlives a restart between the erasure of its replica and the return.
    fleet.restart(absentee);
    fleet.runUntil(() -> fleet.server(absentee).metric("parked_histories") == 1);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.restart(absentee);
    awaitHomes();

    assertThat(archivedOn(absentee)).isLessThan(EDITS / 2);
    fleet.crash(board.roster().stream().filter(it -> !it.equals(absentee)).findAny().orElseThrow());
    assertHistoryVia(absentee);
  }

  @Test
  void aStandInCopiesIntoItsLastRoomOnlyOnceNoMajorityHasTheHistory() {
    beginWith(5, layout(4).withSmallSettings(), 3);
    SimulatedBoard board = boards.get(0);
    ServerId absentee = memberOtherThan(A);
    ServerId standIn =
        fleet.serverIds().stream().filter(it -> !board.isOn(it)).findAny().orElseThrow();
    ServerId regular = memberOtherThan(A, absentee);
    SimulatedBoard filler = fleet.createBoard("filler", standIn, absentee, regular);
    for (int i = 0; i < EDITS; i++) {
      String[] ops = {
        Ops.book("c", "B1", 0, 5), Ops.annotateWithNoise("c", 3_500, i), Ops.cancel("c")
      };
      fleet.runUntil(fleet.planner("bulk").submit(filler, ops)::isConfirmed);
    }
    edit(board, EDITS);
    fleet.runFor(HALF_A_MINUTE);
    long bytes = fleet.server(standIn).metric("archive_bytes");
    fleet.server(standIn).folder().disks().forEach(disk -> disk.archive().allow(bytes / 4 * 5));
    long archived = archivedOn(standIn);
    fleet.crash(absentee);
    fleet.runFor(Duration.ofMinutes(1));
    assertThat(status(A).copying()).singleElement().matches(it -> !it.needsWait());
    assertThat(archivedOn(standIn)).isLessThan(archived + EDITS / 2);

    fleet.crash(regular);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(archivedOn(standIn)).isGreaterThanOrEqualTo(archived + EDITS);
  }

  @Test
  void anAbsenteeWithTheLastHistoryMayNotBeStopped() {
    ServerId absentee = leaveTheLastHistoryWithAnAbsentee();

    assertThat(ask(new Command.CheckStop(List.of(absentee)), A))
        .hasFieldOrPropertyWithValue("okToStop", false);
  }

  @Test
  void anAbsenteeMayBeStoppedWhileTheMembersHaveTheHistory() {
    ServerId absentee = takeAStandIn();

    assertThat(ask(new Command.CheckStop(List.of(absentee)), A))
        .hasFieldOrPropertyWithValue("okToStop", true);
  }

  @Test
  void aResizeKeepsAnAbsenteeWhoseHistoryIsTheLastUnnoticed() {
    ServerId absentee = takeAStandIn();
    loseHistoryFiles();

    order(new Command.Resize("b0", 4), A);
    await(() -> entry().roster().size() == 4);
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(ask(new Command.Resize("b0", 3), A)).isInstanceOf(Answer.Refused.class);
    assertThat(status(A).lostHistory()).isEmpty();
    fleet.restart(absentee);
    await(() -> entry().regulars() == null);
    assertHistoryVia(A);
  }

  @Test
  void aReturningServerSuppliesTheHistoryThatAllOthersHaveLost() {
    ServerId absentee = leaveTheLastHistoryWithAnAbsentee();
    fleet.restart(absentee);
    awaitHomes();

    assertThat(fleet.counts().getOrDefault("history_edits_lost_total", 0L)).isZero();
    assertHistoryVia(A);
  }

  @Test
  void theDrainOfAnAbsenteeWithTheLastHistoryWaits() {
    ServerId absentee = leaveTheLastHistoryWithAnAbsentee();
    order(new Command.Drain(absentee), A);
    fleet.runFor(HALF_A_MINUTE.plusMinutes(2));
    assertThat(status(A).changes()).anyMatch(change -> change.kind().equals("drain"));

    order(new Command.Undrain(absentee), A);
    fleet.restart(absentee);
    awaitHomes();

    assertThat(fleet.counts().getOrDefault("history_edits_lost_total", 0L)).isZero();
    assertHistoryVia(A);
  }

  @Test
  void anAbsenteeWithTheLastHistoryGivesItBackWhileItIsDrained() {
    ServerId absentee = leaveTheLastHistoryWithAnAbsentee();
    order(new Command.Drain(absentee), A);
    fleet.runFor(HALF_A_MINUTE);
    fleet.restart(absentee);
    fleet.runFor(Duration.ofMinutes(2));

    Answer page = ask(new Request.History("b0", 0, 1), A);
    Violation.require(page instanceof Answer.Edits, "the history can be read", "%s", page);
    await(() -> status(A).changes().isEmpty());
    fleet.crash(absentee);
    assertThat(fleet.counts().getOrDefault("history_edits_lost_total", 0L)).isZero();
    assertHistoryVia(A);
  }

  @Test
  void anAbsenteeWithTheLastHistoryIsNeitherReplacedNorResizedAway() {
    ServerId absentee = leaveTheLastHistoryWithAnAbsentee();
    assertThat(ask(new Command.Resize("b0", 4), A)).isInstanceOf(Answer.Refused.class);
    fleet.runFor(Duration.ofMinutes(6));
    assertThat(entry().absentees()).extracting(ServerId::host).containsExactly(absentee);

    fleet.restart(absentee);
    awaitHomes();

    assertThat(fleet.counts().getOrDefault("history_edits_lost_total", 0L)).isZero();
    assertHistoryVia(A);
  }

  @Test
  void theLastHistoryIsGivenUpWithAnAbsenteeThatIsRemoved() {
    order(new Command.Remove(leaveTheLastHistoryWithAnAbsentee()), A);

    await(
        () -> status(A).changes().isEmpty() && !requireNonNull(status(A).lostHistory()).isEmpty());
    assertThat(entry().regulars()).isNull();
  }

  @Test
  void thatHistoryIsNotErasedIfTheRemovedServerReturns() {
    ServerId absentee = leaveTheLastHistoryWithAnAbsentee();
    order(new Command.Remove(absentee), A);
    await(() -> status(A).changes().isEmpty());

    fleet.restart(absentee);
    fleet.runFor(Duration.ofMinutes(20));

    Answer page = ask(new Request.History("b0", 0, 1), A);
    boolean isKept =
        status(A).keptCopies().stream().anyMatch(it -> Objects.equals(it.historyAfter(), 0L));
    Violation.require(page instanceof Answer.Edits || isKept, "no last copy is erased", "%s", page);
  }

  @Test
  void anAbsenteeGivesItsHistoryBackToAStandInThatWasTheSoleSurvivor() {
    beginWith(5, layout(9).withSeeds(5).withSmallSettings(), 3);
    SimulatedBoard board = boards.get(0);
    ServerId absentee = memberOtherThan(A);
    edit(board, EDITS);
    fleet.runFor(Duration.ofMinutes(2));
    fleet.crash(absentee);
    fleet.runFor(HALF_A_MINUTE);
    ServerId standIn = entry().standIns().get(0).host();
    List<ServerId> lost =
        homes.get(0).stream().filter(it -> !it.equals(absentee)).sorted().toList();
    lost.forEach(fleet::crash);
    fleet.runFor(Duration.ofSeconds(15));
    order(new Command.AcceptLoss(lost, "b0", true), standIn);
    fleet.runFor(HALF_A_MINUTE);

    fleet.restart(absentee);
    fleet.runFor(Duration.ofMinutes(2));

    // The absentee's log may not show that its last edit became safe.
    assertThat(status(standIn).lostHistory()).allMatch(gap -> gap.firstSeq() == EDITS);
    assertHistoryVia(standIn);
    assertThat(ask(new PastRequest.Reach(board.name()), standIn))
        .hasFieldOrPropertyWithValue("oldestStateSeq", 0L);
  }

  @Test
  void aStandInThatGetsTheTokenDropsTheDeadMemberAtOnce() {
    fleet =
        SimulatedFleet.ofRelease(4, layout(6).withSmallSettings()); // It adds before it removes.
    makeBoardsOf(3);
    SimulatedBoard board = boards.get(0);
    ServerId absentee = memberOtherThan(A);
    edit(board, EDITS);
    fleet.crash(absentee);
    fleet.runUntil(() -> board.roster().size() == 4);
    ServerId standIn = board.roster().get(3);

    // Servers that are about to stop pass their tokens on.
    homes.get(0).stream()
        .filter(it -> !it.equals(absentee))
        .sorted()
        .forEach(it -> fleet.server(it).terminate(HALF_A_MINUTE.toNanos(), () -> {}));
    fleet.runUntil(() -> board.hasSequencer(standIn));
    assertThat(board.roster()).contains(absentee);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(board.roster()).doesNotContain(absentee);
  }

  @Test
  void aStandInCopiesTheHistoryOnceItsAbsenteeIsGivenUp() {
    beginWith(6, layout(6).withSmallSettings(), 3);
    ServerId absentee = memberOtherThan(A);
    edit(boards.get(0), EDITS);
    fleet.crash(absentee);
    fleet.runFor(HALF_A_MINUTE);
    ServerId standIn = entry().standIns().get(0).host();

    fleet.runFor(Duration.ofMinutes(5));

    assertThat(entry().regulars()).isNull();
    assertThat(archivedOn(standIn)).isGreaterThanOrEqualTo(EDITS);
    fleet.restart(absentee);
    fleet.runUntil(fleet.server(absentee)::isReady);
    await(() -> fleet.server(absentee).metric("parked_histories") == 0);
  }

  @Test
  void aStandInCopiesTheHistoryOnceOnlyAMinorityHasIt() {
    beginWith(7, layout(9).withSeeds(5).withSmallSettings(), 3);
    SimulatedBoard board = boards.get(0);
    edit(board, EDITS);
    ServerId first = memberOtherThan(A);
    ServerId second = memberOtherThan(A, first);
    fleet.crash(first);
    fleet.runFor(HALF_A_MINUTE);

    fleet.crash(second);
    awaitRoster(board, 3, first, second);
    await(() -> entry().target().isEmpty());

    assertThat(entry().standIns()).hasSize(2).anyMatch(it -> archivedOn(it.host()) >= EDITS);
    fleet.restart(first, second);
    awaitHomes();
  }

  @Test
  void aZoneThatHasStandInsCanBeRemoved() {
    beginWith(8, layout(9), 3, 3, 5, 5, 5);
    fleet.crash(ZONE);
    fleet.runFor(HALF_A_MINUTE);

    Stream.of(ZONE).forEach(server -> order(new Command.Remove(server), A));

    await(() -> status(A).changes().isEmpty() && status(A).moving() == 0);
    assertThat(rosters()).allMatch(roster -> Collections.disjoint(roster, List.of(ZONE)));
    assertThat(fleet.server(A).directory().boards()).allMatch(board -> board.regulars() == null);
  }

  @Test
  void aMemberIsDrainedBesideAStandIn() {
    beginWith(9, layout(9).withSmallSettings(), 3);
    SimulatedBoard board = boards.get(0);
    edit(board, EDITS);
    ServerId absentee = memberOtherThan(A);
    ServerId leaver = memberOtherThan(A, absentee);
    fleet.crash(absentee);
    fleet.runFor(HALF_A_MINUTE);

    order(new Command.Drain(leaver), A);
    awaitRoster(board, 3, absentee, leaver);
    fleet.restart(absentee);

    await(() -> entry().regulars() == null);
    assertThat(entry().roster().laneOn(absentee)).as("%s", entry()).isNotNull();
    assertThat(entry().roster().size()).as("%s", entry()).isEqualTo(3);
    assertHistoryVia(absentee);
  }

  @Test
  void aRollingRebootChangesNoRoster() {
    beginWith(10, layout(6), 3, 3, 3);
    for (ServerId server : fleet.serverIds()) {
      fleet.server(server).terminate(Duration.ofSeconds(1).toNanos(), () -> {});
      fleet.runFor(Duration.ofSeconds(90));
      fleet.restart(server);
      fleet.runUntil(fleet.server(server)::isReady);
    }

    assertThat(boards).allMatch(board -> board.epoch() == 0);
    assertThat(fleet.directory().epoch()).isZero();
  }

  @Test
  void loadIsNotSpreadOntoAServerThatIsAboutToGetItsPlacesBack() {
    beginWith(15, layout(6), 3, 3, 3, 3, 3, 3);
    List<SimulatedBoard> others = boards.stream().filter(board -> !board.isOn(C)).toList();
    List<Long> epochs = others.stream().map(SimulatedBoard::epoch).toList();
    fleet.crash(C);
    fleet.runFor(HALF_A_MINUTE);

    fleet.restart(C);
    awaitHomes();

    assertThat(others).isNotEmpty().map(SimulatedBoard::epoch).isEqualTo(epochs);
  }

  @Test
  void aServerThatFlapsTakesItsPlaceBackEverLessOften() {
    beginWith(11, layout(6), 3);
    ServerId flapper = memberOtherThan(A);
    for (int flap = 0; flap < 15; flap++) {
      fleet.crash(flapper);
      fleet.runFor(Duration.ofSeconds(25));
      fleet.restart(flapper);
      fleet.runFor(Duration.ofSeconds(15));
    }

    // A stand-in and the return from it are four changes, so each flap could have cost as many.
    assertThat(boards.get(0).epoch()).isBetween(4L, 7 * 4L);
    awaitHomes();
  }

  @Test
  void serversWithFullDisksGetNoStandIns() {
    beginWith(12, layout(4).withSmallSettings(), 3);
    ServerId spare =
        fleet.serverIds().stream().filter(it -> !boards.get(0).isOn(it)).findAny().orElseThrow();
    SimulatedBoard filler =
        fleet.createBoard(
            "filler", spare, memberOtherThan(A), memberOtherThan(A, memberOtherThan(A)));
    fleet.server(spare).fillDisk(true);
    while (requireNonNull(fleet.server(A).directory().position(spare)).hasRoom()) {
      fleet.runUntil(fleet.planner("bulk").submit(filler, Ops.annotate("none", 3_000))::isFinal);
    }
    fleet.crash(memberOtherThan(A));
    fleet.runFor(HALF_A_MINUTE);

    assertThat(entry().target()).isEmpty();
    assertThat(boards.get(0).epoch()).isZero();
  }

  @Test
  void noStandInIsTakenWhileReplacementIsPaused() {
    beginWith(13, layout(6), 3);
    order(new Command.PauseReplacement(true), A);
    fleet.crash(memberOtherThan(A));
    fleet.runFor(HALF_A_MINUTE);

    assertThat(boards.get(0).epoch()).isZero();
  }

  @Test
  void noStandInIsTakenBeforeAnUpgradeIsFinalized() {
    fleet = SimulatedFleet.ofFormat12(14, layout(6));
    makeBoardsOf(3);
    fleet.crash(memberOtherThan(A));
    fleet.runFor(HALF_A_MINUTE);

    assertThat(boards.get(0).epoch()).isZero();
    assertThat(entry().regulars()).isNull();
  }

  private ServerId leaveTheLastHistoryWithAnAbsentee() {
    ServerId absentee = takeAStandIn();
    loseHistoryFiles();
    fleet.restart(boards.get(0).roster().toArray(ServerId[]::new));
    fleet.runFor(HALF_A_MINUTE);
    assertThat(status(A).copying()).isNotEmpty();
    return absentee;
  }

  private void loseHistoryFiles() {
    for (ServerId holder : boards.get(0).roster()) {
      for (var disk : fleet.server(holder).folder().disks()) {
        disk.archive().names().forEach(disk.archive()::remove);
      }
    }
  }

  /** Returns the absentee. */
  private ServerId takeAStandIn() {
    beginWith(5, layout(6).withSmallSettings(), 3);
    ServerId absentee = memberOtherThan(A);
    edit(boards.get(0), EDITS);
    fleet.runFor(Duration.ofMinutes(2));
    fleet.crash(absentee);
    fleet.runFor(HALF_A_MINUTE);
    return absentee;
  }

  private static FleetLayout layout(int servers) {
    return FleetLayout.of(servers).with(FleetSettings.DEFAULT);
  }

  private void beginWith(long seed, FleetLayout layout, int... sizes) {
    fleet = SimulatedFleet.withSeed(seed, layout);
    makeBoardsOf(sizes);
  }

  private void makeBoardsOf(int... sizes) {
    fleet.foundCluster();
    boards =
        IntStream.range(0, sizes.length)
            .mapToObj(i -> fleet.requestBoard("b" + i, sizes[i], List.of()))
            .toList();
    await(() -> boards.stream().allMatch(SimulatedBoard::isCreated));
    fleet.runFor(HALF_A_MINUTE);
    homes = rosters();
  }

  private List<Set<ServerId>> rosters() {
    return boards.stream().map(board -> Set.copyOf(board.roster())).toList();
  }

  private BoardEntry entry() {
    return requireNonNull(fleet.server(A).directory().board("b0"));
  }

  private ServerId memberOtherThan(ServerId... others) {
    return homes.get(0).stream()
        .filter(it -> !List.of(others).contains(it))
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  private void edit(SimulatedBoard board, int count) {
    IntStream.range(0, count).forEach(unused -> confirm(board, A));
  }

  private long archivedOn(ServerId server) {
    return fleet.server(server).metric("archive_edits_total");
  }

  private void awaitHomes() {
    await(() -> rosters().equals(homes));
    fleet.heal();
    fleet.settle();
    assertThat(fleet.directory().roster()).containsExactlyInAnyOrderElementsOf(fleet.seeds());
    assertThat(fleet.servers()).allMatch(server -> server.metric("parked_histories") == 0);
  }

  private void assertHistoryVia(ServerId server) {
    Submission page = fleet.planner("reader").via(server).history(boards.get(0), 0, EDITS / 2);
    fleet.runUntil(page::isFinal);
    assertThat(page.lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Edits.class, edits -> assertThat(edits.events().get(0).seq()).isEqualTo(1));
  }
}
