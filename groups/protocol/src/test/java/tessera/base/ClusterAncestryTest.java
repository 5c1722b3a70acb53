package tessera.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tests how {@link ClusterId}s relate to each other. */
final class ClusterAncestryTest {
  private static final ClusterId FOUNDED = ClusterId.of(0x1234_5678_0000_0001L);

  @Test
  void rivalsShareTheGenerationsBeforeTheyParted() {
    ClusterId common = FOUNDED.descendant(1, 2);
    ClusterId west = common.descendant(2, 3).descendant(3, 4);
    ClusterId east = common.descendant(2, 5);

    assertThat(west.generationsSharedWith(east)).isEqualTo(2);
    assertThat(east.generationsSharedWith(west)).isEqualTo(2);
    assertThat(west.descendsFrom(common)).isTrue();
    assertThat(west.descendsFrom(east)).isFalse();
    assertThat(west.descendsFrom(west)).isFalse();
    assertThat(common.descendsFrom(west)).isFalse();
  }

  @Test
  void aGenerationThatWasSkippedIsNotSharedWithARivalThatUsedIt() {
    assertThat(FOUNDED.descendant(3, 2).generationsSharedWith(FOUNDED.descendant(1, 3))).isOne();
  }

  @Test
  void aRestoredClusterSharesNothing() {
    assertThat(ClusterId.of(FOUNDED.id() + 1).generationsSharedWith(FOUNDED)).isZero();
  }

  @Test
  void manyRecoveriesForgetTheOldestAncestorsAndStillFitTheLimit() {
    ClusterId before = FOUNDED.descendant(126, -2);
    ClusterId latest = before.descendant(127, -1).descendant(130, -3);
    var out = new Encoder();
    latest.write(out);

    assertThat(out.size()).isLessThanOrEqualTo(ClusterId.MAX_BYTES);
    assertThat(ClusterId.read(new Decoder(out.toBytes()))).isEqualTo(latest);
    assertThat(latest.generationsSharedWith(before)).isEqualTo(127);
    assertThat(latest.generationsSharedWith(FOUNDED.descendant(1, 7))).isZero();
    assertThat(latest.seqOffset()).isBetween(0L, (1L << 39) - 1);
  }
}
