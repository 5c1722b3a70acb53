package tessera.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.replay;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Build;
import tessera.log.FrontFixture.Lane;
import tessera.sim.world.SimulatedDisk;

/** Whatever happens to the front log's files, no acknowledged record goes missing unnoticed. */
final class FrontDamageTest {
  private final FrontFixture rig = new FrontFixture(1, 2).start().getBusy();
  private final Lane lane = rig.lanes.get(0);

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void aBlankFileIsDamage(long file) {
    rig.cutPower();
    rig.front.blank(file, 0, rig.front.sizeOf(file));

    assertAllAreDamagedForGood();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void aMissingFileIsDamage(long file) {
    rig.cutPower();
    rig.front.lose(file);

    assertAllAreDamagedForGood();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void anOlderFileIsDamage(long file) {
    byte[] earlier = rig.front.readNow(file, 0, rig.front.sizeOf(file));
    confirmInFront("one", "two", "three");
    rig.cutPower();
    rig.front.putBack(file, earlier);

    assertAllAreDamagedForGood();
  }

  @Test
  void filesThatOneStartHasLackedCanBePutBack() {
    rig.cutPower();
    SimulatedDisk.Image away = rig.front.image();
    rig.front.wipe();
    rig.start().runFor(SECONDS.toNanos(1));
    assertThat(lane.ledger().wasDamaged()).isTrue();
    assertThat(rig.front.segments()).as("the files of a new front log").hasSize(2);

    rig.cutPower();
    rig.front.restore(away);
    rig.start();

    assertThat(imaged().wasDamaged()).isFalse();
    assertThat(replay(imaged())).isEqualTo(lane.appended);
  }

  @Test
  void theFilesOfAnEarlierProcessAreDamage() {
    SimulatedDisk.Image earlier = rig.front.image();
    rig.kill();
    rig.start().getBusy().cutPower();
    rig.front.restore(earlier);

    assertAllAreDamagedForGood();
  }

  @Test
  void aFlippedBitBeforeTheLastWriteIsDamage() {
    confirmInFront("flipped", "last");
    rig.cutPower();
    long position = rig.findInFront("flipped");
    rig.front.flipBit(LogOffset.segment(position), LogOffset.offset(position));

    assertAllAreDamagedForGood();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBootMarkTellsACopyThatLacksOnlyTheLatestWrite(boolean isCopy) {
    SimulatedDisk.Image earlier = rig.front.image();
    confirmInFront("latest");
    rig.kill();
    if (isCopy) {
      rig.front.restore(earlier);
    }
    long lineage = lane.lineage.id();

    rig.start();

    assertThat(lane.ledger().wasDamaged()).isEqualTo(isCopy);
    assertThat(lane.lineage.id() == lineage).isEqualTo(!isCopy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlippedBitInALastWriteThatIsKnownToBeSyncedIsDamage(boolean isInHeader) {
    confirmInFront("last");
    rig.kill();
    long position = rig.findInFront("last");
    int offset = LogOffset.offset(position);
    rig.front.flipBit(LogOffset.segment(position), isInHeader ? headerBefore(position) : offset);

    rig.start().runFor(SECONDS.toNanos(1));
    rig.cutPower();

    assertAllAreDamagedForGood();
  }

  @Test
  void aBadSectorCondemnsNothingUnlessAWriteThatIsNeededMayLieThere() {
    int harmless = 0;
    int sectors = rig.front.sizeOf(0) / rig.front.sectorBytes();
    for (int sector = 0; sector < sectors; sector++) {
      var other = new FrontFixture(1, 1).start().getBusy();
      other.cutPower();
      other.front.spoilSector(0, sector * other.front.sectorBytes());

      Lane only = other.start().lanes.get(0);

      if (!only.ledger().wasDamaged()) {
        only.assertNothingIsLost();
        assertThat(only.log.hasImages()).isFalse();
        harmless++;
      }
    }
    assertThat(harmless).isBetween(1, sectors - 1);
  }

  @Test
  void aBadSectorThatOneStartHasMetCondemnsNothingAtTheNext() {
    int sectors = rig.front.sizeOf(0) / rig.front.sectorBytes();
    for (int sector = 0; sector < sectors; sector++) {
      var other = new FrontFixture(1, 1).start().getBusy();
      other.runFor(SECONDS.toNanos(1));
      other.cutPower();
      other.front.spoilSector(0, sector * other.front.sectorBytes());

      other.start().getBusy().cutPower();

      other.start().lanes.get(0).assertNothingIsLost();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 21, 34})
  void anUnreadableLastWriteIsNoticedWhereverItLies(int earlierWrites) {
    for (int i = 0; i < earlierWrites; i++) {
      rig.confirm("earlier " + i);
    }
    rig.getBusy();

    spoilLastWrite();

    assertThat(lane.ledger().wasDamaged()).isTrue();
  }

  @Test
  void anUnreadableLastWriteIsDamageAndItsImageHasItOnceItCanBeRead() {
    spoilLastWrite();
    assertThat(lane.ledger().wasDamaged()).isTrue();
    assertThat(imaged().wasDamaged()).isTrue();
    assertThat(lane.log.readImages(Build.named("")).get(0).isFullyRead()).isFalse();
    for (int i = 1; i < 100; i++) {
      for (Lane each : rig.lanes) {
        each.log.ledger(Log.Namespace.GROUP, 2).append(i, new byte[10]);
      }
      rig.runFor(MICROSECONDS.toNanos(700));
    }

    rig.cutPower();
    rig.front.recoverSectors();
    rig.start();

    assertThat(imaged().wasDamaged()).isFalse();
    assertThat(replay(imaged())).isEqualTo(lane.appended);
  }

  @Test
  void onceItIsGivenUpItsImageHasAllBeforeIt() {
    spoilLastWrite();
    rig.runFor(SECONDS.toNanos(1));

    rig.cutPower();
    lane.disk.giveUpLastWrites();
    rig.start();

    assertThat(imaged().wasDamaged()).isFalse();
    assertThat(replay(imaged())).isEqualTo(lane.appended.subList(0, lane.appended.size() - 1));
  }

  @Test
  void anUnreadableTornBatchThatIsGivenUpLosesNothingThatTheFrontLogHas() {
    lane.disk.stall(true);
    rig.runUntil(() -> lane.log.pendingForNanos() > 0);
    lane.append("after the torn batch");
    rig.runUntil(lane::isAcknowledged);
    rig.cutPower();
    lane.disk.stall(false);
    assertThat(lane.disk.spoilTornWrite()).isTrue();
    rig.start().runFor(SECONDS.toNanos(1));

    rig.cutPower();
    lane.disk.giveUpLastWrites();
    rig.start();

    assertThat(replay(lane.log.hasImages() ? imaged() : lane.ledger())).isEqualTo(lane.appended);
  }

  @Test
  void anUnreadableTornBatchIsNoDamageIfTheFrontLogHasAllOfIt() {
    lane.disk.stall(true);
    rig.runUntil(() -> lane.log.pendingForNanos() > 0);
    lane.append("after the torn batch");
    rig.runUntil(lane::isAcknowledged);
    rig.cutPower();
    lane.disk.stall(false);
    assertThat(lane.disk.spoilTornWrite()).isTrue();

    rig.start();

    lane.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsSealedUnderLoadNeedsNeitherTheFilesNorItsLastBatch(boolean isRebooted) {
    while (!lane.log.seal()) {
      lane.append("late " + lane.appended.size());
      rig.runFor(MICROSECONDS.toNanos(100));
    }
    rig.kill();
    rig.front.wipe();
    if (isRebooted) {
      rig.cutPower();
      lane.disk.flipBitInLastWrite();
    }

    rig.start();

    lane.assertNothingIsLost();
  }

  /** The other log has overwritten the files meanwhile. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogAtRestNeedsNeitherTheFilesNorItsLastBatch(boolean isLastBatchDamaged) {
    Lane other = rig.lanes.get(1);
    for (int i = 0; i < 500; i++) {
      other.append("busy");
      rig.runUntil(other::isAcknowledged);
    }
    rig.cutPower();
    rig.front.wipe();
    if (isLastBatchDamaged) {
      lane.disk.flipBitInLastWrite();
    }

    rig.start();

    lane.assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
  void aDamagedLastBatchNeverHidesWhatTheFrontLogHasAfterIt(int records) {
    rig.runFor(SECONDS.toNanos(1));
    long writes = rig.frontWrites();
    for (int i = 0; i < records || rig.frontWrites() == writes; i++) {
      lane.append("record " + i);
      rig.runUntil(lane::isAcknowledged);
    }
    rig.cutPower();
    lane.disk.flipBitInLastWrite();

    rig.start();

    if (!lane.ledger().wasDamaged()) {
      lane.assertNothingIsLost();
    }
  }

  @Test
  void filesThatAreDestroyedWhileItRunsAcknowledgeNothingMoreAndAreUsedAgainLater() {
    lane.disk.stall(true);
    lane.append("in flight");
    rig.runFor(1);
    rig.front.destroy(0, 0);
    rig.front.destroy(1, 0);

    rig.runFor(SECONDS.toNanos(1));
    assertThat(lane.isAcknowledged()).isFalse();

    lane.disk.stall(false);
    rig.getBusy().cutPower();
    rig.start().lanes.forEach(Lane::assertNothingIsLost);
  }

  private void confirmInFront(String... records) {
    for (String record : records) {
      lane.append(record);
      rig.runUntil(lane::isAcknowledged);
      rig.findInFront(record);
    }
  }

  private int headerBefore(long position) {
    int sectorBytes = rig.front.sectorBytes();
    int offset = LogOffset.offset(position) / sectorBytes * sectorBytes;
    while (FrontWrite.at(rig.front, LogOffset.segment(position), offset).isEmpty()) {
      offset -= sectorBytes;
    }
    return offset;
  }

  private void spoilLastWrite() {
    confirmInFront("last");
    rig.cutPower();
    rig.front.spoilLastWrite();
    rig.start();
  }

  /** No crash of the next processes may hide the damage, and the front log must work again. */
  private void assertAllAreDamagedForGood() {
    for (int micros = 0; micros < 100_000; micros = 2 * micros + 100) {
      rig.start();
      assertThat(rig.lanes).allMatch(each -> each.ledger().wasDamaged());
      rig.runFor(MICROSECONDS.toNanos(micros));
      rig.cutPower();
    }
    rig.start();
    for (Lane each : rig.lanes) {
      each.appended.subList(each.records().size(), each.appended.size()).clear();
      each.acknowledged = each.appended.size();
    }
    rig.getBusy();
  }

  private Ledger imaged() {
    Log image = lane.log.readImages(Build.named("")).get(0).log();
    return requireNonNull(image).ledger(Log.Namespace.GROUP, 1);
  }
}
