package tessera.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

final class SeedNumbersTest {
  private final Directory directory = new Directory();
  private final SeedNumbers numbers = new SeedNumbers(directory);

  @Test
  void aDirectoryThatWasFoundedOnThreeSeedsSkipsNothing() {
    found("a", "b", "c");
    GroupId abandoned = directory.takeGroup();

    assertThat(directory.apply(new DirectoryChange.SkipGroups(7))).isPresent();

    assertThat(directory.nextGroup()).isEqualTo(abandoned.number() + 1);
    assertThat(numbers.areOutgrown()).isFalse();
    assertThat(numbers.isStray(abandoned)).isFalse();
  }

  @Test
  void aSoleSeedsNumbersStayBelowThoseOfTheGrownDirectory() {
    Roster alone = found("a");
    for (int restart = 0; restart < 1_000; restart++) {
      assertThat(directory.apply(new DirectoryChange.SkipGroups(-1))).isEmpty();
    }
    GroupId unlisted = directory.takeGroup();
    assertThat(numbers.isStray(unlisted)).as("the sole seed may be the stray one").isFalse();

    var grown =
        new DirectoryChange.Report.Installed(DirectoryApp.GROUP, alone.with(new ServerId("b")));
    assertThat(directory.apply(new DirectoryChange.Report(List.of(grown)))).isEmpty();
    assertThat(numbers.isStray(unlisted)).isTrue();
    assertThat(directory.apply(new DirectoryChange.SkipGroups(0))).isEmpty();

    assertThat(directory.apply(new DirectoryChange.SkipGroups(0))).isPresent();
    assertThat(numbers.isStray(unlisted)).isTrue();
    assertThat(numbers.isStray(directory.takeGroup())).isFalse();
  }

  private Roster found(String... seeds) {
    var roster = new Roster(Stream.of(seeds).map(ServerId::new).toList());
    assertThat(directory.apply(new DirectoryChange.FoundCluster(7, roster))).isEmpty();
    return roster;
  }
}
