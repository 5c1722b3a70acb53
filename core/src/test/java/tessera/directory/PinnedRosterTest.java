package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.directory.ModelFleet.name;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.testing.BrokenPromise;

/** Tests that a pinned server keeps its place until it is drained or removed. */
class PinnedRosterTest {
  private final ModelFleet fleet = new ModelFleet(1);

  @Test
  void aPinnedServerThatFailsDuringAMoveKeepsItsPlace() {
    fleet.growTo(7);
    fleet.apply(new DirectoryChange.RecordFormat(Formats.SWAPS));
    List<ServerId> pins = List.of(name(3), name(4), name(5));
    String board = fleet.make(new BoardSettings("app", 3, "", pins, "")).name();
    fleet.assign(name(5), FleetPosition.Duty.DRAINED);
    fleet.settle();
    fleet.assign(name(5), FleetPosition.Duty.ACTIVE);
    ServerId guest =
        rosterOf(board).stream().filter(it -> !pins.contains(it)).findAny().orElseThrow();
    fleet.kill(guest);
    fleet.review(new RebalanceScope(List.of(guest), false));
    fleet.install(fleet.board(board));
    assertThat(rosterOf(board)).containsExactlyInAnyOrderElementsOf(pins);

    revive(guest);
    fleet.kill(name(4));
    fleet.settle();
    revive(name(4));
    fleet.settle();

    List<ServerId> roster = rosterOf(board);
    BrokenPromise.require(roster.contains(name(4)), "a pinned server stays", roster);
  }

  private List<ServerId> rosterOf(String board) {
    return fleet.board(board).roster().servers();
  }

  private void revive(ServerId server) {
    fleet.apply(new DirectoryChange.Testify(new Member(server, 1), false));
  }
}
