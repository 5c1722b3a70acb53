package tessera.control.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.BoardSettings;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/** Tests the choice of a copy beside one that an earlier release forced without the directory. */
class StalledBoardTest {
  private static final ServerId D = new ServerId("d");
  private static final ServerId E = new ServerId("e");
  private static final ServerId F = new ServerId("f");
  private static final BoardEntry NORTH =
      new BoardEntry(
          "north",
          BoardSettings.unknown("json", 3),
          new GroupId(1),
          new Roster(List.of(D, E, F)),
          3,
          List.of(),
          null,
          false);
  private static final Report.Replica LISTED = replica(D, "stalled", 0, List.of(D, E, F));
  private static final Report.Replica UNLISTED = replica(F, Report.Replica.FROZEN, 3, List.of(F));

  @Test
  void theListedRosterGoesOnAboveBothEras() {
    var stall = StalledBoard.of(NORTH, List.of(LISTED, UNLISTED));

    assertThat(stall.roster()).containsExactly(D, E, F);
    assertThat(stall.frozen()).containsExactly(F);
    assertThat(stall.bestCopy()).contains(LISTED);
    assertThat(stall.highestEra()).isEqualTo(3);
  }

  @Test
  void theUnlistedCopyIsUsedIfNoOtherIsLeft() {
    var stall = StalledBoard.of(NORTH, List.of(UNLISTED));

    assertThat(stall.bestCopy()).contains(UNLISTED);
    assertThat(stall.survivors(List.of(D, E), UNLISTED)).containsExactly(F);
  }

  private static Report.Replica replica(
      ServerId server, String status, int era, List<ServerId> roster) {
    List<ServerId> none = List.of();
    return new Report.Replica(
        server,
        "north",
        1,
        status,
        1,
        roster,
        null,
        7,
        "",
        (long) era << 20,
        roster,
        none,
        none,
        List.of(),
        era,
        null,
        null,
        null,
        null,
        null,
        null);
  }
}
