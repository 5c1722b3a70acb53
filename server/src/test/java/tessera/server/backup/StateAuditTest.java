package tessera.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.server.backup.ReplicaAudit.Finding;
import tessera.server.backup.ReplicaAudit.Verdict;
import tessera.server.backup.StateAudit.Sample;

class StateAuditTest {
  private static final List<String> ROSTER = List.of("s1", "s2", "s3");

  private enum Third {
    SOUND,
    DIFFERENT,
    CUT_OFF,
    SILENT
  }

  /** A board that takes so many edits while a request travels, and 20 times that while it waits. */
  private static final class BusyBoard implements StateAudit.Replicas {
    private final long editsPerTrip;
    private final Third third;
    private long seq = 100;
    int requests;

    BusyBoard(long editsPerTrip, Third third) {
      this.editsPerTrip = editsPerTrip;
      this.third = third;
    }

    @Override
    public List<Sample> sampleAt(long at) {
      requests++;
      seq += editsPerTrip;
      seq = Math.max(seq, Math.min(at, seq + 20 * editsPerTrip));
      String sha256 = seq == at ? "d" + seq : null;
      var samples =
          new ArrayList<>(List.of(new Sample("s1", seq, sha256), new Sample("s2", seq, sha256)));
      switch (third) {
        case SOUND -> samples.add(new Sample("s3", seq, sha256));
        case DIFFERENT -> samples.add(new Sample("s3", seq, seq == at ? "other" : null));
        case CUT_OFF -> samples.add(new Sample("s3", 50, null));
        case SILENT -> {}
      }
      return samples;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 30, 5_000})
  void replicasAreComparedHoweverBusyTheBoardIs(long editsPerTrip) {
    var incomplete = new Finding(Verdict.INCOMPLETE, "could not compare s3");

    assertThat(judge(editsPerTrip, Third.SOUND).verdict()).isEqualTo(Verdict.AGREES);
    assertThat(judge(editsPerTrip, Third.DIFFERENT).verdict()).isEqualTo(Verdict.DIFFERS);
    assertThat(judge(editsPerTrip, Third.CUT_OFF)).isEqualTo(incomplete);
    assertThat(judge(editsPerTrip, Third.SILENT)).isEqualTo(incomplete);
  }

  @Test
  void aQuietBoardIsAskedOnce() {
    var board = new BusyBoard(0, Third.SOUND);

    StateAudit.judge(ROSTER, 100, board);

    assertThat(board.requests).isEqualTo(1);
  }

  @Test
  void replicasThatGiveNoDigestAreNotSaidToAgree() {
    assertThat(StateAudit.judge(ROSTER, 100, at -> List.of()).verdict())
        .isEqualTo(Verdict.INCOMPLETE);
  }

  private static Finding judge(long editsPerTrip, Third third) {
    return StateAudit.judge(ROSTER, 100, new BusyBoard(editsPerTrip, third));
  }
}
