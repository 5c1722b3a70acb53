package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.base.Formats;
import tessera.base.UnknownFormatException;
import tessera.log.Log.Namespace;
import tessera.runtime.Disk;
import tessera.sim.world.SimulatedDisk;

/** Tests the log's recovery from torn writes and from corrupt disks. */
final class LogRecoveryTest {
  private static final int SEGMENT_BYTES = LogSettings.small().segmentBytes();

  private final LogFixture rig = new LogFixture(1, LogSettings.small());

  @Test
  void aTornTailIsCutOffAndTheLedgerStaysIntact() {
    appendAndSync(1, "kept");
    appendAndSync(1, "torn");
    rig.corrupt("torn");

    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("kept");
    assertThat(rig.group(1).wasDamaged()).isFalse();
    assertThat(rig.metric("log_torn_tails_total")).isOne();
  }

  @Test
  void oneUnreadableSectorAfterTheLastBatchIsATornWriteOnlyOnceItIsGivenUp() {
    appendAndSync(1, "kept");
    appendAndSync(1, "torn");
    spoilSectors("torn", 1);

    rig.restart();
    assertThat(rig.group(1).wasDamaged()).isTrue();
    appendAndSync(1, "next");
    Ledger imaged = rig.giveUpLastWrite().ledger(Log.Namespace.GROUP, 1);

    assertThat(replay(rig.group(1))).containsExactly("kept", "next");
    assertThat(replay(imaged)).containsExactly("kept");
    assertThat(imaged.wasDamaged()).isFalse();
  }

  @Test
  void unreadableSectorsOfAWriteWhoseFirstSectorIsBlankAreATornWrite() {
    appendAndSync(1, "kept");
    int sector = rig.disk.sectorBytes();
    int next = (LogOffset.offset(rig.find("kept")) / sector + 1) * sector;
    rig.disk.crash();
    rig.disk.spoilSector(0, next + sector);
    rig.disk.spoilSector(0, next + 2 * sector);
    rig.disk.spoilSector(0, next + 5 * sector);

    rig.restart();
    assertThat(rig.group(1).wasDamaged()).isFalse();
    appendAndSync(1, "next");
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("kept", "next");
    assertThat(rig.group(1).wasDamaged()).isFalse();
  }

  @Test
  void unreadableSectorsAtTheStartOfTheNextSegmentAreDamage() {
    rig.settle();
    while (rig.disk.readNow(1, 0, 1)[0] == 0) {
      appendAndSync(1, "x".repeat(rig.disk.sectorBytes()));
    }
    rig.settle();
    for (int i = 0; i < 4; i++) {
      rig.disk.spoilSector(1, i * rig.disk.sectorBytes());
    }

    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isTrue();
  }

  @Test
  void unreadableSectorsThatCouldHideABatchAndItsSealAreDamage() {
    appendAndSync(1, "kept");
    appendAndSync(1, "confirmed");
    rig.settle();
    spoilSectors("confirmed", 2);

    rig.restart();
    assertThat(rig.group(1).wasDamaged()).isTrue();
    rig.settle();
    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isTrue();
    assertThat(replay(rig.group(1))).containsExactly("kept");
  }

  @Test
  void aLastWriteCostsNoOtherLedgerHoweverManyOfItsSectorsAreUnreadable() {
    appendAndSync(1, "kept");
    for (int round = 1; round <= 6; round++) {
      var unused = rig.inNewestFormat();
      appendAndSync(1, "torn" + "x".repeat(2 * rig.disk.sectorBytes()));
      spoilSectors("torn", 3);
      if (round > 2) {
        // The copy of the mark still lists the write.
        int slotBytes = (Disk.MARK_SLOTS - slotOfLatestMark()) * rig.disk.sectorBytes();
        rig.disk
            .segments()
            .forEach(it -> rig.disk.spoilSector(it, rig.disk.sizeOf(it) - slotBytes));
      }

      rig.restart();
      assertThat(damaged()).containsExactly(1);
      appendAndSync(2, "next");
    }

    rig.restart();
    assertThat(replay(rig.group(1))).containsExactly("kept");
    assertThat(replay(rig.group(2))).hasSize(6);
    assertThat(damaged()).containsExactly(1);
  }

