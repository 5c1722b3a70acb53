package tessera.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.server.backup.ReplicaAudit.Finding;
import tessera.server.backup.ReplicaAudit.Sighting;
import tessera.server.backup.ReplicaAudit.Verdict;

/** Two replicas stand at seq 9, and their history reaches back to 8. */
class ReplicaAuditTest {
  @Test
  void aReplicaThatIsBehindIsComparedWithTheHistory() {
    assertThat(with(8, "h8", "member").verdict()).isEqualTo(Verdict.AGREES);
    assertThat(with(8, "bad", "member"))
        .isEqualTo(new Finding(Verdict.DIFFERS, "at seq 8, s3 has bad and s1 has h8"));
  }

  @Test
  void oneThatIsLevelIsComparedWithItsPeers() {
    assertThat(with(9, "h9", "member").verdict()).isEqualTo(Verdict.AGREES);
    assertThat(with(9, "bad", "member").verdict()).isEqualTo(Verdict.DIFFERS);
  }

  @Test
  void oneThatCannotBeComparedIsNeverSaidToAgree() {
    var incomplete = new Finding(Verdict.INCOMPLETE, "could not compare s3");

    assertThat(with(7, "h7", "member")).isEqualTo(incomplete);
    assertThat(with(9, "h9", "catching_up")).isEqualTo(incomplete);
    assertThat(with(7, "h7", "diverged").verdict()).isEqualTo(Verdict.DIFFERS);
  }

  private static Finding with(long seq, String hash, String status) {
    return ReplicaAudit.judge(
        "north",
        List.of("s1", "s2", "s3"),
        List.of(
            new Sighting("s1", 9, "h9", "member"),
            new Sighting("s2", 9, "h9", "member"),
            new Sighting("s3", seq, hash, status)),
        (server, board, at) -> Optional.ofNullable(Map.of(8L, "h8").get(at)));
  }
}
