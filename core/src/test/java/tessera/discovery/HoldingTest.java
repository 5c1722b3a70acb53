package tessera.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.base.ClusterId;
import tessera.discovery.Adoption.Effect;
import tessera.discovery.Adoption.Holding;
import tessera.group.api.GroupId;

/** Tests what an adoption does to one board. A recovered directory issues eras from 65 on. */
final class HoldingTest {
  private static final ClusterId FOUNDED = ClusterId.of(0x1234_5678_0000_0001L);
  private static final ClusterId WEST = FOUNDED.descendant(1, 2);
  private static final ClusterId EAST = FOUNDED.descendant(1, 3);
  private static final GroupId OLD = new GroupId(5);
  private static final GroupId MADE_AFTER_A_RECOVERY = new GroupId(1 << 22);

  @Test
  void theHigherEraOfACommonAncestorGoesOn() {
    assertThat(replica(OLD, 1, 1).effectOf(EAST, WEST, 0)).isEqualTo(Effect.SUPERSEDES);
    assertThat(replica(OLD, 0, 1).effectOf(FOUNDED, WEST, 0)).isEqualTo(Effect.SUPERSEDES);
    assertThat(replica(OLD, 1, 1).effectOf(EAST, WEST, 1)).isEqualTo(Effect.NONE);
    assertThat(replica(OLD, 1, 1).effectOf(FOUNDED, WEST, 65)).isEqualTo(Effect.FREEZES);
  }

  @Test
  void aRivalsGroupsAndErasAreSetAsideEvenIfTheirNumbersAreListed() {
    assertThat(replica(OLD, 65, 65).effectOf(EAST, WEST, 65)).isEqualTo(Effect.SETS_ASIDE);
    assertThat(replica(OLD, 65, 65).effectOf(EAST, FOUNDED, 0)).isEqualTo(Effect.SETS_ASIDE);
    assertThat(replica(MADE_AFTER_A_RECOVERY, 0, 0).effectOf(EAST, WEST, 0))
        .isEqualTo(Effect.SETS_ASIDE);
  }

  @Test
  void aReplicaThatHasOnlyHeardOfARivalsEraStays() {
    assertThat(replica(OLD, 0, 65).effectOf(EAST, WEST, 0)).isEqualTo(Effect.NONE);
  }

  @Test
  void aRestoredClusterKeepsNoReplicaOfTheOldOne() {
    ClusterId restored = ClusterId.of(FOUNDED.id() + 9);

    assertThat(replica(OLD, 0, 0).effectOf(FOUNDED, restored, 0)).isEqualTo(Effect.SETS_ASIDE);
  }

  private static Holding replica(GroupId group, int era, int heardEra) {
    return new Holding(group, "north", era, heardEra, true, era);
  }
}