  @Test
  void unreadableSectorsThatCouldHideABatchAndItsSealAreDamageWhicheverMarksAreLost() {
    appendAndSync(1, "kept", "confirmed");
    rig.settle();
    spoilSectors("confirmed", 2);
    SimulatedDisk.Image spoiled = rig.disk.image();

    for (List<Integer> slots : List.of(List.of(0), List.of(1), List.of(0, 1))) {
      rig.disk.restore(spoiled);
      slots.forEach(rig.disk::loseMark);
      rig.restart();

      assertThat(damaged()).as("without the marks in %s", slots).containsExactly(1);
    }
  }

  @Test
  void aBatchAndItsSealThatAreWipedOutAreDamage() {
    appendAndSync(1, "kept", "confirmed");
    rig.settle();
    long position = rig.find("confirmed");
    int sector = rig.disk.sectorBytes();
    rig.overwrite(position - position % sector, new byte[2 * sector]);

    rig.restart();
    assertThat(damaged()).containsExactly(1);

    rig.group(1).putState(bytes("not intact"));
    appendAndSync(1, "again");
    rig.restart();
    assertThat(damaged()).isEmpty();
    assertThat(replay(rig.group(1))).containsExactly("kept", "again");
  }

  private int slotOfLatestMark() {
    long first = ByteBuffer.wrap(rig.disk.readMarkCopy(0)).getLong();
    return first > ByteBuffer.wrap(rig.disk.readMarkCopy(1)).getLong() ? 0 : 1;
  }

  @Test
  void aBadBatchWhoseSuccessorIsUnreadableIsDamage() {
    appendAndSync(1, "kept");
    appendAndSync(1, "x".repeat(rig.disk.sectorBytes()) + "confirmed");
    rig.settle();
    spoilSectors("confirmed", 2);

    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isTrue();
  }

  @Test
  void sectorsThatBecomeReadableAgainDoNotHideWhatWasWrittenMeanwhile() {
    appendAndSync(1, "kept");
    for (int i = 0; i < 5; i++) {
      appendAndSync(1, "hidden " + i);
    }
    rig.settle();
    long position = rig.find("hidden 0");
    position -= position % rig.disk.sectorBytes();
    byte[] hidden = rig.disk.readNow(0, LogOffset.offset(position), 6 * rig.disk.sectorBytes());
    spoilSectors("hidden 0", 6);
    rig.restart();
    appendAndSync(2, "later");
    rig.settle();

    rig.overwrite(position, hidden);
    rig.restart();

    assertThat(rig.group(1).wasDamaged()).isTrue();
    assertThat(replay(rig.group(2))).containsExactly("later");
  }

  private void spoilSectors(String text, int count) {
    long position = rig.find(text);
    for (int i = 0; i < count; i++) {
      rig.disk.spoilSector(
          LogOffset.segment(position), LogOffset.offset(position) + i * rig.disk.sectorBytes());
    }
  }

  @Test
  void aTornWriteHarmsNothingThatWasSyncedBeforeIt() {
    rig.disk.garbleEveryTornWrite();
    for (int group = 1; group <= 50; group++) {
      appendAndSync(group, "kept");
      rig.group(0).putState(bytes("under way"));
      rig.log.flush();

      rig.restart();

      assertThat(replay(rig.group(group))).containsExactly("kept");
      assertThat(rig.metric("log_flaws_total")).isZero();
    }
  }

  @Test
  void aDeviceThatWritesFourSectorsAtOnceTearsNothingThatWasSynced() {
    rig.disk.writeAtOnce(4);
    rig.restart();

    aTornWriteHarmsNothingThatWasSyncedBeforeIt();
  }

