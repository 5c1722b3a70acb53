package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests that the log indexes no more history than its share of the heap holds. */
final class IndexHorizonTest {
  private static final LogSettings ROOMY = LogSettings.small().withBudgetBytes(1 << 30);

  /** This has room for 2,000 records, and a segment holds about 500 more. */
  private static final LogSettings TIGHT = ROOMY.forHeap(2_000 * 9 * 16);

  private final LogFixture rig = new LogFixture(1, ROOMY);

  @Test
  void aRunningLogForgetsItsOldestHistory() {
    rig.restartWith(TIGHT);

    writeRecords();

    assertIndexIsBounded();
  }

  @Test
  void aRecoveryIndexesOnlyWhatFits() {
    writeRecords();
    assertThat(rig.group(1).firstIndex()).isOne();

    rig.restartWith(TIGHT);

    assertIndexIsBounded();
  }

  @Test
  void whatALedgerMustKeepStaysBehindTheHorizon() {
    rig.restartWith(TIGHT);
    rig.group(2).append(1, bytes("no checkpoint"));
    rig.group(3).append(1, bytes("history"));
    rig.group(3).checkpoint(1, bytes("base"), List.of(bytes("two")));
    rig.group(3).append(3, bytes("three"));
    rig.group(4).append(1, bytes("history"));
    rig.group(4).checkpoint(1, bytes("idle"), List.of());
    rig.history(2).append(7, bytes("last"));

    writeRecords();

    for (int run = 0; run < 2; run++) {
      assertThat(replay(rig.group(2))).containsExactly("no checkpoint");
      assertThat(replay(rig.group(3))).containsExactly("[base]", "two", "three");
      assertThat(rig.group(3).firstIndex()).isEqualTo(2);
      assertThat(replay(rig.group(4))).containsExactly("[idle]");
      assertThat(rig.group(4).lastIndex()).isOne();
      assertThat(rig.history(2).lastIndex()).isEqualTo(7);
      rig.restart();
    }
  }

  /** The salvage command may have a smaller heap than the server that set the copy aside. */
  @Test
  void aCopyThatIsSetAsideStaysWholeBehindTheHorizon() {
    rig.group(2).append(1, bytes("history"));
    rig.group(2).checkpoint(1, bytes("base"), List.of(bytes("two")));
    rig.group(2).append(3, bytes("three"));
    writeRecords();
    rig.log.ledger(Log.Namespace.SERVER, 1).takeOver(rig.group(2), bytes("copy"));
    rig.group(2).erase();
    for (int index = 10_001; index <= 20_000; index++) {
      rig.history(1).append(index, bytes("h"));
    }
    rig.sync();

    rig.restartWith(TIGHT);

    Ledger copy = rig.log.ledger(Log.Namespace.SERVER, 1);
    assertThat(copy.extents().stream().map(copy::readNow).map(LogFixture::text))
        .containsExactly("base", "twothree");
    assertThat(copy.wasDamaged()).isFalse();
  }

  private void writeRecords() {
    for (int index = 1; index <= 10_000; index++) {
      rig.group(1).append(index, bytes("r"));
      rig.history(1).append(index, bytes("h"));
      if (index % 100 == 0) {
        rig.group(1).checkpoint(index, bytes("state"), List.of());
        rig.sync();
      }
    }
  }

  private void assertIndexIsBounded() {
    for (Ledger ledger : List.of(rig.group(1), rig.history(1))) {
      assertThat(ledger.lastIndex()).isEqualTo(10_000);
      assertThat(ledger.lastIndex() - ledger.firstIndex()).isBetween(600L, 1_400L);
      assertThat(rig.read(ledger, ledger.firstIndex(), 0)).hasSize(1);
    }
  }
}
