package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.SimulatedServer;

/** Tests a server whose disk is filled by the entries that it fetches, of boards that are tiny. */
final class CatchUpOnAFullDiskTest extends GroupScenario {
  private static final int EDITS = 96;
  private static final int NOTES_PER_EDIT = 20;
  private static final int NOTE_BYTES = 4_000;

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "6, false", "6, true"})
  void aLogThatNobodyCanConfirmGivesWayToASnapshot(int boardCount, boolean restarts) {
    begin(THREE);
    var boards = new ArrayList<>(List.of(board));
    while (boards.size() < boardCount) {
      boards.add(fleet.createBoard("quay-" + boards.size(), D, E, F));
    }
    SimulatedServer server = fleet.server(F);
    long missedBytes = (long) EDITS * NOTES_PER_EDIT * NOTE_BYTES;
    server.disk().setCapacity(server.disk().usedBytes() + missedBytes / 2);
    fleet.crash(F);
    for (int i = 0; i < EDITS; i++) {
      rewrite(boards.get(i % boardCount));
    }

    fleet.restart(F);
    fleet.runUntil(() -> server.metric("log_disk_full") == 1);
    if (restarts) {
      fleet.crash(F);
      fleet.restart(F);
    }
    fleet.runFor(ofSeconds(40));

    assertThat(server.metric("log_disk_full")).isZero();
    assertThat(boards).allMatch(each -> each.on(F).status() == Group.Status.MEMBER);
    fleet.crash(E);
    boards.forEach(this::rewrite);
    recover();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aFlushThatNobodyWaitsForLeavesTheReserve(int boardCount) {
    List<SimulatedBoard> boards = beginWithSmallDisk(boardCount);
    fleet.crash(F);
    rewriteAll(boards);

    fleet.crash(D, E);
    fleet.restart(D, E, F);

    assertGetsRoom(boards);
  }

  @Test
  void aFlushThatItsGroupWaitsForLeavesEnoughToFreeASegment() {
    // Whether a snapshot still fits depends on how far each flush has come.
    for (int calls = 10; calls <= 32; calls++) {
      SimulatedDisk disk = fillTheDiskInAFlushOfBoardsWith(calls);

      fleet.crash(E);
      fleet.runFor(ofSeconds(10));
      fleet.restart(E);
      fleet.runFor(ofSeconds(60));

      assertThat(disk.segments()).doesNotContain(0L);
    }
  }

  @Test
  void aBurstAfterAPauseDoesNotOutrunTheDisk() {
    List<SimulatedBoard> boards = beginWithSmallDisk(1);
    fleet.pause(F);
    rewriteAll(boards);

    fleet.resume(F);

    assertGetsRoom(boards);
  }

  /** A large message comes from its sender, so F learns only the positions of E's messages. */
  @Test
  void aGapThatNobodyWaitsForIsNotFetchedIntoTheReserve() {
    begin(THREE);
    SimulatedServer server = fleet.server(F);
    network.hold(D, F);
    network.cut(E, F);
    for (int i = 0; i < 12; i++) {
      rewriteVia(E, board);
    }
    server.disk().setCapacity(0);

    network.repairOneWay(D, F);
    fleet.runUntil(() -> server.metric("log_disk_full") == 1);
    long fetched = count(F, TAIL_ENTRIES_FETCHED);
    fleet.runFor(ofMillis(500));

    assertThat(count(F, TAIL_ENTRIES_FETCHED)).isPositive().isEqualTo(fetched);
    server.disk().setCapacity(Long.MAX_VALUE);
    recover();
  }

  private List<SimulatedBoard> beginWithSmallDisk(int boardCount) {
    begin(THREE);
    var boards = new ArrayList<>(List.of(board));
    while (boards.size() < boardCount) {
      boards.add(fleet.createBoard("quay-" + boards.size(), D, E, F));
    }
    SimulatedDisk disk = fleet.server(F).disk();
    disk.setCapacity(disk.usedBytes() + (long) EDITS * NOTES_PER_EDIT * NOTE_BYTES / 2);
    return boards;
  }

  private SimulatedDisk fillTheDiskInAFlushOfBoardsWith(int calls) {
    List<SimulatedBoard> boards = beginWithSmallDisk(6);
    for (SimulatedBoard each : boards) {
      for (int i = 1; i <= calls; i++) {
        String[] ops = {book("c" + i, "B1", 10L * i, 10L * i + 5), annotate("c" + i, NOTE_BYTES)};
        fleet.runUntil(fleet.planner("ines").via(D).submit(each, ops)::isConfirmed);
      }
    }
    fleet.crash(F);
    rewriteAll(boards);
    fleet.crash(D, E);
    fleet.restart(D, E, F);
    fleet.runUntil(() -> fleet.server(F).metric("log_disk_full") == 1);
    return fleet.server(F).disk();
  }

  private void rewriteAll(List<SimulatedBoard> boards) {
    for (int i = 0; i < EDITS; i++) {
      rewrite(boards.get(i % boards.size()));
    }
  }

  private void assertGetsRoom(List<SimulatedBoard> boards) {
    SimulatedServer server = fleet.server(F);
    fleet.runUntil(() -> server.metric("log_disk_full") == 1);
    fleet.runFor(ofSeconds(40));

    assertThat(server.metric("log_disk_full")).isZero();
    assertThat(boards).allMatch(each -> each.on(F).status() == Group.Status.MEMBER);
    fleet.crash(E);
    boards.forEach(this::rewrite);
    recover();
  }

  private void rewrite(SimulatedBoard target) {
    rewriteVia(D, target);
  }

  private void rewriteVia(ServerId server, SimulatedBoard target) {
    var ops = new ArrayList<>(List.of(book("aurora", "B1", 0, 10)));
    ops.addAll(Collections.nCopies(NOTES_PER_EDIT, annotate("aurora", NOTE_BYTES)));
    ops.add(cancel("aurora"));
    fleet.runUntil(
        fleet.planner("ines").via(server).submit(target, ops.toArray(String[]::new))::isConfirmed);
  }
}
