package tessera.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.Event;
import tessera.api.StateDigest;
import tessera.app.App;
import tessera.app.StateHash;
import tessera.backup.ArchiveRecords;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.backup.Restore;
import tessera.jsondoc.Forgery;
import tessera.jsondoc.JsonApp;

/** A state is exchanged for another with its running hash, behind the file's own checksum. */
class ForgedStateTest {
  /** A record ends with 64 hexadecimal digits and their length. */
  private static final int PROOF_BYTES = 65;

  private static final App APP = new JsonApp();
  private static final byte[] GENUINE = Forgery.FOUND.genuine();
  private static final byte[] FORGED = Forgery.FOUND.forged();
  private static final StateHash HASH = APP.create(GENUINE).hash();

  @Test
  void objectsThatAreMadeToCollideHaveDifferentDigests() {
    assertThat(APP.create(FORGED).hash()).isEqualTo(HASH);

    assertThat(StateDigest.of(FORGED)).isNotEqualTo(StateDigest.of(GENUINE));
  }

  @Test
  void aChangedCopyIsRefusedWithOrWithoutItsApp() {
    byte[] changed = withProofOf(copyOf(GENUINE), copyOf(FORGED));
    BackupArchive appless = archive(List.of(), changed);

    assertThatThrownBy(() -> Restore.rehearse(archive(List.of(APP), changed)))
        .hasMessageContaining("its state at seq 7 fails its SHA-256");
    assertThatThrownBy(() -> appless.requireRestorable(appless.manifest().boards().get(0)))
        .hasMessageContaining("fails its SHA-256");
  }

  @Test
  void aChangedEditIsRefused() {
    byte[] changed = withProofOf(pageThatWrites(GENUINE), pageThatWrites(FORGED));

    assertThatThrownBy(() -> Restore.rehearse(archive(List.of(APP), copyOfEmpty(), changed)))
        .hasMessageContaining("a page of its edits fails its SHA-256");
  }

  @Test
  void theDigestOfABoardIsThatOfItsStateAtTheCut() {
    BackupArchive archive = archive(List.of(APP), copyOfEmpty(), pageThatWrites(GENUINE));

    assertThat(archive.sha256Of(archive.manifest().boards().get(0)))
        .contains(StateDigest.of(GENUINE));
  }

  @Test
  void recordsOfEarlierReleasesAreRestored() {
    BackupArchive archive =
        archive(List.of(APP), withoutProof(copyOfEmpty()), withoutProof(pageThatWrites(GENUINE)));

    assertThat(archive.imageOf(archive.manifest().boards().get(0)).state())
        .isEqualTo(APP.create(GENUINE).toJson());
  }

  static byte[] withoutProof(byte[] record) {
    return Arrays.copyOf(record, record.length - PROOF_BYTES);
  }

  private static byte[] withProofOf(byte[] genuine, byte[] changed) {
    System.arraycopy(
        genuine, genuine.length - PROOF_BYTES, changed, changed.length - PROOF_BYTES, PROOF_BYTES);
    return changed;
  }

  private static byte[] copyOfEmpty() {
    return copyOf("{}".getBytes(UTF_8));
  }

  private static byte[] copyOf(byte[] state) {
    StateHash hash = APP.create(state).hash();
    return ArchiveRecords.ofCopy(new Event.Snapshot("doc", 7, hash, 1, state, List.of()));
  }

  private static byte[] pageThatWrites(byte[] state) {
    String ops = "[{\"op\":\"replace\",\"path\":\"\",\"value\":" + new String(state, UTF_8) + "}]";
    return ArchiveRecords.ofPage(
        List.of(
            new Event.Edit(
                "doc",
                8,
                HASH,
                1,
                "s",
                "c",
                1,
                ops.getBytes(UTF_8),
                List.of(),
                1_800_000_000_000L)));
  }

  private static BackupArchive archive(List<App> apps, byte[]... records) {
    var board =
        new BackupManifest.Entry(
            new BoardSpec("doc", APP.name(), 3, "", List.of(), ""),
            6 + records.length,
            new DedupWatermarks(0, List.of(), List.of()),
            IntStream.range(0, records.length).boxed().toList());
    return new BackupArchive(new BackupManifest(List.of(board)), number -> records[number], apps);
  }
}
