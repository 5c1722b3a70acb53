package tessera.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.base.migration.Mandate;
import tessera.base.migration.Mandate.Split;
import tessera.group.api.Roster;

/** Tests the ids that servers derive from what they knew of the directory at the upgrade. */
final class FormerRecoveriesTest {
  private static final long FOUNDED = 0x1234_5678_0000_0001L;

  @Test
  void aMirrorThatMissedTheSecondRecoveryGivesAnAncestor() {
    ClusterId first = idAt(2, forced(2, 1_000, null));
    var descent = List.of(new Split(2, 1_000, 9), new Split(0, 0, 5));
    ClusterId second = idAt(3, forced(3, 2_000, descent));

    assertThat(second.generation()).isEqualTo(3);
    assertThat(second.descendsFrom(first)).isTrue();
    assertThat(second.descendsFrom(ClusterId.of(FOUNDED))).isTrue();
  }

  @Test
  void twoSidesAreRivalsInWhicheverErasTheyAre() {
    ClusterId west = idAt(1, forced(1, 1_000, null));

    assertThat(idAt(1, forced(1, 2_000, null)).generationsSharedWith(west)).isOne();
    assertThat(idAt(3, forced(3, 2_000, null)).generationsSharedWith(west)).isOne();
  }

  @Test
  void aSideThatOvertookARivalDescendsFromItselfAndNotFromTheRival() {
    Mandate own = forced(1, 2_000, null);

    assertThat(idAt(4, own).descendsFrom(idAt(1, own))).isTrue();
    assertThat(idAt(4, own).descendsFrom(idAt(3, forced(3, 1_000, null)))).isFalse();
  }

  @Test
  void aRecoveryOfDiskFormat7IsAnAncestorOfALaterOneAndIgnoresALaterChoice() {
    ClusterId old = idAt(1, null);
    var affirmed = new Mandate(1, 0, 5_000, List.of(), null, null, null);

    assertThat(idAt(1, affirmed)).isEqualTo(old);
    assertThat(idAt(2, forced(2, 9_000, List.of(new Split(1, 0, 9)))).descendsFrom(old)).isTrue();
  }

  private static Mandate forced(int era, long millis, @Nullable List<Split> descent) {
    return new Mandate(era, millis, millis, List.of(), 5L, descent, null);
  }

  private static ClusterId idAt(int era, @Nullable Mandate mandate) {
    var roster =
        new Roster(Roster.firstEpochOf(era) + 1, List.of(new ServerId("a")), false, mandate);
    return FormerRecoveries.idOf(FOUNDED, roster);
  }
}
