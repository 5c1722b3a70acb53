package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.testing.Http.json;

import org.junit.jupiter.api.Test;

final class SlowReportTest {
  @Test
  void theBandsOfAllServersMakeOneTableAndTheServerThatWasWaitedForIsNamed() {
    String report =
        SlowReport.of(
            json(
                """
                [{"name": "s1", "moves": [], "edits": [
                   {"belowMicros": 2304, "count": 49,
                    "stageMicros": {"own_disk": 49000, "majority": 49000}},
                   {"belowMicros": 491520, "count": 1,
                    "stageMicros": {"own_disk": 2000, "majority": 470000}}],
                  "slowest": [{"time": 0, "board": "north", "confirmed": true, "micros": 472000,
                    "waitedFor": "s3", "stageMicros": {"own_disk": 2000, "majority": 470000}}]},
                 {"name": "s2", "moves": [], "slowest": [], "edits": [
                   {"belowMicros": 2304, "count": 50,
                    "stageMicros": {"own_disk": 50000, "majority": 50000}}]},
                 {"name": "s3", "trouble": "it does not answer"}]"""));

    assertThat(report)
        .contains("Where 100 confirmed edits and 0 moves")
        .containsPattern("majority +1.00 +470.00 ")
        .containsPattern("all +2.00 +472.00 ")
        .containsPattern("s1 +north +472.00 +yes +majority 470.00 +s3")
        .contains("Most of these waited for s3.", "s3 is left out: it does not answer");
  }

  @Test
  void anIdleClusterSaysSo() {
    assertThat(SlowReport.of(json("[{\"name\": \"s1\", \"edits\": [], \"slowest\": []}]")))
        .isEqualTo("No edit was answered in that time.\n");
  }
}
