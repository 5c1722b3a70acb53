package tessera.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.archive.Archive;
import tessera.archive.Entry;
import tessera.archive.EntryPage;
import tessera.archive.Ranges;
import tessera.log.ArchiveFixture.Owner;
import tessera.sim.check.Violation;
import tessera.sim.world.SimulatedArchive.ReadErrors;

/** Reads of an archive's files fail, although no byte has changed. */
final class UnreadablePacksTest {
  private final ArchiveFixture archive = new ArchiveFixture(1, 1);
  private final Owner owner = archive.owners.get(0);

  @BeforeEach
  void fill() {
    owner.append(500, 100);
    owner.checkpoint();
    archive.awaitUpkeep();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void errorsThatPassCostNothing(boolean isAtStart) {
    List<String> files = archive.folder.names();
    archive.folder.setReadErrors(ReadErrors.ALL);
    if (isAtStart) {
      archive.restart();
    }
    var outcomes = new ArrayList<String>();
    for (int surveys = 0; surveys < 2; surveys++) {
      owner.stream.read(
          new EntryPage(0, 1, 1), () -> outcomes.add("page"), () -> outcomes.add("failure"));
      archive.awaitUpkeep();
    }
    assertThat(outcomes).containsExactly("failure", "failure");

    archive.folder.setReadErrors(ReadErrors.NONE);
    archive.awaitUpkeep();

    assertThat(archive.folder.names()).isEqualTo(files);
    owner.assertHoldsAllFrom(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatStaysUnreadableIsKeptAndItsEntriesAreCopied(boolean isWholeFile) {
    String bad = archive.folder.names().get(0);
    archive.folder.setReadErrors(
        (name, offset, length) -> name.equals(bad) && (isWholeFile || (offset == 0 && length > 0)));
    archive.restart();
    owner.append(500, 100);

    archive.awaitUpkeep();
    owner.mend();
    archive.awaitUpkeep();

    owner.assertHoldsAllFrom(1);
    assertThat(archive.folder.names()).contains(bad);
  }

  @Test
  void aReplacedEntryDoesNotShowWhileItsSuccessorCannotBeRead() {
    owner.append(500, 100);
    archive.awaitUpkeep();
    List<String> older = archive.folder.names();
    archive.folder.setReadErrors((name, offset, length) -> !older.contains(name));
    owner.rewind();
    owner.append(1, 100);
    archive.awaitUpkeep();

    var page = new EntryPage(500, 501, 1);
    owner.stream.read(page, () -> {}, () -> {});
    archive.awaitUpkeep();

    assertThat(page.entries())
        .allSatisfy(
            it -> assertThat(it.content().rest()).isEqualTo(owner.entries.get(500).bytes()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileWithAnUnreadableIndexIsFreedOnlyWhenNothingIsMissing(boolean isMended) {
    var shared = new ArchiveFixture(1, 2);
    Owner lasting = shared.owners.get(0);
    lasting.append(5, 100);
    lasting.checkpoint();
    shared.awaitUpkeep();
    String bad = shared.folder.names().get(0);
    shared.folder.setReadErrors((name, offset, length) -> name.equals(bad));
    shared.restart();
    shared.owners.get(1).append(5, 100);
    shared.awaitUpkeep();

    shared.owners.get(1).erase();
    if (isMended) {
      lasting.mend();
    }
    shared.awaitUpkeep();

    assertThat(shared.folder.names().contains(bad)).isEqualTo(!isMended);
    shared.folder.setReadErrors(ReadErrors.NONE);
    for (int i = 0; i < 4; i++) {
      shared.awaitUpkeep();
    }
    lasting.assertHoldsAllFrom(1);
  }

  @Test
  void filesThatArePutBackOverwriteNoNewerOnes() {
    var fresh = new ArchiveFixture(1, 1);
    Owner writer = fresh.owners.get(0);
    writer.append(5, 100);
    writer.checkpoint();
    fresh.awaitUpkeep();
    Map<String, byte[]> mislaid = fresh.folder.image();
    fresh.folder.restore(Map.of());
    fresh.restart();
    writer.append(5, 100);
    writer.checkpoint();
    fresh.awaitUpkeep();

    Map<String, byte[]> all = fresh.folder.image();
    all.putAll(mislaid);
    fresh.folder.restore(all);
    fresh.restart();
    fresh.awaitUpkeep();

    writer.assertHoldsAllFrom(1);
  }

  @Test
  void aStreamThatTheLogHasForgottenKeepsItsEntriesWhileAnImageMayHaveIt() {
    byte[] state = requireNonNull(archive.rig.history(0).state());
    archive.rig.log.keepImage();
    archive.rig.history(0).erase();
    archive.rig.sync();
    archive.restart();
    archive.awaitUpkeep();

    archive.rig.history(0).putState(state);
    archive.rig.sync();
    archive.restart();
    archive.awaitUpkeep();

    owner.assertHoldsAllFrom(1);
  }

  @Test
  void aReplacedEntryDoesNotShowOnceItsSuccessorIsLost() {
    owner.append(1, 100);
    archive.awaitUpkeep();
    Map<String, byte[]> older = archive.folder.image();
    owner.rewind();
    owner.append(1, 100);
    owner.checkpoint();
    archive.awaitUpkeep();
    archive.folder.restore(older);
    archive.restart();
    archive.awaitUpkeep();

    Violation.require(
        owner.stream.missing().contains(501), "a history shows no replaced entry", "it holds one");
  }

  @Test
  void norDoesAMergeBringItBack() {
    aReplacedEntryDoesNotShowOnceItsSuccessorIsLost();

    for (int packs = 0; packs < 20; packs++) {
      owner.append(1, 100);
      archive.awaitUpkeep();
    }

    assertThat(owner.stream.missing().contains(501)).isTrue();
    assertThat(owner.read(500, 1)).isEmpty();
    owner.mend();
    archive.awaitUpkeep();
    owner.assertHoldsAllFrom(1);
  }

  @Test
  void anEntryThatAReplayHasCorrectedDoesNotShowOnceItsSuccessorIsLost() {
    owner.append(1, 100);
    archive.awaitUpkeep();
    Map<String, byte[]> older = archive.folder.image();
    owner.entries.set(500, new Entry(501, 501, LogFixture.bytes("corrected")));
    archive.restart();
    owner.checkpoint();
    archive.awaitUpkeep();

    archive.folder.restore(older);
    archive.restart();
    archive.awaitUpkeep();

    Violation.require(
        owner.stream.missing().contains(501), "a history shows no replaced entry", "it holds one");
    assertThat(owner.stream.missing()).isEqualTo(Ranges.of(500, 501));
  }

  @Test
  void aRewriteWhoseFolderCouldNotBeSyncedCostsNoEntry() {
    var fresh = new ArchiveFixture(1, 1);
    Owner writer = fresh.owners.get(0);
    writer.append(10, 100);
    fresh.awaitUpkeep();

    fresh.folder.failNextFolderSync();
    writer.stream.raiseFloor(8);
    fresh.awaitUpkeep();
    fresh.awaitUpkeep();

    writer.assertHoldsAllFrom(9);
  }

  @Test
  void entriesThatOnlyTheLogHadComeBackWithItsSectors() {
    archive.folder.setUnwritable(true);
    owner.append(LogFixture.bytes("only in the log"));
    owner.checkpoint();
    archive.awaitUpkeep();
    long position = archive.rig.find("only in the log");
    archive.rig.disk.spoilSector(LogOffset.segment(position), LogOffset.offset(position));
    archive.folder.setUnwritable(false);
    archive.restart();
    archive.awaitUpkeep();
    assertThat(owner.stream.missing().contains(501)).isTrue();

    archive.rig.disk.recoverSectors();
    archive.restartAndReadImages();
    archive.awaitUpkeep();

    owner.assertHoldsAllFrom(1);
    assertThat(archive.rig.log.hasImages()).isFalse();
  }

  @Test
  void soDoesTheDescriptionOfAKeptCopysHistory() {
    int number = Collections.max(Archive.LEDGERS) + 2;
    archive.rig.history(number).putState(LogFixture.bytes("kept stream"));
    archive.awaitUpkeep();
    long position = archive.rig.find("kept stream");
    archive.rig.disk.spoilSector(LogOffset.segment(position), LogOffset.offset(position));
    archive.restart();
    archive.rig.history(number).erase();
    archive.awaitUpkeep();

    archive.rig.disk.recoverSectors();
    archive.restartAndReadImages();

    assertThat(archive.rig.history(number).state()).isEqualTo(LogFixture.bytes("kept stream"));
  }

  @Test
  void aFileWithAWiderNameReplacesNoPackWhoseEntriesItLacks() throws Exception {
    archive.rig.disk.openArchiveFolder(Runnable::run).create("1-999.pack").commit();

    archive.restart();
    owner.append(500, 100);
    archive.awaitUpkeep();

    owner.assertHoldsAllFrom(1);
  }
}
