package tessera.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class WorkloadTest {
  @Test
  void everyNamedWorkloadCanBeDrawnAndIsInTheManual() throws IOException {
    String manual = Files.readString(Path.of("README.md"));
    try (Stream<Path> files = Files.list(Path.of("src/main/resources/tessera/bench/workload"))) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString().replace(".properties", "");

        assertThat(Layout.draw(Workload.load(name, Map.of()), "run", 1, 1, 9).rate()).isPositive();
        assertThat(manual).contains('`' + name + '`');
      }
    }
  }

  @Test
  void aLadderWarmsUpAtItsFirstRungAndARestIsSilent() throws IOException {
    Workload workload =
        Workload.load(
            "peak",
            Map.of("ladder", "75000 300000", "rungSeconds", "2", "warmup", "3", "rest", "1"));

    assertThat(workload.count("seconds")).isEqualTo(4);
    assertThat(IntStream.range(0, 7).mapToDouble(RateSchedule.of(workload).factorAt()))
        .containsExactly(0.5, 0.5, 0.0, 0.5, 0.5, 2.0, 2.0);
  }

  @Test
  void aCrowdsTokensAllStartOnOneServer() throws IOException {
    Layout crowd =
        Layout.crowd(Workload.load("crowd", Map.of()), "run", 1, "a", List.of("b", "c", "d"));

    assertThat(crowd.rate()).isEqualTo(20 * 2_000 + 20_000);
    assertThat(crowd.boards())
        .allSatisfy(board -> assertThat(board.roster()).startsWith("a").doesNotHaveDuplicates());
  }
}
