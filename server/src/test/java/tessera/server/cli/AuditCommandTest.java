package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.server.audit.AuditEntry;

final class AuditCommandTest {
  private final AuditCommand command = new AuditCommand();

  @Test
  void anActionThatSharesItsRecordWithARefusedAttemptIsListedWhenItWasDone() {
    add("s1-1", 1, "delete", AuditEntry.REQUESTED);
    add("s2-1", 2, "undelete", AuditEntry.REQUESTED);
    add("s2-1", 3, "undelete", "done");
    add("s1-1", 4, "delete", "done");
    add("s2-2", 5, "purge", AuditEntry.REQUESTED);

    assertThat(command.report().path("actions"))
        .map(row -> row.path("action").asString() + " " + row.path("status").asString())
        .containsExactly("undelete done", "delete done", "purge unknown");
  }

  private void add(String id, long at, String action, String status) {
    command.add(new AuditEntry(id, at, "s1", "ines", action, "north", "", status, null));
  }
}
