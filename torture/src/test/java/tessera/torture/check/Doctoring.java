package tessera.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** The ground for tests that put one lie into an honest story, and see it caught by its rule. */
abstract class Doctoring {
  @TempDir Path folder;
  final Story s = new Story();
  final Story.Board north = s.north;
  final Story.Board south = s.south;

  final void caught(Promise promise, String complaint) {
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.findings.breaches(promise).stream().flatMap(b -> b.examples.stream()))
        .as(checker.report())
        .anyMatch(example -> example.contains(complaint));
    assertThat(checker.passed()).isFalse();
  }
}
