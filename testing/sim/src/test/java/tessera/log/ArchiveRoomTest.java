package tessera.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.archive.Retention;
import tessera.archive.SharedRoom;
import tessera.log.ArchiveFixture.Owner;
import tessera.sim.check.Violation;

/** Tests that entries give way only to the share of the disk, and no further than it demands. */
final class ArchiveRoomTest {
  private final ArchiveFixture archive = new ArchiveFixture(1, 2);
  private final Owner busy = archive.owners.get(0);
  private final Owner quiet = archive.owners.get(1);

  @Test
  void largeOldEntriesAreCutByTheirOwnSize() {
    busy.append(50, 4_000);
    busy.append(2_000, 10);
    archive.awaitUpkeep();
    long size = archive.folder.usedBytes();

    archive.folder.allow(size);
    archive.awaitUpkeep();

    assertThat(busy.stream.first()).isBetween(2L, 10L);
    assertThat(archive.folder.usedBytes()).isBetween(size * 80 / 100, size * 94 / 100);
    busy.assertHoldsAllFrom(busy.stream.first());
  }

  @Test
  void entriesThatRestartsHaveWrittenAgainCountOnce() {
    archive.folder.allow(200_000);
    busy.append(100, 1_000);
    for (int i = 0; i < 3; i++) {
      archive.restart();
      archive.awaitUpkeep();
    }

    busy.assertHoldsAllFrom(1);
  }

  @Test
  void anotherProgramThatFillsTheDiskCostsNoEntry() {
    archive.rig.disk.setCapacity(1_000_000);
    interleave();

    archive.rig.disk.setFull(true);
    archive.awaitUpkeep();

    assertThat(archive.metric("archive_full_percent")).isEqualTo(100);
    archive.owners.forEach(owner -> owner.assertHoldsAllFrom(1));
  }

  @Test
  void besideOtherFilesTheArchiveStopsGrowingBeforeTheDiskIsFull() {
    long otherBytes = 3_000_000;
    archive.rig.disk.setCapacity(otherBytes + 2_000_000);
    archive.addOtherFile((int) otherBytes);
    for (int round = 0; round < 10; round++) {
      interleave();
    }

    assertThat(archive.rig.log.isExhausted()).isFalse();
    assertThat(archive.folder.usedBytes() - otherBytes).isBetween(500_000L, 750_000L);
    busy.assertHoldsAllFrom(busy.stream.first());
    quiet.assertHoldsAllFrom(1);
  }

  @Test
  void aRestartBesideOtherFilesCostsNoEntry() {
    archive.rig.disk.setCapacity(2_000_000);
    interleave();
    archive.owners.forEach(Owner::checkpoint);
    archive.addOtherFile(1_500_000);
    archive.awaitUpkeep();

    archive.restart();
    archive.awaitUpkeep();

    archive.owners.forEach(owner -> owner.assertHoldsAllFrom(1));
  }

  @Test
  void refusalsThatFreedRoomDoesNotEndCostNoFurtherEntries() {
    refuseAllWritesForMinutes();

    assertThat(busy.stream.first()).isLessThan(60);
  }

  @Test
  void refusalsThatAreNotThoseOfAQuotaCostNoEntry() {
    refuseAllWritesForMinutes();

    busy.assertHoldsAllFrom(1);
  }

  private void refuseAllWritesForMinutes() {
    archive.rig.disk.setCapacity(100_000_000);
    busy.append(200, 70_000);
    archive.awaitUpkeep();

    archive.folder.setQuota(0);
    busy.append(1, 100);
    for (int i = 0; i < 10; i++) {
      archive.awaitUpkeep();
    }
  }

  @Test
  void aPackThatCannotBeRewrittenKeepsItsWantedEntries() {
    interleave();

    archive.rig.disk.setFull(true);
    archive.folder.allow(100_000);
    archive.awaitUpkeep();

    assertThat(busy.stream.first()).isGreaterThan(100);
    quiet.assertHoldsAllFrom(1);
  }

  @Test
  void aStreamThatIsKeptForEverNeitherGivesWayNorCrowdsOthersOut() {
    busy.retention = Retention.FOR_EVER;
    interleave();

    archive.folder.allow(100_000);
    archive.awaitUpkeep();

    archive.owners.forEach(owner -> owner.assertHoldsAllFrom(1));
  }

  @Test
  void theLanesOfAServerShareOneRoomAndOneLimit() {
    var room = SharedRoom.of(4);
    List<ArchiveFixture> lanes =
        IntStream.range(0, 4).mapToObj(i -> new ArchiveFixture(i, 1, () -> room.get(i))).toList();
    lanes.forEach(lane -> lane.folder.allow(250_000));
    lanes.forEach(lane -> lane.owners.get(0).append(50, 1_000));
    runTogether(lanes);
    assertThat(lanes).allMatch(lane -> lane.metric("archive_full_percent") >= 80);

    Owner largest = lanes.get(0).owners.get(0);
    largest.append(50, 1_000);
    runTogether(lanes);

    assertThat(largest.stream.first()).isBetween(30L, 50L);
    lanes.subList(1, 4).forEach(lane -> lane.owners.get(0).assertHoldsAllFrom(1));
  }

