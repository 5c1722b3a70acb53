package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Roster;

class ShortTargetTest {
  @Test
  void aRosterOfThreeDoesNotShrinkToATargetThatWasChosenWhileTooFewServersWereUp() {
    var fleet = new ModelFleet(1);
    fleet.growTo(9, unused -> "");
    fleet.makeBoards(1, 0);
    List<ServerId> three = List.of(ModelFleet.name(0), ModelFleet.name(1), ModelFleet.name(2));
    BoardEntry board =
        fleet.directory.boards().stream()
            .filter(each -> !each.isDirectory())
            .findFirst()
            .orElseThrow()
            .resized(3, false)
            .at(new Roster(three))
            .boundFor(List.of(three.get(0), three.get(2)));

    assertThat(fleet.directory.nextRoster(board)).isNull();
    assertThat(fleet.directory.wantsReview(board, new RebalanceScope(List.of(), false))).isTrue();
  }
}
