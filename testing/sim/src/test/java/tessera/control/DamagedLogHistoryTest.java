package tessera.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.log.Log.Namespace;
import tessera.sim.check.Violation;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.OfflineLog;
import tessera.sim.world.SimulatedDisk;

/** No member has a sound log, but the files of the history are sound. */
final class DamagedLogHistoryTest extends TwoSidesScenario {
  private static final int EDITS = 40;

  /** Without a rest, the latest edits are in the log alone. */
  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void aLostEndTakesNoEarlierEditFromTheHistory(int restSeconds) {
    SimulatedBoard north = beginWithAHistory();
    fleet.runFor(Duration.ofSeconds(restSeconds));
    edit(fleet.createBoard("busy", D, E, F));
    fleet.crash(D, E);
    fleet.server(F).spoilFront("an empty", SimulatedDisk::wipe);
    assertThat(isDamagedOnF(Namespace.GROUP, north)).isTrue();

    goOnWithout(List.of(D, E));

    assertHistoryHas(EDITS + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesALostStretch(boolean isAfterAnAcceptedLoss) {
    SimulatedBoard north = beginWithAHistory();
    if (isAfterAnAcceptedLoss) {
      fleet.crash(D, E);
      goOnWithout(List.of(D, E));
      fleet.restart(D, E);
      edit(north);
    }
    fleet.runFor(Duration.ofMinutes(2));
    List<ServerId> members = north.roster();
    SimulatedBoard other = fleet.createBoard("other", members.toArray(ServerId[]::new));
    for (int i = 0; i < EDITS; i++) {
      confirm(other, F);
      fleet.runFor(Duration.ofMillis(150));
    }
    members.forEach(fleet::crash);
    members.forEach(it -> fleet.server(it).disk().blankContent(0.9, 0.95));
    assertThat(isDamagedOnF(Namespace.HISTORY, north)).isTrue();

    members.forEach(fleet::restart);
    goOnWithout(members);

    assertHistoryHas(isAfterAnAcceptedLoss ? 2 * EDITS + 2 : EDITS + 1);
  }

  @Test
  @ExpectedToFail(value = "only its key says whose a pack is", withExceptions = Violation.class)
  void norDoesTheLossOfTheKey() {
    SimulatedBoard north = beginWithAHistory();
    fleet.runFor(Duration.ofMinutes(2));

    requireAHistoryWithoutRecordsThatNameItsKey(north, true);
  }

  @Test
  @ExpectedToFail(value = "those edits have no other copy", withExceptions = Violation.class)
  void norDoesDamageToEditsThatAreInNoPackYet() {
    requireAHistoryWithoutRecordsThatNameItsKey(beginWithAHistory(), false);
  }

  /** The key begins a history's state, and comes before each of its edits that awaits a pack. */
  private void requireAHistoryWithoutRecordsThatNameItsKey(SimulatedBoard north, boolean isState) {
    fleet.runFor(Duration.ofMillis(300));
    fleet.crash(D, E);
    int number = north.group().orElseThrow().number();
    byte[] state = OfflineLog.of(fleet.server(F)).ledger(Namespace.HISTORY, number).state();
    String key = new String(requireNonNull(state), 0, Long.BYTES, ISO_8859_1);
    String start = new String(state, 0, Long.BYTES + 2, ISO_8859_1);
    SimulatedDisk disk = fleet.server(F).disk();
    int flipped = 0;
    for (long segment : disk.segments()) {
      String text = new String(disk.readNow(segment, 0, disk.sizeOf(segment)), ISO_8859_1);
      for (int at = text.indexOf(key); at >= 0; at = text.indexOf(key, at + 1)) {
        if (text.startsWith(start, at) == isState) {
          disk.flipBit(segment, at);
          flipped++;
        }
      }
    }
    assertThat(flipped).isPositive();

    goOnWithout(List.of(D, E));

    Answer page = ask(new Request.History("north", 0, 1), F);
    Violation.require(page instanceof Answer.Edits, "the history is whole", "%s", page);
    assertHistoryHas(EDITS + 1);
  }

  private SimulatedBoard beginWithAHistory() {
    FleetLayout layout = FleetLayout.of(6).withSmallSettings().withOrdinaryLog();
    fleet = SimulatedFleet.unchecked(SimulatedFleet.worldWithFrontLogs(2), layout);
    fleet.expectRivalOrders();
    fleet.foundCluster();
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    edit(north);
    return north;
  }

  private void edit(SimulatedBoard board) {
    String[] large = {Ops.book("c", "B1", 0, 5), Ops.annotate("c", 700), Ops.cancel("c")};
    for (int i = 0; i < EDITS; i++) {
      fleet.runUntil(fleet.planner("ines").settling().via(F).submit(board, large)::isConfirmed);
    }
  }

  private boolean isDamagedOnF(Namespace namespace, SimulatedBoard board) {
    int number = board.group().orElseThrow().number();
    return OfflineLog.of(fleet.server(F)).ledger(namespace, number).wasDamaged();
  }

  private void goOnWithout(List<ServerId> lost) {
    fleet.restart(F);
    fleet.runFor(AGES);
    order(new Command.AcceptLoss(lost, Command.ALL_BOARDS, true), A);
    String berth = "later" + fleet.world().nanos();
    await(() -> add(berth, F) instanceof Answer.Confirmed);
    fleet.runFor(AGES);
  }

  private void assertHistoryHas(int count) {
    long after = 0;
    for (int found = 0; found < count; found++) {
      Answer page = ask(new Request.History("north", after, 1), F);
      assertThat(page).as("the page after %d", after).isInstanceOf(Answer.Edits.class);
      after = ((Answer.Edits) page).events().get(0).seq();
    }
  }
}
