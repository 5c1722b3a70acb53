package tessera.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/**
 * The base of tests that put one violation into a valid record, and expect its rule to report it.
 */
abstract class DoctoredRecordFixture {
  @TempDir Path folder;
  final SyntheticRecord s = new SyntheticRecord();
  final SyntheticRecord.Board north = s.north;
  final SyntheticRecord.Board south = s.south;

  final void caught(Promise promise, String complaint) {
    var checker = new Checker(s.write(folder), true);
    assertThat(
            checker.findings.violationsByRule(promise).stream().flatMap(b -> b.examples.stream()))
        .as(checker.report())
        .anyMatch(example -> example.contains(complaint));
    assertThat(checker.passed()).isFalse();
  }
}