  @Test
  void underAQuotaTheOldestEntriesMakeRoomForNewOnes() {
    archive.rig.disk.setCapacity(100_000_000);
    archive.folder.setQuota(1_000_000);
    for (int round = 0; round < 6; round++) {
      busy.append(3, 70_000);
      archive.awaitUpkeep();
    }

    assertThat(archive.metric("archive_backlog_bytes")).isZero();
    assertThat(busy.stream.first()).isBetween(4L, 10L);
    busy.assertHoldsAllFrom(busy.stream.first());
  }

  @Test
  void theyDoSoIfTheLogTakesOverHalfOfTheQuota() {
    archive.rig.disk.setCapacity(100_000_000);
    archive.rig.group(1).checkpoint(1, new byte[1_100_000], List.of());
    archive.rig.sync();

    underAQuotaTheOldestEntriesMakeRoomForNewOnes();
  }

  @Test
  void aQuotaThatOtherFilesHaveUsedUpCostsNoEntry() {
    archive.rig.disk.setCapacity(100_000_000);
    archive.folder.setQuota(archive.rig.disk.usedBytes() / 2);
    busy.append(100, 1_000);
    archive.awaitUpkeep();

    assertThat(archive.rig.log.isExhausted()).isTrue();
    busy.assertHoldsAllFrom(1);
  }

  @Test
  void aQuotaOnAVolumeOfOtherUsersRaisesTheAlert() {
    reachAQuotaBesideOtherUsers();

    assertThat(archive.metric("archive_full_percent")).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows whether the other files count against the same quota",
      withExceptions = Violation.class)
  void underAQuotaOnAVolumeOfOtherUsersTheOldestEntriesMakeRoom() {
    reachAQuotaBesideOtherUsers();

    long waiting = archive.metric("archive_backlog_bytes");
    Violation.require(waiting == 0, "old history gives way", "%d bytes wait", waiting);
  }

  private void reachAQuotaBesideOtherUsers() {
    archive.rig.disk.setCapacity(100_000_000);
    archive.addOtherFile(10_000_000);
    archive.folder.setQuota(11_000_000);
    for (int round = 0; round < 6; round++) {
      busy.append(3, 70_000);
      archive.awaitUpkeep();
    }
  }

  @Test
  void aLackOfInodesCostsNoEntry() {
    archive.rig.disk.setCapacity(100_000_000);
    interleave();
    archive.folder.setUnwritable(true);
    interleave();

    assertThat(archive.rig.log.isExhausted()).isTrue();
    archive.owners.forEach(owner -> owner.assertHoldsAllFrom(1));
  }

  @Test
  void theLogCarriesProtectedEntriesForAsLongAsNoPackCanBeWritten() {
    archive.folder.setUnwritable(true);
    quiet.append(3, 100);
    quiet.checkpoint();
    archive.awaitUpkeep();
    for (int index = 1; index <= 500; index++) {
      archive.rig.group(1).checkpoint(index, new byte[1_800], List.of());
      archive.rig.sync();
    }
    archive.awaitUpkeep();
    assertThat(archive.rig.disk.segments()).hasSizeLessThan(12);

    archive.restart();

    quiet.assertHoldsAllFrom(1);
  }

  @Test
  void entriesThatNeitherAPackNorTheLogHasRoomForAllowNoCheckpoint() {
    archive.awaitUpkeep();
    archive.rig.disk.setFull(true);
    busy.append(100, 1_000);

    assertThat(busy.stream.protect()).isFalse();
  }

  @Test
  void aFullDiskFreesNoSegmentThatIsKept() {
    archive.rig.log.keepSegmentsFrom(0, unused -> {});
    archive.rig.disk.setCapacity(200_000);
    for (int index = 1; !archive.rig.log.isDiskFull(); index++) {
      archive.rig.group(1).checkpoint(index, new byte[1_800], List.of());
      archive.rig.sync();
    }
    archive.awaitUpkeep();

    assertThat(archive.rig.disk.segments()).contains(0L);
  }

  @Test
  void entriesExpireOnAServerThatRestartsEveryFewMinutes() {
    busy.retention = new Retention(SECONDS.toMillis(600), Long.MAX_VALUE, true);
    busy.append(5, 100);
    busy.checkpoint();

    for (int restarts = 0; restarts < 6; restarts++) {
      archive.rig.runFor(SECONDS.toNanos(200));
      archive.restart();
    }

    assertThat(busy.stream.first()).isEqualTo(6);
  }

  private void interleave() {
    for (int round = 0; round < 50; round++) {
      quiet.append(1, 50);
      busy.append(5, 1_000);
    }
    archive.awaitUpkeep();
  }

  private static void runTogether(List<ArchiveFixture> lanes) {
    for (int second = 0; second < 30; second++) {
      lanes.forEach(lane -> lane.rig.runFor(SECONDS.toNanos(1)));
    }
  }
}
