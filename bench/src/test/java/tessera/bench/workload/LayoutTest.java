package tessera.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LayoutTest {
  @Test
  void thePeakIsAsTheDesignSays() throws IOException {
    Layout peak = peak(1, 1);

    assertThat(peak.boards().stream().map(BoardPlan::id).distinct()).hasSize(20_000);
    assertThat(peak.ports()).isEqualTo(200);
    assertThat(peak.rate()).isCloseTo(150_000, within(0.01));
    assertThat(peak.boards().get(0).rate()).isEqualTo(2_000);
    assertThat(peak.boards().get(99).rate() / peak.boards().get(999).rate())
        .isCloseTo(Math.pow(10, 0.99), within(1e-6));
    Map<Integer, Long> byReplicas =
        peak.boards().stream()
            .collect(Collectors.groupingBy(BoardPlan::replicas, Collectors.counting()));
    Map.of(3, 10_000L, 5, 7_000L, 7, 2_000L, 9, 1_000L)
        .forEach(
            (replicas, boards) ->
                assertThat(byReplicas.get(replicas)).isCloseTo(boards, within(250L)));
  }

  @Test
  void scalingTheRateKeepsTheShapeAndScalingTheFleetKeepsABoardsLoad() throws IOException {
    assertThat(peak(1, 0.1).boards().get(0).rate()).isCloseTo(200, within(1e-6));
    assertThat(peak(1, 0.1).boards().stream().map(BoardPlan::busy))
        .isEqualTo(peak(1, 1).boards().stream().map(BoardPlan::busy).toList());

    assertThat(peak(0.5, 0.5).boards()).hasSize(10_000);
    assertThat(peak(0.5, 0.5).boards().get(0).rate()).isEqualTo(2_000);
  }

  @Test
  void sharesAreWholePortsOfAboutEqualRateAndEveryMachineDrawsTheSame() throws IOException {
    List<Layout> shares = peak(1, 1).split(6);

    assertThat(shares).isEqualTo(peak(1, 1).split(6));
    assertThat(shares.stream().mapToInt(Layout::ports).sum()).isEqualTo(200);
    assertThat(shares)
        .allSatisfy(share -> assertThat(share.rate()).isCloseTo(25_000, within(500.0)));
  }

  @Test
  void theBusiestBoardHasAboutElevenWatchersHoweverTheLoadIsSplit() throws IOException {
    for (int parts : List.of(1, 6, 24)) {
      List<BoardPlan> boards =
          peak(0.124, 0.124).split(parts).stream().flatMap(part -> part.boards().stream()).toList();

      assertThat(boards.stream().mapToInt(BoardPlan::watchers).sum()).isEqualTo(3 * 744 + 10);
      assertThat(Collections.max(boards, Comparator.comparingInt(BoardPlan::watchers)))
          .satisfies(board -> assertThat(board.rate()).isCloseTo(2_000, within(1e-6)))
          .satisfies(board -> assertThat(board.watchers()).isBetween(10, 14));
    }
  }

  @Test
  void aBurstMultipliesTheLoadForItsSecondsOnly() throws IOException {
    var pace = RateSchedule.of(Workload.load("fleet", Map.of("burstAt", "10", "burstFor", "30")));

    assertThat(IntStream.of(69, 70, 99, 100).mapToDouble(pace.factorAt()))
        .containsExactly(1.0, 3.0, 3.0, 1.0);
  }

  @Test
  void aMisspeltSettingIsAnError() {
    assertThatThrownBy(() -> Workload.load("peak", Map.of("bords", "5")))
        .hasMessageContaining("bords");
  }

  private static Layout peak(double size, double scale) throws IOException {
    return Layout.draw(Workload.load("peak", Map.of()), "test", size, scale, 9);
  }
}
