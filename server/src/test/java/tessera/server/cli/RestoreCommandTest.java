package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cluster lets a restore go on only under the id with which it was begun. */
final class RestoreCommandTest {
  private static final long BACKUP = 41;

  /** Some of these sets have equal hash codes, and some of the names do. */
  @Test
  void restoresThatLeaveOutDifferentBoardsHaveDifferentIds() {
    Stream<Set<String>> leftOut =
        Stream.of(
            Set.of(),
            Set.of("b1"),
            Set.of("b1", "b4"),
            Set.of("b2", "b3"),
            Set.of("b2b3"),
            Set.of("an"),
            Set.of("c0"));

    assertThat(leftOut.map(names -> RestoreCommand.idOf(BACKUP, names))).doesNotHaveDuplicates();
  }

  @Test
  void theSameRestoreHasTheSameIdInWhateverOrderTheBoardsAreNamed() {
    assertThat(RestoreCommand.idOf(BACKUP, new LinkedHashSet<>(List.of("b1", "b2"))))
        .isEqualTo(RestoreCommand.idOf(BACKUP, new LinkedHashSet<>(List.of("b2", "b1"))));
    assertThat(RestoreCommand.idOf(BACKUP, Set.of())).isEqualTo(BACKUP);
  }
}
