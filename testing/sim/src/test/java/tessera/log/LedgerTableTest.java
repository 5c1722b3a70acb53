package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import org.junit.jupiter.api.Test;
import tessera.log.Log.Namespace;

/** Tests that the log lets go of erased ledgers, and that their owners cannot tell. */
final class LedgerTableTest {
  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @Test
  void erasedLedgersDoNotAddUp() {
    makeAndErase(1_000);

    assertThat(rig.log.keptLedgers()).isLessThan(10);
  }

  @Test
  void aBlankLedgerThatItsOwnerHasKeptCanBeUsedLater() {
    Ledger owned = rig.group(0);
    makeAndErase(1_000);
    assertThat(rig.group(0)).isSameAs(owned);

    owned.append(1, bytes("late"));
    rig.sync();

    assertThat(rig.log.ledgers(Namespace.GROUP)).containsExactly(0);
    rig.restart();
    assertThat(replay(rig.group(0))).containsExactly("late");
  }

  private void makeAndErase(int groups) {
    for (int number = 1; number <= groups; number++) {
      rig.group(number).append(1, bytes("an entry"));
      rig.sync();
      rig.group(number).erase();
    }
  }
}
