package tessera.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.StallDetector.MAX_WAIT_MILLIS;
import static tessera.api.StallDetector.RECOVERY_MILLIS;
import static tessera.api.StallDetector.TICK_MILLIS;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.StallDetector.Stamper;

class StallDetectorTest {
  private static final long LONG_MILLIS = 13 * 60_000;

  private long nanos;
  private long wallMillis = 1_800_000_000_000L;
  private final StallDetector detector = new StallDetector(MAX_WAIT_MILLIS, nanos, wallMillis);
  private final Stamper established = detector.newStamper();

  @Test
  void aServerThatRunsStampsWithThePresent() {
    run(LONG_MILLIS);

    assertThat(stamp(established)).hasValue(wallMillis);
  }

  @Test
  void aShortStallMovesTheStampBackToWhenItBegan() {
    long beganMillis = wallMillis;
    pass(40_000);

    assertThat(stamp(established).orElseThrow()).isBetween(beganMillis, beganMillis + 1_000);
  }

  @Test
  void shortStallsDoNotAddUpIfTheServerRecoversBetweenThem() {
    for (int i = 0; i < 100; i++) {
      pass(10_000);
      run(RECOVERY_MILLIS);
    }

    assertThat(stamp(established)).hasValue(wallMillis);
  }

  @Test
  void theyAddUpIfItDoesNot() {
    for (int i = 0; i < 7; i++) {
      pass(10_000);
      run(2 * TICK_MILLIS);
    }

    assertThat(stamp(established)).isEmpty();
  }

  @Test
  void aLongStallIsSeenBeforeTheNextTick() {
    pass(LONG_MILLIS);

    assertThat(stamp(established)).isEmpty();
    assertThat(stamp(detector.newStamper())).isEmpty();
  }

  @Test
  void theWallClockAloneRevealsASuspension() {
    wallMillis += LONG_MILLIS;

    assertThat(stamp(established)).isEmpty();
  }

  @Test
  void aWallClockThatIsSetBackHidesNoStall() {
    pass(LONG_MILLIS);
    wallMillis -= LONG_MILLIS;

    assertThat(stamp(established)).isEmpty();
  }

  @Test
  void onlyConnectionsThatAreAcceptedAfterTheRecoveryAreTrusted() {
    pass(LONG_MILLIS);
    run(RECOVERY_MILLIS - TICK_MILLIS);
    Stamper fromTheBacklog = detector.newStamper();
    run(TICK_MILLIS);
    Stamper fresh = detector.newStamper();
    run(LONG_MILLIS);

    assertThat(stamp(established)).isEmpty();
    assertThat(stamp(fromTheBacklog)).isEmpty();
    assertThat(stamp(fresh)).hasValue(wallMillis);
  }

  @Test
  void thereIsNoRecoveryWhileConnectionsWaitToBeAccepted() {
    pass(LONG_MILLIS);
    for (int i = 0; i < 100; i++) {
      pass(TICK_MILLIS);
      detector.tick(nanos, wallMillis, true);
    }

    assertThat(stamp(detector.newStamper())).isEmpty();
  }

  @Test
  void timeForWhichAConnectionWasHeldBackCountsForItAlone() {
    holdBack(MAX_WAIT_MILLIS);
    assertThat(stamp(established)).hasValue(wallMillis - MAX_WAIT_MILLIS);

    holdBack(1);

    assertThat(stamp(established)).isEmpty();
    assertThat(stamp(detector.newStamper())).hasValue(wallMillis);
  }

  @Test
  void heldBackTimeIsForgottenOnceTheConnectionHasBeenReadForAWhile() {
    for (int round = 0; round < 3; round++) {
      holdBack(40_000);
      run(RECOVERY_MILLIS - TICK_MILLIS);
      assertThat(stamp(established)).hasValue(wallMillis - 40_000);

      run(TICK_MILLIS);
      assertThat(stamp(established)).hasValue(wallMillis);
    }
  }

  @Test
  void aStallDoesNotCountAsTimeInWhichAHeldBackConnectionWasRead() {
    holdBack(40_000);
    pass(30_000);
    detector.tick(nanos, wallMillis, false);

    assertThat(stamp(established)).isEmpty();
  }

  @Test
  void aConnectionThatWasHeldBackTooLongDoesNotRecover() {
    holdBack(LONG_MILLIS);
    run(LONG_MILLIS);

    assertThat(stamp(established)).isEmpty();
  }

  private void holdBack(long millis) {
    established.setReading(false, nanos);
    run(millis);
    established.setReading(true, nanos);
  }

  private OptionalLong stamp(Stamper stamper) {
    return stamper.stamp(nanos, wallMillis);
  }

  private void pass(long millis) {
    nanos += MILLISECONDS.toNanos(millis);
    wallMillis += millis;
  }

  private void run(long millis) {
    for (long left = millis; left > 0; left -= TICK_MILLIS) {
      pass(Math.min(left, TICK_MILLIS));
      detector.tick(nanos, wallMillis, false);
    }
  }
}
