package tessera.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests a log whose segments are destroyed while it runs. */
final class LedgerRewriterTest {
  private final LogFixture fixture = new LogFixture(1, LogSettings.small());
  private final List<String> events = new ArrayList<>();

  @Test
  void noSyncIsReportedUntilEveryLedgerIsOnDiskAgain() {
    Ledger slow = fixture.group(1);
    slow.append(1, bytes("record"));
    fixture.group(2).putState(bytes("state"));
    fixture.sync();
    slow.append(2, bytes("under way"));
    fixture.log.afterSync(() -> events.add("synced"));

    fixture.disk.destroy(0, 0);
    fixture.runFor(SECONDS.toNanos(5));

    assertThat(events).isEmpty();
    assertThat(fixture.log.pendingForNanos()).isEqualTo(SECONDS.toNanos(5));
    slow.onRewriteWanted(() -> slow.checkpoint(1, bytes("saved"), List.of(bytes("under way"))));
    fixture.runUntil(() -> !events.isEmpty());
    fixture.restart();
    assertThat(replay(fixture.group(1))).containsExactly("[saved]", "under way");
    assertThat(fixture.group(1).wasDamaged()).isFalse();
    assertThat(fixture.group(2).state()).isEqualTo(bytes("state"));
    assertThat(fixture.group(2).wasDamaged()).isFalse();
  }

  @Test
  void aLedgerThatIsNotInMemoryStopsTheServerOnceTheOthersAreSaved() {
    fixture.group(1).append(1, bytes("only on disk"));
    fixture.group(2).putState(bytes("state"));
    fixture.sync();

    fixture.disk.destroy(0, 0);
    fixture.log.afterSync(() -> events.add("synced"));

    assertThatThrownBy(fixture::settle).isInstanceOf(UnreadableLogException.class);
    assertThat(events).isEmpty();
    fixture.restart();
    assertThat(fixture.group(2).state()).isEqualTo(bytes("state"));
  }

  @Test
  void aSecondLossDuringTheRewritingStartsItAgain() {
    Ledger ledger = fixture.group(1);
    ledger.append(1, bytes("record"));
    ledger.onRewriteWanted(
        () -> {
          events.add("rewritten");
          ledger.checkpoint(1, bytes("saved"), List.of());
        });
    fixture.sync();
    long syncs = fixture.metric("log_syncs_total");
    fixture.disk.destroy(0, 0);
    fixture.runUntil(() -> fixture.metric("log_syncs_total") > syncs);

    fixture.disk.destroy(0, 0);
    fixture.sync();

    assertThat(events).hasSize(2);
    fixture.restart();
    assertThat(replay(fixture.group(1))).containsExactly("[saved]");
  }
}
