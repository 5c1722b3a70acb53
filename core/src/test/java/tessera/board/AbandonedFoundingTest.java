package tessera.board;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static tessera.board.ScriptedReplica.A;
import static tessera.board.ScriptedReplica.B;
import static tessera.board.ScriptedReplica.C;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Event;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.control.fleet.BoardBootstrap;
import tessera.directory.BoardSettings;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.ServerEntry;
import tessera.group.api.Roster;
import tessera.runtime.Clock;

/** Tests a server that follows a founding when its mirror goes over to another directory. */
@SuppressWarnings("NullAway") // The parts that would found or abandon a group are absent.
class AbandonedFoundingTest {
  private final Clock clock = new Clock();
  private final DirectoryMirror mirror = new DirectoryMirror(9);

  /**
   * The other directory has given the group's number to another board, so the mirror does not
   * report the first as gone.
   */
  @Test
  void aFoundingThatTheMirrorNoLongerListsIsDropped() {
    Directory first = directoryThatFounds("north");
    Directory second = directoryThatFounds("south");
    apply(second, new DirectoryChange.MarkFounded("south", first.board("north").group()));
    assertThat(second.board("south").founding()).isNull();
    BoardTable boards = new ScriptedReplica().boards;
    var self = new Member(A, 1);
    var unused =
        new BoardBootstrap(self, mirror, null, null, boards, null, null, clock, new Metrics());

    show(first, 10);
    show(second, 11);

    clock.advance(SECONDS.toNanos(1), 1_000);
    assertThatNoException().isThrownBy(clock::runDueTimers);
    assertThat(clock.nextDueNanos()).as("the next sweep").isEqualTo(Clock.NEVER);
  }

  private static Directory directoryThatFounds(String board) {
    var directory = (Directory) new DirectoryApp().create(new byte[0]);
    List<ServerId> servers = List.of(A, B, C);
    apply(directory, new DirectoryChange.FoundCluster(7, new Roster(servers)));
    for (ServerId id : servers) {
      var entry = new ServerEntry(new Member(id, 1), new Address(id.name(), 1), "");
      apply(directory, new DirectoryChange.Register(entry, 0));
    }
    var settings = new BoardSettings("app", 3, "", List.of(), "");
    apply(directory, new DirectoryChange.CreateBoard(board, settings, "{}", List.of()));
    return directory;
  }

  private static void apply(Directory directory, DirectoryChange change) {
    assertThat(directory.apply(change.toJson(), 1)).isEmpty();
  }

  private void show(Directory directory, long seq) {
    mirror.onEvent(
        new Event.Snapshot(
            DirectoryApp.NAME, seq, directory.hash(), 0, directory.toJson(), List.of()));
  }
}