  @Test
  void aFlippedBitInThePaddingBetweenBatchesIsNoDamage() {
    appendAndSync(1, "first");
    appendAndSync(1, "second");
    int sectorBytes = rig.disk.sectorBytes();
    for (int end = sectorBytes; end <= 4 * sectorBytes; end += sectorBytes) {
      rig.disk.flipBit(0, end - 1);
    }

    rig.restart();
    appendAndSync(1, "third");
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("first", "second", "third");
    assertThat(rig.metric("log_flaws_total")).isZero();
  }

  @Test
  void aLogWhoseBatchesShareSectorsIsReadAndGoesOnInAFreshSector() {
    // A rig that begins with the tiniest segments has sectors of only a few bytes.
    var packed = new LogFixture(2, new LogSettings(512, 128, 1, 1 << 20, 1 << 20, 1, 1, 1));
    packed.disk.wipe();
    packed.restartWith(LogSettings.small());
    for (int index = 1; index <= 2; index++) {
      packed.group(1).append(index, bytes("old " + index));
      packed.sync();
    }
    assertThat(packed.find("old 2")).isLessThan(rig.disk.sectorBytes());
    rig.disk.restore(packed.disk.image());
    rig.disk.segments().forEach(each -> rig.disk.truncate(each, SEGMENT_BYTES)); // No trailers.
    rig.disk.garbleEveryTornWrite();

    rig.restart();
    rig.group(1).append(3, bytes("torn"));
    rig.log.flush();
    rig.restart();
    appendAndSync(1, "new");
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("old 1", "old 2", "new");
    assertThat(damaged()).isEmpty();
  }

  @Test
  void aCutTailStaysCutEvenIfItsMissingBytesTurnUp() {
    appendAndSync(1, "kept");
    appendAndSync(1, "torn");
    long torn = rig.find("torn");
    rig.corrupt("torn");
    rig.restart();
    appendAndSync(2, "later");

    rig.overwrite(torn, bytes("torn"));
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("kept");
    assertThat(replay(rig.group(2))).containsExactly("later");
    assertThat(damaged()).isEmpty();
  }

  @Test
  void twoTornWritesToOnePlaceDoNotMakeAWholeBatch() {
    appendAndSync(1, "kept");
    SimulatedDisk.Image before = rig.disk.image();
    appendAndSync(1, "aaaa");
    long frame = rig.find("aaaa") - LogFrame.HEADER_BYTES;
    byte[] firstTry = rig.disk.readNow(0, LogOffset.offset(frame), LogFrame.HEADER_BYTES + 4);
    rig.disk.restore(before);
    rig.restart();
    appendAndSync(1, "bbbb");

    rig.overwrite(frame, firstTry);
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("kept");
  }

  @Test
  void rotInTheLastBatchOfAnIdleLogIsNotTakenForATornTail() {
    appendAndSync(1, "kept");
    appendAndSync(1, "rots");
    rig.settle();
    rig.corrupt("rots");

    rig.restart();

    assertThat(damaged()).containsExactly(1);
  }

  @Test
  void noSingleBadBitIsSilentOrCostsMoreThanOneLedger() {
    for (int index = 1; index <= 2; index++) {
      for (int group = 1; group <= 3; group++) {
        rig.group(group).append(index, bytes("record " + index));
      }
      rig.sync();
    }
    rig.settle();
    SimulatedDisk.Image sound = rig.disk.image();
    int end = LogOffset.offset(rig.find("record 2")) + 2 * BatchHeader.BYTES;

    for (int offset = 0; offset < end; offset++) {
      rig.disk.restore(sound);
      rig.disk.flipBit(0, offset);
      rig.restart();

      assertThat(damaged()).hasSizeLessThanOrEqualTo(1);
      for (int group = 1; group <= 3; group++) {
        assertThat(rig.group(group).wasDamaged())
            .as("group %d, offset %d", group, offset)
            .isEqualTo(!replay(rig.group(group)).equals(List.of("record 1", "record 2")));
      }
    }
  }

