package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BatchingPolicyTest {
  private static final long MILLI = MILLISECONDS.toNanos(1);

  private long nowNanos;
  private long processorNanos;
  private BatchingPolicy policy = new BatchingPolicy(1, () -> processorNanos);

  /** Runs one turn in each millisecond of three seconds. The utilisations are fractions. */
  private void run(int inputs, int requests, double thread, double processors) {
    for (int i = 0; i < 3_000; i++) {
      nowNanos += MILLI;
      processorNanos += (long) (processors * MILLI);
      policy.onTurn(inputs, requests, (long) (thread * MILLI), nowNanos);
    }
  }

  @Test
  void aBurstOnAQuietServerIsNotPaced() {
    policy.onTurn(500, 500, 0, 100 * MILLI);

    assertThat(policy.intervalNanos()).isZero();
  }

  @Test
  void withSpareCoresPacingSurvivesASmallDipAndEndsWithTheLoad() {
    run(10, 3, 0.2, 0.1);
    assertThat(policy.intervalNanos()).isZero();

    run(30, 9, 0.2, 0.1);
    run(10, 3, 0.2, 0.1);
    assertThat(policy.intervalNanos()).isPositive();
    assertThat(policy.gatewayIntervalNanos()).isEqualTo(policy.intervalNanos());

    run(0, 0, 0, 0);
    assertThat(policy.intervalNanos()).isZero();
  }

  @Test
  void aStrainedThreadWithSpareCoresGetsALongerIntervalButNoGap() {
    run(30, 9, 0.2, 0.1);
    long easyNanos = policy.intervalNanos();

    run(30, 9, 0.9, 0.1);
    assertThat(policy.intervalNanos()).isGreaterThan(2 * easyNanos).isLessThanOrEqualTo(MILLI);
    assertThat(policy.linkGapNanos()).isZero();
    run(30, 9, 0.55, 0.1);

    run(30, 9, 0.2, 0.1);
    assertThat(policy.intervalNanos()).isEqualTo(easyNanos);
  }

  @Test
  void aCoreThatOtherThreadsAndTheKernelFillBatchesAtALowRateOfInputs() {
    run(2, 0, 0.3, 0.97);
    assertThat(policy.intervalNanos()).isGreaterThan(MILLI);
    assertThat(policy.linkGapNanos()).isGreaterThan(MILLI);
    assertThat(policy.gatewayIntervalNanos()).as("an idle gateway does not poll").isZero();

    run(2, 0, 0.1, 0.3);
    assertThat(policy.intervalNanos()).isZero();
    assertThat(policy.linkGapNanos()).isZero();
  }

  @Test
  void severalCoresThatAreFourFifthsBusyWaitLittleAndFullOnesAsLongAsOneCore() {
    policy = new BatchingPolicy(8, () -> processorNanos);

    run(30, 9, 0.65, 0.8);
    assertThat(policy.delaysEvents()).isFalse();
    assertThat(policy.intervalNanos()).isEqualTo(MILLI / 4);
    assertThat(policy.linkGapNanos()).isZero();

    run(30, 9, 1, 1);
    assertThat(policy.delaysEvents()).isTrue();
    assertThat(policy.intervalNanos()).isGreaterThan(2 * MILLI);
    assertThat(policy.linkGapNanos()).isGreaterThan(4 * MILLI);
  }

  @Test
  void aLaneOnItsOwnCoreLeavesNoGapsWhenTheOtherCoresAreFull() {
    policy = BatchingPolicy.onOwnCore(() -> processorNanos);

    run(30, 9, 0.8, 1);

    assertThat(policy.hasSpareProcessors()).isFalse();
    assertThat(policy.intervalNanos()).isBetween(MILLI, 2 * MILLI);
    assertThat(policy.linkGapNanos()).isZero();
  }

  @Test
  void theTimeThatPacingSavesDoesNotCountAsSpare() {
    run(30, 9, 0.5, 0.65);
    assertThat(policy.hasSpareProcessors()).isTrue();

    run(30, 9, 0.5, 0.8);
    run(30, 9, 0.5, 0.65);
    assertThat(policy.hasSpareProcessors()).isFalse();

    run(30, 9, 0.5, 0.3);
    assertThat(policy.hasSpareProcessors()).isTrue();
  }

  @Test
  void aCoreThatIsFullWithoutInputsDoesNotPoll() {
    run(0, 0, 0, 1);

    assertThat(policy.intervalNanos()).isZero();
  }
}
