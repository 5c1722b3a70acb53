package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Keeps the gains in what an edit costs. It fails when a count has grown by a tenth. After a change
 * that lowers one, or that is worth its growth, enter the figures that this test prints.
 */
class EditCostsTest {
  private static final double ALLOWED_GROWTH = 1.1;

  private static Figures figures = new Figures();

  /**
   * The compiler removes allocations at times of its own choosing, so the count needs a JVM in
   * which it removes none. It then repeats to within a byte, and Java 17 and 25 differ by 1%.
   */
  @BeforeAll
  static void measure() throws IOException, InterruptedException {
    Process meter =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-DoEscapeAnalysis",
                "-XX:-EliminateAutoBox",
                "-XX:-OptimizeStringConcat",
                "-XX:+UseSerialGC",
                "-Xmx2g",
                "--enable-native-access=ALL-UNNAMED",
                "-Dslf4j.provider=" + System.getProperty("slf4j.provider", ""),
                "-Dslf4j.internal.verbosity=WARN",
                "-cp",
                System.getProperty("java.class.path"),
                EditCosts.class.getName())
            .redirectError(Redirect.INHERIT)
            .start();
    List<String> lines = meter.inputReader().lines().toList();
    assertThat(meter.waitFor()).isZero();
    figures = Figures.parse(lines);
    System.out.print(figures);
  }

  @ParameterizedTest
  @CsvSource({
    "edit.syncs_per_1000, 648",
    "edit.datagrams, 1.56",
    "edit.sent_bytes, 902",
    "edit.allocated_bytes, 30876",
    "move.syncs_per_1000, 3606",
    "move.datagrams, 9.36",
    "move.sent_bytes, 3337",
    "move.allocated_bytes, 158841",
  })
  void hasNotGrownByATenth(String figure, double usual) {
    assertThat(figures.get(figure)).isPositive().isLessThan(ALLOWED_GROWTH * usual);
  }
}
