package tessera.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replays the seeds and the saved fuzzing findings in every build. */
final class FindingsTest {
  @BeforeAll
  static void silenceLogs() {
    Driver.silenceLogs();
  }

  /** Otherwise, after a change of format, the fuzzer would only exercise the first checks. */
  @ParameterizedTest
  @EnumSource
  void aTargetTakesItsSeedsAndSurvivesEveryPrefixOfThem(Targets entry) {
    Target target = entry.make();
    assertThat(target.seeds()).isNotEmpty();
    for (byte[] seed : target.seeds()) {
      assertThat(seed).hasSizeLessThanOrEqualTo(entry.maxInputBytes());
      assertThat(target.feed(seed)).as("seed %s is taken", Arrays.toString(seed)).isTrue();
      for (int length = 0; length < seed.length; length++) {
        target.feed(Arrays.copyOf(seed, length));
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> anInputThatOnceBrokeATargetNoLongerDoes() throws IOException {
    List<Path> findings;
    try (Stream<Path> files = Files.walk(Path.of("findings"))) {
      findings = files.filter(Files::isRegularFile).sorted().toList();
    }
    assertThat(findings).isNotEmpty();
    return findings.stream()
        .map(
            file ->
                dynamicTest(file.toString(), () -> targetOf(file).feed(Files.readAllBytes(file))));
  }

  private static Target targetOf(Path finding) {
    String folder = finding.getName(1).toString();
    return Stream.of(Targets.values())
        .filter(entry -> entry.toString().equals(folder))
        .findAny()
        .orElseThrow()
        .make();
  }
}
