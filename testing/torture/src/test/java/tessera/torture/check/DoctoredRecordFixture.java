package tessera.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** The ground for tests that put one lie into an honest story, and see it caught by its rule. */
abstract class DoctoredRecordFixture {
  @TempDir Path folder;
  final SyntheticRecord s = new SyntheticRecord();
  final SyntheticRecord.Board north = s.north;
  final SyntheticRecord.Board south = s.south;

  final void caught(Promise promise, String complaint) {
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.findings.breaches(promise).stream().flatMap(b -> b.examples.stream()))
        .as(checker.report())
        .anyMatch(example -> example.contains(complaint));
    assertThat(checker.passed()).isFalse();
  }
}
