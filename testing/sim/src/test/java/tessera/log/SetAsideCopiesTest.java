package tessera.log;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Build;
import tessera.base.Encoder;
import tessera.base.Metrics;
import tessera.group.SetAsideReader;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.group.message.PrefixSummary;
import tessera.group.store.ImageRecovery;
import tessera.group.store.SetAsideCopies;
import tessera.group.store.SetAsideParts;
import tessera.sim.check.Violation;

/** Tests that a copy which is set aside needs little heap and disk, however large it is. */
final class SetAsideCopiesTest {
  private static final LogSettings SETTINGS = LogSettings.small();
  private static final int SEGMENT = SETTINGS.segmentBytes();

  private String state = stateFor(SEGMENT);
  private List<String> edits = editsFor(SEGMENT);
  private LogFixture rig = new LogFixture(1, SETTINGS);
  private SetAsideCopies copies = open();

  @Test
  void settingManyReplicasAsideWritesNextToNothing() {
    IntStream.rangeClosed(1, 5).forEach(this::writeReplica);
    rig.runFor(SECONDS.toNanos(1));

    IntStream.rangeClosed(1, 5).forEach(this::setAside);

    assertThat(rig.metric("log_backlog_bytes")).isLessThan(2_000);
    rig.sync();
    restart();
    assertThat(rig.log.ledgers(Log.Namespace.GROUP)).isEmpty();
    assertThat(SetAsideCopy.allIn(rig.log)).hasSize(5).allSatisfy(this::assertWhole);
  }

