package tessera.directory;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Event;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.board.BoardTable;
import tessera.board.EmptyBoardTable;
import tessera.control.BoardBootstrap;
import tessera.runtime.Clock;

/** Tests a server that follows a founding when its mirror goes over to another directory. */
class AbandonedFoundingTest {
  private final Clock clock = new Clock();
  private final DirectoryMirror mirror = new DirectoryMirror(9);

  /**
   * The other directory has given the group's number to another board, so the mirror does not
   * report the first as gone. The parts that would found or abandon a group are absent.
   */
  @Test
  @SuppressWarnings("NullAway")
  void aFoundingThatTheMirrorNoLongerListsIsDropped() {
    ModelFleet first = fleetOfThree();
    var settings = new BoardSettings("app", 3, "", List.of(), "");
    first.apply(new DirectoryChange.CreateBoard("north", settings, "{}", List.of()));
    ModelFleet second = fleetOfThree();
    assertThat(second.make(settings).group()).isEqualTo(first.board("north").group());
    var self = new Member(ModelFleet.name(0), 1);
    BoardTable boards = EmptyBoardTable.create();
    var unused =
        new BoardBootstrap(self, mirror, null, null, boards, null, null, clock, new Metrics());

    show(first.directory, 10);
    show(second.directory, 11);

    clock.advance(SECONDS.toNanos(1), 1_000);
    assertThatNoException().isThrownBy(clock::runDueTimers);
    assertThat(clock.nextDueNanos()).as("the next sweep").isEqualTo(Clock.NEVER);
  }

  private static ModelFleet fleetOfThree() {
    var fleet = new ModelFleet(1);
    fleet.growTo(3);
    return fleet;
  }

  private void show(Directory directory, long seq) {
    mirror.onEvent(
        new Event.Snapshot(
            DirectoryApp.NAME, seq, directory.hash(), 0, directory.toJson(), List.of()));
  }
}
