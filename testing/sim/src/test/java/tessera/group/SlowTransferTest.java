package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.group.api.GroupSettings;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedServer;

/** Tests transfers that take long: they must end, and must cost their donors little memory. */
class SlowTransferTest extends GroupScenario {
  private static final long BUDGET = GroupSettings.small().unstableBytes();
  private static final int NOTE_BYTES = 2_000;

  private List<SimulatedBoard> boards = List.of();
  private long mostBytes;

  @Test
  void aMemberThatReturnsToManyBoardsCostsItsDonorsNoMoreThanTheirBudget() {
    leaveFBehindIn(40);

    network.heal();
    network.narrow(F, 20_000);

    runUntilAll(each -> each.on(F).seq() == each.seq(), ofSeconds(60));
    assertThat(mostBytes).isLessThanOrEqualTo(BUDGET);
  }

  @Test
  void manyFlushesCostTheirDonorNoMoreThanItsBudgetAndAllEnd() {
    leaveFBehindIn(40);

    fleet.crash(D);
    network.heal();
    network.narrow(F, 20_000);

    runUntilAll(each -> each.hasView(E, F), ofSeconds(60));
    assertThat(mostBytes).isLessThanOrEqualTo(BUDGET);
  }

  @Test
  void aReceiverWhoseDiskIsSlowerThanItsLinkLogsNoMoreAtOnceThanItsBudget() {
    leaveFBehindIn(40);
    fleet.crash(D);
    network.heal();
    runUntilNext(F, TAIL_ENTRIES_FETCHED);

    fleet.server(F).stallDisk(true);
    fleet.runFor(ofMillis(300));
    long unsynced = fleet.server(F).metric("log_backlog_bytes");
    fleet.server(F).stallDisk(false);

    assertThat(unsynced).isLessThan(3 * BUDGET);
    runUntilAll(each -> each.hasView(E, F), ofSeconds(60));
  }

  @Test
  void aSnapshotThatIsLargerThanTheBudgetMakesNoOtherBoardRefuseEdits() {
    begin(THREE.withSmallSettings());
    SimulatedBoard bystander = fleet.createBoard("bystander", D, E, F);
    // Every budget tolerates one message of the largest size, so the state must exceed that.
    for (int i = 0; i < 300; i++) {
      confirmVia(D, book("c" + i, "B1", 10L * i, 10L * i + 5), annotate("c" + i, 4_000));
    }
    // A donor whose state is unconfirmed would send its last checkpoint, which may be smaller.
    fleet.runUntil(() -> board.hasSequencer(D));
    fleet.runFor(AGES);
    confirmVia(D);
    fleet.runFor(AGES);
    fleet.wipe(F);
    network.cut(D, F);
    network.narrow(F, 20_000);
    fleet.restart(F);
    fleet.runUntil(() -> heldByDonors() > 1 << 20);

    assertThat(bystander.on(D).replica().group().hasRoom()).isTrue();
    assertThat(bystander.on(E).replica().group().hasRoom()).isTrue();
  }

  @Test
  void anEntryThatTakesLongerThanAnyTimeoutArrives() {
    begin(THREE);
    confirmVia(D, book("c", "B1", 0, 5));
    fleet.crash(F);
    confirmVia(
        D, IntStream.range(0, 60).mapToObj(i -> annotate("c", 4_000)).toArray(String[]::new));
    fleet.runFor(AGES);

    network.narrow(F, 20_000);
    fleet.restart(F);

    boards = List.of(board);
    runUntilAll(each -> each.on(F).seq() == each.seq(), Duration.ofMinutes(2));
  }

  @Test
  void aSnapshotArrivesThoughItsDonorsAreSuspectedMoreOftenThanItTakes() {
    begin(THREE.withSmallSettings());
    for (int i = 0; i < 50; i++) {
      confirmVia(D, book("c" + i, "B1", 10L * i, 10L * i + 5), annotate("c" + i, 4_000));
    }
    fleet.runFor(AGES);
    fleet.wipe(F);
    fleet.restart(F);

    // The snapshot takes over 10 s. A donor may instead send its last checkpoint and then a tail.
    BooleanSupplier isFilled =
        () -> count(F, SNAPSHOTS_INSTALLED) > 0 && board.on(F).seq() == board.seq();
    for (int i = 0; i < 20 && !isFilled.getAsBoolean(); i++) {
      network.narrow(F, 20_000);
      fleet.runFor(ofSeconds(5));
      network.partition(List.of(F));
      fleet.runFor(ofSeconds(2));
      network.heal();
    }

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(board.on(F).seq()).isEqualTo(board.seq());
    recover();
  }

