package tessera.sim.check;

import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.C;
import static tessera.sim.check.HandWrittenHistory.caughtBy;
import static tessera.sim.check.HandWrittenHistory.copy;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.Decree;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.log.Log;

/**
 * Tests the checker of installed rosters. The newcomer C completes the majority for a view, and is
 * erased before that view is delivered.
 */
final class InstalledRostersTest {
  private static final int GROUP = copy(C).group().number();
  private static final int FRAME_HEADER_BYTES = 24;
  private static final Roster BEFORE = new Roster(List.of(A, B, new ServerId("D")));
  private static final View JOINT =
      new View(
          2,
          HandWrittenHistory.view(2, A, B, C).members(),
          new Configuration(BEFORE, BEFORE.with(C)));

  private static final Roster DECREE = new Roster(1 << 20, List.of(A), true);

  private static final Roster THIRD_ERA =
      Roster.issued(3, List.of(A, C), new Decree(1, 0, 1, 1, List.of(B)));

  private static final Roster READMITTED = new Roster(DECREE.epoch() + 1, List.of(A, C), false);
  private static final View READMISSION =
      new View(4, HandWrittenHistory.view(4, A, C).members(), Configuration.of(READMITTED));
  private static final ReplicaId RESTARTED = new ReplicaId(C, 2, copy(C).group(), READMITTED);

  private final InstalledRosters checker = new InstalledRosters(new ReferenceHistory());

  @Test
  void itsWordStandsIfABadDiskHadTakenTheView() {
    sync(A, B, C);
    spoil();
    retire();
    deliver();
  }

