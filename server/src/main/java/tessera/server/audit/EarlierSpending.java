package tessera.server.audit;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import tessera.base.Member;
import tessera.runtime.Clock;
import tessera.server.audit.AuditLog.Cursor;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads from the journals what each subject has spent of its {@link RecordRations} in this server's
 * earlier runs, so that a restart renews no ration.
 */
final class EarlierSpending {
  private final String server;
  private final String ownRun;
  private final JournalStore store;
  private final RecordRations rations;
  private final long startMillis;
  private final Map<String, Long> bytesBySubject = new HashMap<>();

  EarlierSpending(Member self, JournalStore store, RecordRations rations, Clock clock) {
    this.rations = rations;
    this.server = self.server().name();
    this.ownRun = HexFormat.of().toHexDigits(self.incarnation());
    this.store = store;
    this.startMillis = clock.wallMillis();
  }

  void charge() {
    read(Cursor.START, () -> bytesBySubject.forEach(rations::spendUpToLimit));
  }

  private void read(Cursor from, Runnable done) {
    store.page(
        from,
        page -> {
          page.entries().forEach(this::count);
          Cursor next = page.next();
          if (next == null) {
            done.run();
          } else {
            read(next, done);
          }
        });
  }

  /** A request pays for itself and its outcome, and a success may be refunded. */
  private void count(byte[] json) {
    AuditEntry entry = JsonMapper.shared().readValue(json, AuditEntry.class);
    if (server.equals(entry.server())
        && !entry.id().startsWith(ownRun)
        && Math.abs(startMillis - entry.at()) < RecordRations.BURST.toMillis()) {
      long bytes = 2L * (JournalLines.lineOf(json).length - entry.status().length());
      if (entry.status().equals(AuditEntry.REQUESTED)) {
        bytesBySubject.merge(entry.subject(), bytes, Long::sum);
      } else if (entry.status().equals(AuditEntry.DONE)) {
        bytesBySubject.merge(
            entry.subject(), -rations.freePartOf(entry.action(), entry.target(), bytes), Long::sum);
      }
    }
  }
}
