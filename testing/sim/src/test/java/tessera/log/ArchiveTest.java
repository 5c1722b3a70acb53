package tessera.log;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.archive.ArchiveSettings;
import tessera.archive.EntryPage;
import tessera.archive.Retention;
import tessera.log.ArchiveFixture.Owner;
import tessera.sim.world.SimulatedArchive;

/** Tests the archive together with the log that protects its newest entries. */
final class ArchiveTest {
  private final ArchiveFixture archive = new ArchiveFixture(1, 3);
  private final Owner busy = archive.owners.get(0);
  private final Owner quiet = archive.owners.get(1);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEntryOutlivesMergesAndPowerLossesAndTheLatestCopyCounts(long seed) {
    appendRewindAndRestart(new ArchiveFixture(seed, 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thatAlsoHoldsForReadsFromMemory(long seed) {
    var model = new ArchiveFixture(seed, 6);
    model.allowsMemory = true;
    appendRewindAndRestart(model);
  }

  private static void appendRewindAndRestart(ArchiveFixture model) {
    var random = model.rig.random;
    for (int step = 0; step < 500; step++) {
      Owner owner = model.owners.get(random.nextInt(1 + random.nextInt(6)));
      switch (random.nextInt(30)) {
        case 0 -> model.restart();
        case 1 -> owner.rewind();
        case 2 -> model.owners.get(5).erase();
        case 3, 4, 5 -> model.rig.runFor(MILLISECONDS.toNanos(random.nextInt(3_000)));
        case 6, 7, 8, 9 -> owner.checkpoint();
        case 10 -> owner.assertHoldsAllFrom(1);
        default -> owner.append(1 + random.nextInt(20), random.nextInt(300));
      }
    }
    model.awaitUpkeep();

    for (Owner owner : model.owners) {
      assertThat(owner.stream.missing().ranges()).isEmpty();
      owner.assertHoldsAllFrom(1);
    }
    assertThat(model.folder.names()).hasSizeLessThan(25);
  }

  @Test
  void theNewestPackCanBeReadFromMemory() {
    var model = new ArchiveFixture(1, 1);
    model.allowsMemory = true;
    model.owners.get(0).append(3, 200);
    model.awaitUpkeep();
    assertThat(model.folder.names()).hasSize(1);
    model.owners.get(0).append(3, 200);

    model.folder.setReadErrors(SimulatedArchive.ReadErrors.ALL);

    model.owners.get(0).assertHoldsAllFrom(1);
  }

  @Test
  void aMergeKeepsTheBlocksOfABusyStreamAsTheyAre() {
    var model = new ArchiveFixture(1, 3);
    var bodies = new ArrayList<byte[]>();
    for (int pack = 0; pack < ArchiveSettings.small().fanIn(); pack++) {
      model.owners.get(0).append(1, 50);
      model.owners.get(1).append(3, 200);
      model.owners.get(2).append(1, 50);
      int packs = model.folder.names().size();
      model.rig.runUntil(() -> model.folder.names().size() > packs);
      bodies.add(model.folder.image().get((pack + 1) + "-" + (pack + 1) + ".pack"));
    }
    model.rig.runUntil(() -> model.folder.names().size() == 1);

    byte[] merged = model.folder.image().values().iterator().next();
    for (byte[] body : bodies) {
      assertThat(longestRunInCommon(body, merged)).isGreaterThan(3 * 200);
    }
    model.owners.forEach(owner -> owner.assertHoldsAllFrom(1));
  }

  private static int longestRunInCommon(byte[] one, byte[] other) {
    int longest = 0;
    for (int i = 0; i < one.length; i++) {
      for (int j = 0; j < other.length; j++) {
        longest = Math.max(longest, Arrays.mismatch(one, i, one.length, other, j, other.length));
      }
    }
    return longest;
  }

  @Test
  void aLongMergeRestsBetweenItsSteps() {
    var model = new ArchiveFixture(1, 1);
    for (int pack = 0; pack < ArchiveSettings.small().fanIn(); pack++) {
      model.awaitUpkeep();
      model.owners.get(0).append(new byte[1 << 20]); // Each takes a step.
    }
    long start = model.rig.clock().nanos();

    model.rig.runUntil(() -> model.folder.names().size() == 1);

    assertThat(model.rig.clock().nanos() - start).isGreaterThan(3 * MILLISECONDS.toNanos(30));
    model.owners.get(0).assertHoldsAllFrom(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void damageIsFoundWithoutAnyReadAndIsMended(long seed) {
    var model = new ArchiveFixture(seed, 3);
    for (int round = 0; round < 20; round++) {
      model.owners.forEach(owner -> owner.append(10, 100));
    }
    model.owners.forEach(Owner::checkpoint);
    model.awaitUpkeep();
    List<String> files = model.folder.names();
    model.folder.damage(files.get(model.rig.random.nextInt(files.size())), model.rig.random);
    if (seed % 2 == 0) {
      model.restart();
    }

    model.awaitUpkeep();
    model.owners.forEach(Owner::mend);
    model.awaitUpkeep();
    model.restart();

    model.owners.forEach(owner -> owner.assertHoldsAllFrom(1));
  }

  @Test
  void whenRoomIsShortOnlyTheLargestStreamLosesEntries() {
    archive.folder.allow(200_000);
    for (int round = 0; round < 200; round++) {
      quiet.append(1, 100);
      busy.append(50, 100);
      archive.rig.runFor(MILLISECONDS.toNanos(500));
      assertThat(archive.folder.usedBytes()).isLessThan(200_000);
    }
    archive.awaitUpkeep();

    quiet.assertHoldsAllFrom(1);
    assertThat(busy.entries.size() - busy.stream.first()).isBetween(1_100L, 1_700L);
    busy.assertHoldsAllFrom(busy.stream.first());
    assertThat(archive.metric("archive_edits_cut_total")).isEqualTo(busy.stream.first() - 1);
  }

  @Test
  void expiredEntriesGoForGoodAndFreeTheirRoom() {
    quiet.append(10, 100);
    busy.append(1_000, 100);
    busy.checkpoint();
    busy.retention = new Retention(1_000, 1_900, true);
    archive.rig.runFor(HOURS.toNanos(1));
    archive.awaitUpkeep();
    long first = busy.stream.first();
    busy.retention = Retention.UNKNOWN;
    archive.restart();
    archive.awaitUpkeep();

    assertThat(first).isBetween(885L, 900L);
    assertThat(busy.stream.expiredThrough()).isEqualTo(first - 1);
    busy.assertHoldsAllFrom(first);
    assertThat(busy.read(first - 2, 10)).isEmpty();
    assertThat(busy.stream.missing().ranges()).isEmpty();
    quiet.assertHoldsAllFrom(1);
    assertThat(archive.folder.usedBytes()).isLessThan(30_000);
  }

  @Test
  void theEntriesOfManyStreamsThatBeganTogetherAllExpire() {
    var model = new ArchiveFixture(1, 50);
    for (Owner owner : model.owners) {
      owner.append(20, 100);
      owner.checkpoint();
      owner.retention = new Retention(1_000, 1_900, true);
    }

    model.rig.runFor(HOURS.toNanos(1));
    model.awaitUpkeep();

    assertThat(model.owners).allMatch(owner -> owner.stream.expiredThrough() > 0);
  }

  @Test
  void anErasedStreamFreesItsRoom() {
    busy.append(1_000, 100);
    busy.erase();
    archive.awaitUpkeep();

    assertThat(archive.folder.names()).isEmpty();
  }

  @Test
  void aDiskThatAnotherProgramFillsForAWhileCostsASmallArchiveNothing() {
    busy.append(500, 100);
    archive.rig.disk.setFull(true);
    busy.append(500, 100);
    archive.awaitUpkeep();
    assertThat(archive.metric("archive_failing")).isOne();
    busy.assertHoldsAllFrom(1);

    archive.rig.disk.setFull(false);
    archive.awaitUpkeep();
    busy.checkpoint();
    archive.restart();

    assertThat(archive.metric("archive_backlog_bytes")).isZero();
    busy.assertHoldsAllFrom(1);
  }

  @Test
  void theArchiveLeavesTheLogItsRoomOnASmallDisk() {
    archive.rig.disk.setCapacity(300_000);
    Ledger group = archive.rig.group(1);
    for (int index = 1; index <= 500; index++) {
      group.checkpoint(index, new byte[1_000], List.of());
      busy.append(20, 100);
      archive.rig.runFor(MILLISECONDS.toNanos(100));
      assertThat(archive.rig.log.isDiskFull()).isFalse();
    }

    assertThat(busy.entries.size() - busy.stream.first()).isGreaterThan(400);
  }

  @Test
  void theLogKeepsProtectedEntriesUntilTheyAreInAPack() {
    quiet.append(3, 100);
    quiet.checkpoint();
    for (int index = 1; index <= 100; index++) {
      archive.rig.group(1).checkpoint(index, new byte[1_800], List.of());
      archive.rig.sync();
    }
    assertThat(archive.folder.names()).isEmpty();

    archive.restart();

    quiet.assertHoldsAllFrom(1);
  }

  @Test
  void aCheckpointOnAFullDiskStillProtectsItsEntries() {
    archive.awaitUpkeep();
    archive.rig.disk.setFull(true);
    for (int index = 1; !archive.rig.log.isDiskFull(); index++) {
      archive.rig.group(1).append(index, new byte[1_000]);
      quiet.append(1, 100);
    }
    quiet.checkpoint();

    archive.restart();

    quiet.assertHoldsAllFrom(1);
  }

  @Test
  void filesThatCannotBeOpenedForAWhileAreNotTakenForDamaged() {
    busy.append(500, 100);
    archive.folder.setUnavailable(true);
    var outcomes = new ArrayList<String>();
    busy.stream.read(
        new EntryPage(0, 1, 1), () -> outcomes.add("page"), () -> outcomes.add("failure"));
    archive.awaitUpkeep();
    archive.folder.setUnavailable(false);
    archive.awaitUpkeep();

    assertThat(outcomes).containsExactly("failure");
    busy.assertHoldsAllFrom(1);
  }
}