  @Test
  void itsWordFallsIfItErasedTheView() {
    sync(A, B, C);
    retire();
    spoil();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void itsWordFallsIfItErasedAViewThatAnOldDiskHadKept() {
    sync(A, B, C);
    spoil();
    sync(C);
    retire();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  /** Seed 2039250 was blamed for this. */
  @Test
  void itsWordStandsIfAnOldDiskHadKeptOnlyTheEqualViewOfAnotherGroup() {
    sync(A, B, C);
    deliver();
    spoil();
    checker.onSynced(C, frame(Log.Namespace.GROUP, GROUP + 1));

    retire();
  }

  @Test
  void theEqualViewOfAnotherGroupDoesNotCompleteAMajority() {
    sync(A, B);
    checker.onSynced(C, frame(Log.Namespace.GROUP, GROUP + 1));

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void anIndexThatLooksLikeTheKeyOfTheGroupDoesNotCompleteAMajority() {
    long key = (long) GROUP << 2 | Log.Namespace.GROUP.ordinal();
    var batch = ByteBuffer.allocate(16_384).put(frame(Log.Namespace.GROUP, GROUP + 1));
    batch.putLong(FRAME_HEADER_BYTES - Long.BYTES, key << Byte.SIZE);
    batch.put(frame(Log.Namespace.GROUP, GROUP + 1));
    sync(A, B);
    checker.onSynced(C, batch.array());

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void aCopyThatWasSetAsideDoesNotCompleteAMajority() {
    sync(A, B);
    checker.onSynced(C, frame(Log.Namespace.SERVER, GROUP));

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void itsWordStandsIfItReadTheViewFromADamagedDisk() {
    sync(A, B, C);
    damage();
    sync(C);
    retire();
    deliver();
  }

  /** Seed 1037463 was blamed for this: a crash came before the first erasure was written. */
  @Test
  void itsWordStandsIfItReadTheViewFromTheSameDamagedDiskTwice() {
    sync(A, B, C);
    deliver();
    damage();
    sync(C);
    retire();
    damage(); // Each start on that disk reports it.
    sync(C);

    retire();
  }

  @Test
  void itsWordFallsIfItErasedAViewThatItWroteAnewAfterTheDamage() {
    sync(A, B, C);
    deliver();
    damage();
    sync(C);
    retire();
    checker.onWriting(C, record());
    sync(C);

    caughtBy(InstalledRosters.class, this::retire);
  }

  @Test
  void itsWordFallsIfItsFirstErasureIsOfAViewThatItWroteAnewAfterTheDamage() {
    sync(A, B, C);
    deliver();
    damage();
    checker.onWriting(C, record());
    sync(C);

    caughtBy(InstalledRosters.class, this::retire);
  }

  @Test
  void itsWordFallsIfItErasedTheViewBeforeTheDamage() {
    sync(A, B, C);
    retire();
    damage();
    sync(C);
    retire();
    damage();
    sync(C);
    retire();

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void itsWordFallsIfItGaveItAfterTheDamage() {
    damage();
    sync(A, B, C);
    retire();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void aBadDiskDoesNotStandInForAViewThatWasNeverSynced() {
    sync(A, B);
    spoil();
    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void earlierDamageDoesNotExcuseErasingWhatAnOldDiskHadKept() {
    damage();
    sync(A, B, C);
    spoil();
    sync(C);
    retire();

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void anEarlierBadDiskDoesNotExcuseErasingAnInstalledView() {
    spoil();
    sync(A, B, C);
    deliver();

    caughtBy(InstalledRosters.class, this::retire);
  }

  /** Seed 6216 was blamed for this. */
  @Test
  void oneThatHasLeftMayComeBackAsAGuestOnAnOldDiskAndGoAgain() {
    sync(A, B, C);
    deliver();
    leave();
    spoil();

    retire();
  }

  @Test
  void havingLeftExcusesNothingWithoutABadDiskSince() {
    spoil();
    sync(A, B, C);
    deliver();
    leave();

    caughtBy(InstalledRosters.class, this::retire);
  }

  @Test
  void havingLeftDoesNotExcuseErasingWhatAnOldDiskHadKept() {
    sync(A, B, C);
    deliver();
    leave();
    spoil();
    sync(C);

    caughtBy(InstalledRosters.class, this::retire);
  }

  @Test
  void anEarlierBadDiskDoesNotExcuseForgettingThatARosterIsOver() {
    checker.onRemembers(copy(C), 1);
    spoil();
    checker.onOpened(copy(C));
    checker.onRemembers(copy(C), 1);

    caughtBy(InstalledRosters.class, () -> checker.onOpened(copy(C)));
  }

  @Test
  void aSurvivorMayDeliverAViewThatOnlyItHolds() {
    sync(A);
    forced();

    deliver();
  }

  @Test
  void aDecreeDoesNotExcuseAViewThatNoSurvivorHolds() {
    sync(B);
    forced();

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void aDecreeExcusesNothingOnceItsOwnViewIsDelivered() {
    sync(A);
    forced();
    checker.onView(
        copy(A),
        3,
        new View(3, HandWrittenHistory.view(3, A).members(), new Configuration(DECREE, null)));

    caughtBy(InstalledRosters.class, this::deliver);
  }

  @Test
  void anOrderJustifiesOneDecree() {
    forced();
    var another = new Roster(2 * DECREE.epoch(), List.of(A), true);

    caughtBy(InstalledRosters.class, () -> checker.onBelieves(copy(A), another));
  }

  @Test
  void anIssuedEraJustifiesItsOwnRosterAlone() {
    var another = new Roster(2 * DECREE.epoch(), List.of(A), true);
    checker.onEraIssued(copy(A).group(), DECREE);
    checker.onTurnEnded(A);
    checker.onBelieves(copy(A), DECREE);

    caughtBy(InstalledRosters.class, () -> checker.onBelieves(copy(A), another));
  }

  @Test
  void aSurvivorMayEraseItselfIfItsDiskWentBadAfterTheForcedRoster() {
    forced();
    checker.onDiskSpoiled(A);

    checker.onRetired(copy(A), DECREE);
  }

  @Test
  void aDiskThatWentBadBeforeTheForcedRosterDoesNotLetASurvivorEraseItself() {
    checker.onDiskSpoiled(A);
    forced();

    caughtBy(InstalledRosters.class, () -> checker.onRetired(copy(A), DECREE));
  }

  /** Seed 600 was blamed for this. */
  @Test
  void aLogThatWasDeclaredLostMayBeErasedAfterACrash() {
    forced();
    checker.onBelieves(copy(C), DECREE);
    checker.onView(RESTARTED, 1, HandWrittenHistory.view(1, A, B, C));

    checker.onRetired(RESTARTED, READMITTED);
  }

  @Test
  void aRestartDoesNotExcuseAnErasureIfNoEarlierReplicaLearnedOfTheLoss() {
    forced();

    caughtBy(InstalledRosters.class, () -> checker.onRetired(RESTARTED, READMITTED));
  }

  @Test
  void theReplicaThatReplacesALostLogMayNotEraseItself() {
    forced();
    checker.onBelieves(copy(C), DECREE);
    var successor = new ReplicaId(C, 1, copy(C).group(), READMITTED);

    caughtBy(InstalledRosters.class, () -> checker.onRetired(successor, READMITTED));
  }

  @Test
  void aLossExcusesNoErasureAfterAFlush() {
    forced();
    checker.onBelieves(copy(C), DECREE);
    checker.onFlushed(new ReplicaId(C, 1, copy(C).group(), READMITTED));

    caughtBy(InstalledRosters.class, () -> checker.onRetired(RESTARTED, READMITTED));
  }

  @Test
  void aLossDoesNotExcuseErasingALogOfTheNewEra() {
    forced();
    checker.onBelieves(copy(C), DECREE);
    checker.onView(RESTARTED, 4, READMISSION);

    caughtBy(InstalledRosters.class, () -> checker.onRetired(RESTARTED, READMITTED));
  }

  /** Seed 52046790 was blamed for this. */
  @Test
  void aSurvivorMayEraseALogThatIsOlderThanTheSourceOfItsEra() {
    eraseLogOfEra(0, copy(C));
  }

  @Test
  void aSurvivorMayNotEraseALogOfTheSourceOrOfALaterEra() {
    caughtBy(InstalledRosters.class, () -> eraseLogOfEra(1, copy(C)));
    caughtBy(InstalledRosters.class, () -> eraseLogOfEra(2, copy(C)));
  }

  @Test
  void theSurvivorThatHasJoinedEmptyMayNotEraseItself() {
    var empty = new ReplicaId(C, 1, copy(C).group(), THIRD_ERA);

    caughtBy(InstalledRosters.class, () -> eraseLogOfEra(0, empty));
  }

  private void eraseLogOfEra(int logEra, ReplicaId survivor) {
    checker.onEraIssued(survivor.group(), THIRD_ERA);
    checker.onAwaitsEra(survivor, THIRD_ERA, logEra);
    checker.onRetired(survivor, THIRD_ERA);
  }

  private void forced() {
    checker.onForcedReconfiguration(copy(A), DECREE.servers());
    checker.onBelieves(copy(A), DECREE);
    checker.onTurnEnded(A);
  }

  private void damage() {
    checker.onDiskSpoiled(C);
    checker.onDiskDamaged(C);
    checker.onSynced(C, new byte[1]);
  }

  private void sync(ServerId... servers) {
    List.of(servers).forEach(server -> checker.onSynced(server, record()));
  }

  private static byte[] record() {
    return frame(Log.Namespace.GROUP, GROUP);
  }

  /** Returns a frame of the log that holds the view. Its flags and index are zero. */
  private static byte[] frame(Log.Namespace namespace, int ledger) {
    var out = new Encoder();
    JOINT.write(out);
    byte[] view = out.toBytes();
    int length = FRAME_HEADER_BYTES + view.length;
    long key = (long) ledger << 2 | namespace.ordinal();
    var frame = ByteBuffer.allocate(length).putInt(1).putInt(length).putLong(key << Byte.SIZE);
    return frame.putLong(0).put(view).array();
  }

  private void spoil() {
    checker.onDiskSpoiled(C);
    checker.onSynced(C, new byte[1]); // What recovery reads.
  }

  private void leave() {
    checker.onRetired(copy(C), new Roster(2, BEFORE.servers(), false));
  }

  private void retire() {
    checker.onRetired(copy(C), BEFORE);
  }

  private void deliver() {
    checker.onView(copy(A), 2, JOINT);
  }
}
