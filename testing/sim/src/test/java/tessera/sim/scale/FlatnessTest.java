package tessera.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.world.EventQueue.SECONDS;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests that per-server costs stay flat, by comparing one cell with two at the same load per
 * server. Both runs check every answer. All figures are counts or simulated time.
 */
class FlatnessTest {
  private static final int ONE_CORES_DATAGRAMS = 5_000;

  private static Figures small;
  private static Figures large;

  @BeforeAll
  static void runBoth() {
    small = run(25, 1);
    large = run(50, 2);
  }

  /** With so few keepers that most servers have an excerpt, as in a large fleet. */
  private static Figures run(int servers, int threads) {
    return FleetTrial.run(
        new FleetTrial.Plan(servers, PeakWorkload.BOARDS_PER_SERVER, 3, SECONDS, 1, threads, 9),
        news -> {});
  }

  @ParameterizedTest
  @ValueSource(strings = {"calm", "pause", "death", "zone"})
  void twiceTheFleetCostsAServerLittleMore(String phase) {
    for (String figure : new String[] {".datagrams.mean", ".syncs.mean", ".monitored.mean"}) {
      assertThat(large.get(phase + figure)).as(figure).isLessThan(1.3 * small.get(phase + figure));
    }
  }

  @Test
  void norMoreNeighboursOrMemory() {
    assertThat(large.get("neighbours.worst")).isLessThan(1.2 * small.get("neighbours.worst"));
    assertThat(large.get("memory_mib.mean")).isLessThan(1.2 * small.get("memory_mib.mean"));
    assertThat(large.get("memory_mib.worst")).isLessThan(1.2 * small.get("memory_mib.worst"));
    assertThat(large.get("directory_mib.mean")).isLessThan(1.2 * small.get("directory_mib.mean"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"calm", "pause", "death", "zone"})
  void evenTheBusiestServerKeepsToItsBudgetOfDatagrams(String phase) {
    assertThat(large.get(phase + ".datagrams.worst")).isLessThan(1.1 * ONE_CORES_DATAGRAMS);
    assertThat(large.get(phase + ".received.worst")).isLessThan(1.1 * ONE_CORES_DATAGRAMS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"calm", "pause", "death", "zone"})
  void neitherTheDirectoryNorOtherGroupsTakePart(String phase) {
    assertThat(large.get(phase + ".directory_requests")).isZero();
    assertThat(large.get(phase + ".new_views_elsewhere")).isZero();
    assertThat(large.get(phase + ".new_views") > 0).isEqualTo(!phase.equals("calm"));
  }

  /** It once voted on moves that had long been decided, and its holds kept others waiting. */
  @Test
  void aServerThatWakesDelaysNobody() {
    assertThat(large.get("pause.wait_ms.longest")).isLessThan(1_000);
  }
}