  @Test
  void aLaterReplicaOfTheGroupDoesNotChangeTheCopy() {
    writeReplica(1);
    setAside(1);
    rig.group(1).append(1, record(1, "another order"));
    rig.sync();

    restart();

    assertWhole(onlyCopy());
    assertThat(rig.group(1).lastIndex()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeCopyGoesRoundAFullDiskInSmallSteps(boolean isOfFormat7) {
    // As in production, the padding of a batch is small beside the reserve.
    int segment = 1 << 20;
    long milli = MILLISECONDS.toNanos(1);
    rig =
        new LogFixture(
            1,
            new LogSettings(
                segment, segment / 8, 3, 1L << 30, 32 << 20, milli, milli, 200 * milli));
    rig.disk.setCapacity(40L * segment);
    state = stateFor(segment);
    edits = editsFor(segment);
    if (isOfFormat7) {
      writeCopyOfFormat7();
      restart();
    } else {
      copies = open();
      writeReplica(1);
      setAside(1);
      rig.sync();
    }
    assertWhole(onlyCopy());

    while (rig.metric("log_segments_reclaimed_total") < 100) {
      rig.runUntil(
          () -> {
            assertThat(rig.metric("log_backlog_bytes")).isLessThan(segment);
            return rig.log.hasRoom();
          });
      rig.history(0).append(rig.history(0).lastIndex() + 1, new byte[segment / 10]);
      rig.sync();
    }

    restart();
    assertWhole(onlyCopy());
  }

  @Test
  void aCrashAtAnyMomentLeavesTheCopyWhole() {
    writeReplica(1);
    setAside(1);
    rig.sync();

    for (int crashes = 0; crashes < 400; crashes++) {
      for (int i = 0; i < 4; i++) {
        writeHistory();
      }
      rig.runFor(rig.random.nextLong(MILLISECONDS.toNanos(crashes % 4 == 0 ? 400 : 8)));
      restart();
      assertWhole(onlyCopy());
      assertThat(rig.metric("log_damaged_ledgers_total")).isZero();
    }

    assertThat(rig.disk.segments().get(0)).isGreaterThan(60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadBitCostsTheEndOfTheCopyAndDoesNotPinTheLog(boolean isFoundByRecovery) {
    writeReplica(1);
    setAside(1);
    rig.runFor(SECONDS.toNanos(1));
    rig.corrupt("edit 200;");
    if (isFoundByRecovery) {
      restart();
    }

    goRound();

    restart();
    List<String> salvaged = salvage(onlyCopy());
    assertThat(salvaged).hasSizeBetween(190, 201);
    assertThat(salvaged.subList(1, 190)).isEqualTo(edits.subList(0, 189));
    var parts = new SetAsideParts(rig.log);
    assertThat(IntStream.range(0, onlyCopy().parts()))
        .as("the parts, of which a missing one makes the export warn")
        .anyMatch(index -> parts.find(onlyCopy(), index).isEmpty());
  }

  @Test
  void whateverTheDiskDamagesACopyIsAPrefixAndTheLogGoesRound() {
    for (int run = 0; run < 20; run++) {
      rig = new LogFixture(rig.random.nextLong(), SETTINGS);
      copies = open();
      writeReplica(1);
      setAside(1);
      for (int i = 0; i < 600; i++) {
        writeHistory();
        rig.runFor(MILLISECONDS.toNanos(rig.random.nextInt(20)));
        if (rig.random.nextInt(60) == 0) {
          rig.disk.flipBit();
        }
        if (rig.random.nextInt(40) == 0) {
          restart();
          SetAsideCopy.allIn(rig.log).forEach(this::assertPrefix);
        }
      }
      goRound();
    }
  }

  @Test
  void aCopyThatIsCalledWholeHasEveryEditWhateverHappensToTheLog() {
    for (int run = 0; run < Integer.getInteger("log.seeds", 10); run++) {
      rig = new LogFixture(rig.random.nextLong(), SETTINGS);
      copies = open();
      boolean hasDamage = run % 2 == 0;
      int made = 0;
      for (int i = 0; i < 800; i++) {
        if (i % 200 == 0) {
          rig.group(1).erase();
          writeReplica(1);
          setAside(1);
          rig.sync();
          made++;
        }
        if (rig.log.hasRoom()) {
          writeHistory();
        }
        rig.runFor(rig.random.nextLong(MILLISECONDS.toNanos(20)));
        if (hasDamage && rig.random.nextInt(100) == 0) {
          rig.disk.flipBit();
        }
        if (rig.random.nextInt(25) == 0) {
          restart();
          List<SetAsideCopy> found = SetAsideCopy.allIn(rig.log);
          if (hasDamage) {
            found.stream().filter(this::isCalledWhole).forEach(this::assertWhole);
          } else {
            assertThat(found).hasSize(made).allSatisfy(this::assertWhole);
          }
        }
      }
    }
  }

  private boolean isCalledWhole(SetAsideCopy copy) {
    try {
      return SetAsideReader.replay(copy, rig.log, unused -> {}, (edit, unused) -> {});
    } catch (UnreadableLogException e) {
      return false;
    }
  }

  private void assertPrefix(SetAsideCopy copy) {
    List<String> salvaged;
    try {
      salvaged = salvage(copy);
    } catch (UnreadableLogException e) {
      return;
    }
    if (!salvaged.equals(List.of("history"))) {
      assertThat(salvaged.get(0)).isEqualTo(state);
      assertThat(salvaged.subList(1, salvaged.size()))
          .isEqualTo(edits.subList(0, salvaged.size() - 1));
    }
  }

  @Test
  void aCopyWithoutItsCheckpointIsReportedAsDamaged() {
    writeReplica(1);
    setAside(1);
    rig.runFor(SECONDS.toNanos(1));
    rig.corrupt("the state");

    goRound();

    assertThatThrownBy(() -> salvage(onlyCopy())).isInstanceOf(UnreadableLogException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOutlivesDamageToItsDescription(boolean isDivided) {
    writeReplica(1);
    setAside(1);
    if (isDivided) {
      goRound();
    }
    writeHistory();
    rig.runFor(SECONDS.toNanos(1));

    rig.corrupt("north");
    restart();

    assertThat(salvage(onlyCopy())).containsAll(edits);
  }

  @Test
  void aCopyOutlivesTheSectorOfItsDescription() {
    writeReplica(1);
    setAside(1);
    rig.runFor(SECONDS.toNanos(1));
    writeHistory();
    restart();
    assertWhole(onlyCopy());

    long description = rig.find("north");
    rig.disk.spoilSector(LogOffset.segment(description), LogOffset.offset(description));
    restart();

    assertThat(salvage(onlyCopy())).containsAll(edits);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aCopyIsWholeAgainOnceItsSectorsRecover(boolean isDivided, boolean failsAtStart) {
    writeReplica(1);
    setAside(1);
    if (isDivided) {
      goRound();
    }
    rig.runFor(SECONDS.toNanos(1));
    long edit = rig.find("edit 100;");
    rig.disk.spoilSector(LogOffset.segment(edit), LogOffset.offset(edit));
    if (failsAtStart) {
      restart();
    }
    goRound();
    assertThat(isCalledWhole(onlyCopy())).isFalse();

    rig.disk.recoverSectors();
    for (int crashes = 0; crashes < 5; crashes++) {
      restartWithImages();
      rig.runFor(MILLISECONDS.toNanos(rig.random.nextInt(50)));
    }
    restartWithImages();
    goRound();
    restart();

    assertWhole(onlyCopy());
    assertThat(rig.log.hasImages()).isFalse();
  }

  @Test
  void aCopyThatReturnsUnderAnotherNumberKeepsItsHistory() {
    byte[] key = LogFixture.bytes("the key to its history");
    writeReplica(1);
    setAside(1);
    SetAsideCopy first = onlyCopy();
    rig.history(SharedHistory.ledgerOfCopy(first.number())).putState(key);
    rig.runFor(SECONDS.toNanos(1));
    rig.disk.spoilContent(0.02, 1);
    restart();
    rig.group(1).erase();
    writeReplica(2);
    rig.clock().advance(rig.clock().nanos(), first.wallMillis() + 1);
    setAside(2);
    rig.runFor(SECONDS.toNanos(1));

    rig.disk.recoverSectors();
    restartWithImages();

    SetAsideCopy back =
        SetAsideCopy.allIn(rig.log).stream()
            .filter(copy -> copy.group().equals(first.group()))
            .findAny()
            .orElseThrow();
    assertThat(back.number()).isNotEqualTo(first.number());
    assertThat(rig.history(SharedHistory.ledgerOfCopy(back.number())).state()).isEqualTo(key);
  }

  @Test
  void thePartsGoWithTheirCopy() {
    writeReplica(1);
    setAside(1);
    goRound();
    restart();

    rig.runFor(DAYS.toNanos(8));

    assertThat(rig.log.ledgers(Log.Namespace.SERVER)).containsExactly(SetAsideCopy.HOURS_LEDGER);
  }

  @Test
  void everyCopyOfOneSyncIsWholeWithoutTheSectorOfItsFirstDescription() {
    setAsideInACrowd();
    rig.sync();
    long description = rig.find("north");
    rig.runFor(SECONDS.toNanos(1));

    rig.disk.spoilSector(LogOffset.segment(description), LogOffset.offset(description));
    restart();

    assertThat(SetAsideCopy.allIn(rig.log)).hasSize(3).allSatisfy(this::assertWhole);
    // The sector had the erasures too, and no replica is here to move these ledgers.
    IntStream.rangeClosed(1, 3).forEach(group -> rig.group(group).erase());
    goRound();
    restart();
    assertThat(SetAsideCopy.allIn(rig.log)).hasSize(3).allSatisfy(this::assertWhole);
  }

  @Test
  void describingACopyAgainHidesNoDamageAndKeepsItsSizeCounted() {
    setAsideInACrowd();
    long cost = rig.log.costOfBases();
    rig.runFor(SECONDS.toNanos(1));
    assertThat(rig.log.costOfBases()).isGreaterThanOrEqualTo(cost);

    long edit = rig.find("edit 100;");
    rig.disk.spoilSector(LogOffset.segment(edit), LogOffset.offset(edit));
    restart();
    assertThat(SetAsideCopy.allIn(rig.log)).filteredOn(this::isCalledWhole).hasSize(2);

    rig.sync();
    rig.disk.recoverSectors();
    restartWithImages();
    assertThat(SetAsideCopy.allIn(rig.log)).hasSize(3).allSatisfy(this::assertWhole);
  }

  @Test
  void aCrashWhileCopiesAreDescribedAgainLeavesThemWhole() {
    for (int millis = 0; millis < 30; millis++) {
      rig = new LogFixture(millis, SETTINGS);
      copies = open();
      setAsideInACrowd();
      rig.sync();
      rig.runFor(MILLISECONDS.toNanos(millis));

      restart();

      assertThat(SetAsideCopy.allIn(rig.log)).hasSize(3).allSatisfy(this::assertWhole);
    }
  }

  private void setAsideInACrowd() {
    rig = rig.inNewestFormat();
    IntStream.rangeClosed(1, 3).forEach(this::writeReplica);
    IntStream.rangeClosed(1, 3).forEach(this::setAside);
  }

  @Test
  void theLastCopyOfOneSyncOutlivesTheSectorOfItsDescription() {
    setAsideInACrowd();
    assertTheLastCopyOutlivesASector();
  }

  @Test
  void soDoesOneWhoseServerStoppedJustAfterSettingItAside() {
    setAsideInACrowd();
    rig.sync();

    restart();

    assertTheLastCopyOutlivesASector();
  }

  private void assertTheLastCopyOutlivesASector() {
    rig.runFor(SECONDS.toNanos(2));
    writeHistory();
    restart();
    assertThat(SetAsideCopy.allIn(rig.log)).hasSize(3).allSatisfy(this::assertWhole);

    long description = rig.find("north");
    rig.disk.spoilSector(LogOffset.segment(description), LogOffset.offset(description));
    restart();

    List<String> names = SetAsideCopy.allIn(rig.log).stream().map(SetAsideCopy::name).toList();
    Violation.require(
        names.equals(List.of("north", "north", "north")),
        "one bad sector hides no copy",
        "only %s are listed",
        names);
  }

  /** The checkpoint alone is larger than the reserve of a full disk. */
  private static String stateFor(int segmentBytes) {
    return "the state " + "s".repeat(5 * segmentBytes);
  }

  private static List<String> editsFor(int segmentBytes) {
    return IntStream.range(0, 300)
        .mapToObj(i -> "edit " + i + ";" + "e".repeat(i * (segmentBytes / 6_000)))
        .toList();
  }

  private void writeReplica(int group) {
    Ledger ledger = rig.group(group);
    ledger.putState(bytes("promise"));
    ledger.append(1, record(1, "history"));
    byte[] checkpoint = checkpoint();
    ledger.writePiece(0, Arrays.copyOf(checkpoint, SEGMENT));
    ledger.completeCheckpoint(
        1, Arrays.copyOfRange(checkpoint, SEGMENT, checkpoint.length), List.of());
    for (String edit : edits) {
      ledger.append(ledger.lastIndex() + 1, record(ledger.lastIndex() + 1, edit));
    }
    rig.sync();
  }

  private void setAside(int group) {
    copies.add(new GroupId(group), "north", SetAsideCopy.Cause.DELETED, true);
    rig.group(group).erase();
  }

  private void writeCopyOfFormat7() {
    var content = new Encoder().flag(true).bytes(checkpoint());
    for (int i = 0; i < edits.size(); i++) {
      content.flag(false).bytes(record(i + 2, edits.get(i)));
    }
    var description = new Encoder().number(1).number(1).string("north");
    description.choice(SetAsideCopy.Cause.DELETED).fixed64(0).number(0).number(content.size());
    Ledger ledger = SetAsideCopy.ledgerOf(1, rig.log);
    ledger.putState(description.toBytes());
    ledger.replace(1, content.toBytes(), List.of());
    rig.sync();
  }

  private byte[] checkpoint() {
    return new GroupSnapshot(PrefixSummary.EMPTY, 0, bytes(state)).toBytes();
  }

  private static byte[] record(long position, String edit) {
    var out = new Encoder();
    var multicast = new Multicast(position, Multicast.Audience.APPLICATION, bytes(edit));
    new LogEntry.Message(position, 1, 0, multicast).write(out);
    return out.number(1).toBytes();
  }

  private void goRound() {
    long end = rig.disk.segments().get(0) + 100;
    for (int i = 0; rig.disk.segments().get(0) < end; i++) {
      assertThat(i).as("records written to free the first segments").isLessThan(5_000);
      writeHistory();
      rig.runFor(MILLISECONDS.toNanos(10));
    }
  }

  private void writeHistory() {
    rig.history(0).append(rig.history(0).lastIndex() + 1, new byte[1_500]);
    rig.sync();
  }

  private void restart() {
    rig.restart();
    copies = open();
  }

  private void restartWithImages() {
    rig.restart();
    new ImageRecovery(rig.log, 0).takeBack(rig.log.readImages(Build.named("")), unused -> {});
    copies = open();
  }

  private SetAsideCopies open() {
    return new SetAsideCopies(rig.log, rig.clock(), new Metrics());
  }

  private SetAsideCopy onlyCopy() {
    assertThat(SetAsideCopy.allIn(rig.log)).hasSize(1);
    return SetAsideCopy.allIn(rig.log).get(0);
  }

  private void assertWhole(SetAsideCopy copy) {
    List<String> salvaged = salvage(copy);
    assertThat(isCalledWhole(copy)).isTrue();
    assertThat(salvaged.get(0)).isEqualTo(state);
    assertThat(salvaged.subList(1, salvaged.size())).isEqualTo(edits);
  }

  private List<String> salvage(SetAsideCopy copy) {
    var found = new ArrayList<String>();
    SetAsideReader.replay(
        copy, rig.log, bytes -> found.add(text(bytes)), (edit, unused) -> found.add(text(edit)));
    return found;
  }
}
