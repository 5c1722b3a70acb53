package tessera.directory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.base.migration.Mandate;
import tessera.directory.DirectoryChange.Report;
import tessera.group.api.Roster;

/** In disk format 10, the directory plans a survivor's regrowth, and then the other side wins. */
class TargetOfAnotherChainTest {
  private final ModelFleet fleet = new ModelFleet(1);

  @Test
  void theWinnerKeepsAMemberThatTheLosersTargetLeftOut() {
    Report.Installed winner = planWithoutAMemberThatIsDown();

    fleet.apply(new Report(List.of(winner)));

    assertThat(leaversOf(winner)).isEmpty();
  }

  @Test
  void aLogOfAnEarlierFormatReplaysAsBefore() {
    Report.Installed winner = planWithoutAMemberThatIsDown();

    fleet.apply(new Report(List.of(winner), null));

    assertThat(leaversOf(winner)).isNotEmpty();
  }

  private List<ServerId> leaversOf(Report.Installed installed) {
    return requireNonNull(fleet.directory.boardOf(installed.group())).leavers();
  }

  private Report.Installed planWithoutAMemberThatIsDown() {
    fleet.growTo(6);
    BoardEntry board = fleet.make(new BoardSettings("app", 3, "", List.of(), ""));
    Roster working = board.roster();
    ServerId down = working.server(1);
    Roster forced = new Roster(3 << 20 | 1, List.of(working.server(2)), false, mandate(3, 1_000));
    fleet.kill(down);
    fleet.apply(new Report(List.of(new Report.Installed(board.group(), forced))));
    fleet.review(new RebalanceScope(List.of(), false));
    assertThat(fleet.board(board.name()).target()).isNotEmpty().doesNotContain(down);
    return new Report.Installed(
        board.group(), new Roster(4 << 20, working.servers(), false, mandate(0, 0)));
  }

  private static Mandate mandate(int era, long forcedMillis) {
    return new Mandate(era, forcedMillis, forcedMillis, List.of(), null, null, null);
  }
}
