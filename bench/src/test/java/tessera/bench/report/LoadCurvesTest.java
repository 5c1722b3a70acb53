package tessera.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LoadCurvesTest {
  private final LoadCurves curves = new LoadCurves();

  @Test
  void eachFigureIsTheMedianOfTheRuns() {
    curves.addCsv(
        """
        limit,1000,990,1,9,30,70,
        limit,1000,1000,3,5,10,90,
        limit,1000,1010,2,7,Infinity,80,
        """);

    assertThat(curves.mediansAsCsv().lines().skip(1))
        .containsExactly("limit,1000,1000,2.00,7.00,30.0,80,");
    assertThat(curves.svg().split("<circle", -1)).hasSize(1 + 3);
  }

  @Test
  void aRunThatStoppedAtALowerRateCountsAsInfinitelySlow() {
    curves.addCsv(
        """
        tessera,1000,1000,1,2,3,70,4
        tessera,2000,2000,1,2,3,60,4
        tessera,1000,500,900,900,900,70,900
        tessera,1000,500,900,900,900,70,900
        """);

    assertThat(curves.mediansAsCsv())
        .endsWith("tessera,2000,2000,Infinity,Infinity,Infinity,60,Infinity\n");
    assertThat(curves.svg()).doesNotContain("NaN", "Infinity");
  }

  @Test
  void theLatenciesOfMovesCanBeTakenOutOfAStep() {
    var step = new Second();
    step.waits().add(1_000_000);
    step.waits().add(80_000_000);
    step.moves().add(80_000_000);
    step.waits().begin(1);
    step.moves().begin(1);

    assertThat(step.waits().without(step.moves()).millisAt(100)).isBetween(0.99, 1.01);
  }
}