  @Test
  void aTornManifestDoesNotBlindLaterRecoveries() {
    appendAndSync(2, "bystander");
    appendAndSync(1, "rots", "torn");
    long tornManifest = rig.find("rots") + "rots".length() + BatchHeader.BYTES;
    rig.disk.flipBit(0, LogOffset.offset(tornManifest));
    rig.restart();
    rig.settle();
    rig.corrupt("rots");

    rig.restart();

    assertThat(damaged()).containsExactly(1);
  }

  @Test
  void aStretchLostAtTheLogsHeadIsNoticed() {
    rig.history(1).putState(bytes("lost"));
    rig.sync();
    rig.history(1).append(1, bytes("salvaged"));
    rig.settle();
    rig.overwrite(0, new byte[LogOffset.offset(rig.find("salvaged")) - LogFrame.HEADER_BYTES]);

    rig.restart();

    assertThat(rig.history(1).wasDamaged()).isTrue();
    assertThat(replay(rig.history(1))).containsExactly("salvaged");
  }

  @Test
  void aLedgerWhoseOnlyChangeIsDamagedIsNotReportedAbsent() {
    rig.group(1).putState(bytes("promise"));
    rig.settle();
    rig.corrupt("promise");

    rig.restart();

    assertThat(damaged()).containsExactly(1);
    assertThat(rig.group(1).state()).isNull();
  }

  @Test
  void damageIsReportedUntilANewStateAndThenNeverAgain() {
    appendAndSync(1, "kept", "rots", "void");
    rig.corrupt("rots");
    rig.restart();
    appendAndSync(1, "second");
    rig.restart();
    assertThat(damaged()).containsExactly(1);

    rig.group(1).putState(bytes("not intact"));
    appendAndSync(1, "third");
    rig.restart();

    assertThat(damaged()).isEmpty();
    assertThat(replay(rig.group(1))).containsExactly("kept", "second", "third");
  }

  @Test
  void damageFromBeforeTheCheckpointDoesNotCount() {
    rig.group(1).putState(bytes("promise"));
    appendAndSync(1, "rots");
    rig.corrupt("promise");
    rig.corrupt("rots");
    rig.group(1).checkpoint(1, bytes("checkpoint"), List.of());
    rig.sync();

    rig.restart();

    assertThat(damaged()).isEmpty();
    assertThat(rig.group(1).state()).isEqualTo(bytes("promise"));
  }

  @Test
  void aDamagedCheckpointFallsBackOnTheRecordsBeforeIt() {
    appendAndSync(1, "a", "b");
    rig.group(1).checkpoint(2, bytes("rots"), List.of());
    rig.settle();
    rig.corrupt("rots");

    rig.restart();

    assertThat(damaged()).containsExactly(1);
    assertThat(replay(rig.group(1))).containsExactly("a", "b");
  }

  @Test
  void aCrashInTheMiddleOfALargeCheckpointKeepsNoneOfIt() {
    appendAndSync(1, "a");
    long syncs = rig.metric("log_syncs_total");
    rig.group(1).replace(50, new byte[3 * SEGMENT_BYTES], List.of(bytes("z")));
    rig.runUntil(() -> rig.metric("log_syncs_total") == syncs + 12);

    rig.restart();
    appendAndSync(1, "b");
    rig.restart();

    assertThat(replay(rig.group(1))).containsExactly("a", "b");
    assertThat(damaged()).isEmpty();
  }

  @Test
  void aMissingSegmentDamagesEveryLedgerThatMayHaveUsedIt() {
    appendAndSync(1, "idle");
    appendAndSync(2, "x".repeat(3 * SEGMENT_BYTES));
    appendAndSync(3, "born after");
    rig.disk.lose(1);

    rig.restart();

    assertThat(damaged()).containsExactly(1, 2);
    assertThat(replay(rig.group(1))).containsExactly("idle");
  }

