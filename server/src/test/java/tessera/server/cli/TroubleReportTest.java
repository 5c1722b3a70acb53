package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class TroubleReportTest {
  @Test
  void aLackOfMemoryGetsNoAdviceToVouch() {
    assertThat(ofTrouble("'problem': 'short_of_memory', 'waitingFor': ['s1', 's2']"))
        .contains("Raise its heap")
        .doesNotContain("vouch", "accept-loss");
  }

  @Test
  void anOldDiskIsNamedAndIsNotTheOneToVouchFor() {
    assertThat(ofTrouble("'problem': 'no_majority', 'waitingFor': [], 'oldDisks': ['s1']"))
        .contains("The data folder of s1 is older", "--server s2")
        .doesNotContain("--server s1");
  }

  @Test
  void aMajorityThatIsSilentMakesItOneSidesView() {
    assertThat(
            ofTrouble("'problem': 'no_majority', 'waitingFor': ['s2'], 'mayWorkOn': ['s2', 's3']"))
        .contains("only the view from the side of s1", "may be working on s2,s3");
  }

  @Test
  void slowServersAreNamedWithTheirBoards() {
    assertThat(
            of(
                "'troubles': [], 'slow': ['s2'], 'slowBoards': [{'board': 'north', 'servers': ['s2']}]"))
        .contains("SLOW: s2")
        .containsPattern("north +s2");
  }

  private static String ofTrouble(String fields) {
    return of("'troubles': [{'board': 'north', 'roster': ['s1', 's2', 's3'], " + fields + "}]");
  }

  private static String of(String fields) {
    var out = new ByteArrayOutputStream();
    String json = ("{'gatheredBy': 's1', " + fields + "}").replace('\'', '"');
    new TroubleReport(ExactJson.read(json), new PrintStream(out, true, UTF_8)).print();
    return out.toString(UTF_8);
  }
}
