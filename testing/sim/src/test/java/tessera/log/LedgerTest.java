package tessera.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.log.Log.Namespace;

/** Tests writing, syncing and reading on a disk without faults. */
final class LedgerTest {
  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @Test
  void allThatArrivesDuringOneSyncSharesTheNext() {
    rig.settle();
    long before = rig.metric("log_syncs_total");
    rig.group(0).append(1, bytes("alone"));
    rig.log.flush();

    for (int group = 1; group <= 10; group++) {
      rig.group(group).append(1, bytes("together"));
      rig.log.flush();
    }
    rig.sync();

    assertThat(rig.metric("log_syncs_total") - before).isEqualTo(2);
  }

  @Test
  void nothingIsReportedSyncedWhileTheDiskStalls() {
    rig.settle();
    rig.disk.stall(true);
    var synced = new ArrayList<String>();
    rig.group(1).append(1, bytes("a"));
    rig.log.afterSync(() -> synced.add("a"));
    rig.runFor(SECONDS.toNanos(3));
    assertThat(synced).isEmpty();
    assertThat(rig.log.pendingForNanos()).isEqualTo(SECONDS.toNanos(3));

    rig.disk.stall(false);
    rig.settle();

    assertThat(synced).containsExactly("a");
    assertThat(rig.log.pendingForNanos()).isZero();
  }

  @Test
  void aLogThatIsFarBehindHasNoRoomUntilItCatchesUp() {
    rig.disk.stall(true);
    rig.group(1).append(1, new byte[(int) LogSettings.small().backlogBytes()]);
    assertThat(rig.log.hasRoom()).isFalse();

    rig.disk.stall(false);
    rig.sync();

    assertThat(rig.log.hasRoom()).isTrue();
  }

  @Test
  void historyAloneWaitsForCompanyButNotForEver() {
    rig.settle();
    long before = rig.metric("log_syncs_total");

    rig.history(1).append(7, bytes("note"));
    rig.runFor(MILLISECONDS.toNanos(10));
    assertThat(rig.metric("log_syncs_total")).isEqualTo(before);

    rig.settle();
    rig.restart();
    assertThat(rig.read(rig.history(1), 7, 0)).containsExactly("note");
  }

  @Test
  void aReadGivesWhatWasHeldWhenItWasAsked() {
    Ledger ledger = rig.group(1);
    ledger.append(1, bytes("synced"));
    rig.sync();
    ledger.append(2, bytes("unsynced"));
    var read = new ArrayList<String>();

    ledger.read(1, 100, records -> records.forEach(record -> read.add(LogFixture.text(record))));
    ledger.append(1, bytes("instead"));
    rig.settle();

    assertThat(read).containsExactly("synced", "unsynced");
    assertThat(replay(ledger)).containsExactly("instead");
  }

  @Test
  void aCheckpointMayBeAtIndexZeroAndBeRepeated() {
    rig.group(1).checkpoint(0, bytes("first"), List.of(bytes("a")));
    rig.group(1).checkpoint(0, bytes("second"), List.of(bytes("a")));
    rig.sync();

    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("[second]", "a");
  }

  @Test
  void anErasedLedgerIsNoLongerListed() {
    rig.group(2).putState(bytes("stays"));
    rig.group(1).putState(bytes("goes"));
    rig.history(3).append(1, bytes("elsewhere"));
    rig.group(1).erase();
    rig.sync();

    rig.restart();

    assertThat(rig.log.ledgers(Namespace.GROUP)).containsExactly(2);
  }

  @Test
  void checkpointsAndRecordsMayBeLargerThanASegment() {
    var large = new LogFixture(1, LogSettings.DEFAULT);
    byte[] checkpoint = new byte[40 << 20];
    byte[] record = new byte[1 << 20];
    large.random.nextBytes(checkpoint);
    large.random.nextBytes(record);
    large.group(1).replace(9, checkpoint, List.of(record));
    large.sync();

    large.restart();

    var replayed = new ArrayList<byte[]>();
    large.group(1).replay(replayed::add, replayed::add);
    assertThat(replayed).hasSize(2);
    assertThat(Arrays.mismatch(replayed.get(0), checkpoint)).isNegative();
    assertThat(Arrays.mismatch(replayed.get(1), record)).isNegative();
  }

  @Test
  void aReplayLetsGoOfTheBytesOfACheckpointOnceTheyAreDecoded() {
    rig.group(1).replace(9, bytes("state"), List.of());
    rig.sync();
    rig.restart();
    var isFreed = new ArrayList<Boolean>();

    rig.group(1)
        .replay(
            bytes -> new WeakReference<>(bytes),
            decoded -> {
              // The JVM skips a collection while native code on any thread holds an array.
              for (int tries = 0; tries < 1_000 && !decoded.refersTo(null); tries++) {
                System.gc();
              }
              isFreed.add(decoded.refersTo(null));
            },
            record -> {});

    assertThat(isFreed).containsExactly(true);
  }

  @Test
  void aLogKeepsItsSegmentSizeWhenTheSettingsChange() {
    rig.group(1).append(1, bytes("a"));
    rig.settle();

    rig.restartWith(LogSettings.DEFAULT);
    rig.group(1).append(2, new byte[100_000]);
    rig.sync();
    rig.restart();

    assertThat(rig.group(1).lastIndex()).isEqualTo(2);
    assertThat(rig.group(1).wasDamaged()).isFalse();
  }
}