  @Test
  void aMissingFirstSegmentIsNotTakenForAReclaimedOne() {
    appendAndSync(1, "x".repeat(2 * SEGMENT_BYTES), "next");
    rig.disk.lose(0);

    rig.restart();

    assertThat(damaged()).containsExactly(1);
    assertThat(replay(rig.group(1))).isEmpty();
  }

  @Test
  void aMissingLastSegmentIsNotTakenForTheEnd() {
    appendAndSync(1, "kept", "x".repeat(SEGMENT_BYTES), "lost");
    rig.disk.lose(LogOffset.segment(rig.find("lost")));

    rig.restart();

    assertThat(damaged()).containsExactly(1);
  }

  @Test
  void aLogThatOutrunsItsSparesSyncsNothingToAFileThatNobodyWouldMiss() {
    rig.settle();
    rig.disk.stallDirectory(true);
    for (int index = 1; index <= 5; index++) {
      rig.group(1).append(index, bytes("x".repeat(SEGMENT_BYTES)));
    }
    rig.runFor(1_000_000_000);

    long newest = rig.disk.segments().get(rig.disk.segments().size() - 1);
    assertThat(rig.disk.readNow(newest, 0, SEGMENT_BYTES)).containsOnly(0);
    rig.disk.stallDirectory(false);
    rig.sync();
  }

  /** The loss cannot be seen, so it must leave a state that the disk once had: an old disk. */
  @Test
  void aFullDiskThatLosesItsNewestSegmentIsAnOldDisk() {
    rig.settle();
    rig.disk.setFull(true);
    long newest = rig.disk.segments().get(rig.disk.segments().size() - 1);
    var written = new ArrayList<String>();
    do {
      written.add("record " + written.size() + ".");
      rig.group(1).putState(bytes("state of " + written.size()));
      appendAndSync(1, written.get(written.size() - 1));
    } while (LogOffset.segment(rig.find(written.get(written.size() - 1))) < newest);
    rig.disk.lose(newest);

    rig.restart();

    assertThat(damaged()).isEmpty();
    assertThat(replay(rig.group(1))).isEqualTo(written.subList(0, written.size() - 1));
    assertThat(rig.group(1).state()).isEqualTo(bytes("state of " + (written.size() - 1)));
  }

  /** What is left is no state that the disk once had, so this loss must be seen. */
  @Test
  void aFullDiskNoticesTheLossOfTheSegmentThatACheckpointMovedTo() {
    appendAndSync(1, "only in the first segment");
    rig.settle();
    rig.disk.setFull(true);
    long newest = rig.disk.segments().get(rig.disk.segments().size() - 1);
    for (int index = 2; index == 2 || LogOffset.segment(rig.find("latest")) < newest; index++) {
      appendAndSync(1, "latest " + index);
    }
    rig.group(1).checkpoint(rig.group(1).lastIndex(), bytes("moved"), List.of());
    rig.sync();
    rig.runUntil(() -> !rig.disk.segments().contains(0L));
    rig.disk.lose(newest);

    rig.restart();

    assertThat(damaged()).containsExactly(1);
  }

  @Test
  void aTruncatedSegmentIsNotTakenForATornTail() {
    appendAndSync(1, "kept", "lost");
    rig.settle();
    rig.disk.truncate(0, LogOffset.offset(rig.find("lost")));
    rig.restart();
    assertThat(damaged()).containsExactly(1);

    rig.group(1).putState(bytes("not intact"));
    appendAndSync(1, "again");
    rig.restart();

    assertThat(damaged()).isEmpty();
    assertThat(replay(rig.group(1))).containsExactly("kept", "again");
  }