  @Test
  void aFlushGetsItsSnapshotThoughItsOnlyDonorIsCutOffMoreOftenThanItTakes() {
    begin(THREE.withSmallSettings());
    network.partition(List.of(F));
    for (int i = 0; i < 50; i++) {
      confirmVia(D, book("c" + i, "B1", 10L * i, 10L * i + 5), annotate("c" + i, 4_000));
    }
    fleet.runFor(AGES);
    fleet.crash(D);

    // The snapshot takes over 10 s.
    for (int i = 0; i < 20 && board.on(F).seq() < board.seq(); i++) {
      network.heal();
      network.narrow(F, 20_000);
      fleet.runFor(ofSeconds(5));
      network.partition(List.of(F));
      fleet.runFor(ofSeconds(2));
    }

    assertThat(board.on(F).seq()).isEqualTo(board.seq());
  }

  @Test
  void aFlushGetsAnEntryThatTakesLongerThanItsLinkEverWorks() {
    begin(THREE);
    confirmVia(D, book("c", "B1", 0, 5));
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    confirmVia(D, notes(60));
    fleet.runFor(AGES);
    fleet.crash(D);

    breakLinkToFUntil(() -> board.on(F).seq() == board.seq());
  }

  @Test
  void aFlushDoesNotFetchAgainTheEntriesThatAreNotSafeYet() {
    begin(THREE);
    confirmVia(D, book("c", "B1", 0, 5));
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    fleet.server(D).stallDisk(true);
    for (int edit = 0; edit < 12; edit++) {
      fleet.planner("omar").via(D).withAttempts(1).submit(board, notes(5));
    }
    fleet.runFor(ofMillis(100));
    fleet.crash(D);

    breakLinkToFUntil(() -> board.on(F).seq() == 13);
  }

  @Test
  void aSnapshotOfABoardThatKeepsChangingArrivesThoughItsReceiverKeepsVanishing() {
    begin(THREE.withSmallSettings());
    network.partition(List.of(F));
    for (int i = 0; i < 50; i++) {
      confirmVia(D, book("c" + i, "B1", 10L * i, 10L * i + 5), annotate("c" + i, 4_000));
    }

    for (int i = 0; i < 12 && count(F, SNAPSHOTS_INSTALLED) == 0; i++) {
      network.partition(List.of(F));
      confirmVia(D);
      fleet.runFor(ofSeconds(20));
      network.heal();
      network.narrow(F, 20_000);
      fleet.runFor(ofSeconds(5));
    }

    assertThat(count(F, SNAPSHOTS_INSTALLED)).isPositive();
    recover();
  }

  private static String[] notes(int count) {
    return IntStream.range(0, count).mapToObj(i -> annotate("c", 4_000)).toArray(String[]::new);
  }

  /** The link carries at most 100 KB between two breaks. */
  private void breakLinkToFUntil(BooleanSupplier isDone) {
    for (int i = 0; i < 20 && !isDone.getAsBoolean(); i++) {
      network.heal();
      network.narrow(F, 20_000);
      fleet.runFor(ofSeconds(5));
      network.partition(List.of(F));
      fleet.runFor(ofSeconds(2));
    }
    assertThat(isDone.getAsBoolean()).isTrue();
  }

  private void leaveFBehindIn(int count) {
    begin(THREE.withSmallSettings());
    boards = IntStream.range(0, count).mapToObj(i -> fleet.createBoard("b" + i, D, E, F)).toList();
    fleet.runFor(ofSeconds(2));
    network.partition(List.of(F));
    fleet.runFor(ofSeconds(2));
    for (SimulatedBoard each : boards) {
      var planner = fleet.planner("ines").via(D);
      var edit = planner.submit(each, book("c", "B1", 0, 5), annotate("c", NOTE_BYTES));
      fleet.runUntil(edit::isConfirmed);
    }
    fleet.runFor(ofSeconds(1));
  }

  private void runUntilAll(Predicate<SimulatedBoard> isDone, Duration limit) {
    for (long millis = 0;
        millis < limit.toMillis() && !boards.stream().allMatch(isDone);
        millis += 10) {
      fleet.runFor(ofMillis(10));
      mostBytes = Math.max(mostBytes, heldByDonors());
      boards.forEach(SimulatedBoard::deliverDeferred);
    }
    assertThat(boards.stream().filter(isDone).count()).as("boards done").isEqualTo(boards.size());
  }

  private long heldByDonors() {
    return donors().stream()
        .mapToLong(server -> server.metric("group_unstable_bytes"))
        .max()
        .orElseThrow();
  }

  private List<SimulatedServer> donors() {
    return Stream.of(D, E).map(fleet::server).filter(SimulatedServer::isUp).toList();
  }
}
