package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.audit.AuditEntry;

final class RescueRecordsTest {
  private static final String CLUSTER = "2ac0a058c893e380";

  @TempDir Path home;

  @Test
  void aHomeThatIsNoValidPathStopsNoRescue() {
    // No locale can spell half of a surrogate pair, and the C locale no accent.
    var records = new RescueRecords(CLUSTER, Map.of("HOME", home + "/jos\ud800"));

    assertThat(records.add("ines", "vouch", "north", "").id()).isNotEmpty();
    assertThat(records.all()).isEmpty();
  }

  @Test
  void norDoesOneThatCannotBeWritten() throws IOException {
    Files.createFile(home.resolve(".local"));
    var records = new RescueRecords(CLUSTER, Map.of("HOME", home.toString()));

    assertThat(records.add("ines", "vouch", "north", "").id()).isNotEmpty();
    assertThat(records.all()).isEmpty();
  }

  @Test
  void aRelativePathIsIgnored() {
    var environment = Map.of("HOME", home.toString(), "XDG_STATE_HOME", "target/state");

    String id = new RescueRecords(CLUSTER, environment).add("ines", "vouch", "north", "").id();

    assertThat(new RescueRecords(CLUSTER, Map.of("HOME", home.toString())).all())
        .extracting(AuditEntry::id)
        .containsExactly(id);
  }
}