  @Test
  void aCrashWhileDamageIsPutOnRecordForgetsNoneOfIt() {
    for (int group = 1; group <= 200; group++) {
      appendAndSync(group, "kept");
    }
    appendAndSync(200, "lost");
    long lost = rig.find("lost");
    rig.disk.truncate(LogOffset.segment(lost), LogOffset.offset(lost));
    rig.restart();
    rig.runUntil(() -> rig.metric("log_syncs_total") == 1);

    rig.restart();

    assertThat(damaged()).hasSize(200);
  }

  @Test
  void aMisdirectedWriteIsDamageThoughItsBytesAreSound() {
    appendAndSync(1, "zero", "aaaa", "bbbb");
    rig.settle();
    int frameBytes = LogFrame.HEADER_BYTES + 4;
    int from = LogOffset.offset(rig.find("aaaa")) - LogFrame.HEADER_BYTES;
    rig.overwrite(rig.find("bbbb") - LogFrame.HEADER_BYTES, rig.disk.readNow(0, from, frameBytes));

    rig.restart();

    assertThat(damaged()).containsExactly(1);
  }

  @Test
  void aPayloadCannotPassForALaterBatch() {
    appendAndSync(1, "kept", "?".repeat(BatchHeader.BYTES));
    long payload = rig.find("?".repeat(BatchHeader.BYTES));
    byte[] forged = new byte[BatchHeader.BYTES];
    long guessedSalt = 42;
    new BatchHeader(
            Formats.FIRST_VERSIONED, guessedSalt, SEGMENT_BYTES, 99, payload, 0, 0, 0, 0, 0, false)
        .write(forged, payload);
    long tornHeader = rig.find("kept") + "kept".length() + LogFrame.HEADER_BYTES;
    rig.disk.flipBit(0, LogOffset.offset(tornHeader));
    rig.restart();
    rig.overwrite(payload, forged);

    rig.restart();

    assertThat(damaged()).isEmpty();
    assertThat(replay(rig.group(1))).containsExactly("kept");
  }

  static IntStream unreadableFormats() {
    return IntStream.of(8, Formats.DISK.newest() + 1);
  }

  @ParameterizedTest
  @MethodSource("unreadableFormats")
  void aLaterOrUnreleasedFormatIsTurnedDownWithAClearError(int format) {
    rig.settle();
    byte[] header = rig.disk.readNow(0, 0, BatchHeader.BYTES);
    ByteBuffer fields = ByteBuffer.wrap(header).putInt(8, format);
    fields.putInt(4, new Checksum(fields.getLong(12)).of(0, header, 8, header.length - 8));
    rig.overwrite(0, header);

    assertThatThrownBy(rig::restart)
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("format version " + format);
  }

  @Test
  void segmentsOfTwoLogsAreTurnedDown() {
    appendAndSync(1, "x".repeat(SEGMENT_BYTES));
    var other = new LogFixture(2, LogSettings.small());
    other.settle();
    rig.overwrite(0, other.disk.readNow(0, 0, SEGMENT_BYTES));

    assertThatThrownBy(rig::restart).isInstanceOf(UnreadableLogException.class);
  }

  @Test
  void rotWhileRunningEndsAReadAndIsCounted() {
    appendAndSync(1, "kept", "rots", "after");
    rig.corrupt("rots");

    assertThat(rig.read(rig.group(1), 1, 100)).containsExactly("kept");
    assertThat(rig.read(rig.group(1), 2, 100)).isEmpty();
    assertThat(rig.metric("log_read_failures_total")).isEqualTo(2);
  }

  private void appendAndSync(int group, String... records) {
    for (String record : records) {
      rig.group(group).append(rig.group(group).lastIndex() + 1, bytes(record));
      rig.sync();
    }
  }

  private List<Integer> damaged() {
    return rig.log.ledgers(Namespace.GROUP).stream()
        .filter(n -> rig.group(n).wasDamaged())
        .toList();
  }
}
