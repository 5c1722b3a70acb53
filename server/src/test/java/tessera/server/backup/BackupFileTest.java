package tessera.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.server.backup.ForgedStateTest.withoutProof;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.Event;
import tessera.api.StateDigest;
import tessera.app.App;
import tessera.app.StateHash;
import tessera.backup.ArchiveRecords;
import tessera.backup.BackupArchive;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.backup.Restore;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardStateMachine;
import tessera.guard.GuardedApp;
import tessera.jsondoc.JsonApp;

class BackupFileTest {
  private static final App APP = new GuardedApp(new JsonApp(), "1");
  private static final byte[] STATE = "{\"a\":1}".getBytes(UTF_8);
  private static final StateHash HASH = APP.create(STATE).hash();

  @Test
  void aBoardOfAUsersAppComesBackOnlyWithThatApp(@TempDir Path dir) throws IOException {
    try (BackupFile file = BackupFile.open(write(dir, HASH))) {
      BackupArchive archive = file.archive(List.of(APP));
      byte[] saved = archive.imageOf(archive.manifest().boards().get(0)).state();

      assertThat(APP.restore(saved).toJson()).isEqualTo(STATE);
      assertThatThrownBy(() -> Restore.rehearse(file.archive(List.of(new JsonApp()))))
          .hasMessageContaining("needs the app json@1");
    }
  }

  @Test
  void aBoardThatFailsItsCheckLeavesABackupOfTheOthers(@TempDir Path dir) throws IOException {
    try (var writer = new BackupWriter(dir.resolve("backup"))) {
      var all =
          new BackupManifest(
              List.of(
                  append(writer, "doc", APP, STATE, HASH),
                  append(writer, "spoilt", APP, STATE, new StateHash(1, 2))));
      try (BackupFile draft = writer.finish(all)) {
        assertThatThrownBy(() -> Restore.rehearse(draft.archive(List.of(APP))))
            .hasMessageContaining("--without spoilt");
      }

      writer.finish(all.lacking(Map.of("spoilt", "it has another hash"))).close();
      writer.publish();
    }

    try (BackupFile file = BackupFile.open(dir.resolve("backup.incomplete"))) {
      BackupArchive archive = file.archive(List.of(APP));
      assertThat(archive.manifest().missing()).containsOnlyKeys("spoilt");
      assertThat(Restore.rehearse(archive).heapBytes()).containsOnlyKeys("doc");
    }
  }

  @Test
  void anyFlippedBitAndAnyCutIsTurnedDown(@TempDir Path dir) throws IOException {
    byte[] whole = Files.readAllBytes(write(dir, HASH));
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        Path path = Files.write(dir.resolve("damaged"), damaged);
        assertThatThrownBy(() -> BackupFile.open(path)).isInstanceOf(BackupException.class);
      }
    }
  }

  @Test
  void aStateThatLacksItsHashIsTurnedDownThoughTheFileIsWhole(@TempDir Path dir)
      throws IOException {
    try (BackupFile file = BackupFile.open(write(dir, new StateHash(1, 2)))) {
      assertThatThrownBy(() -> Restore.rehearse(file.archive(List.of(APP))))
          .hasMessageContaining("its hash at seq 7");
    }
  }

  @Test
  void aBackupAndACheckpointOfDiskFormat7HaveTheFormerHashOfAnArray(@TempDir Path dir)
      throws IOException {
    var app = new JsonApp();
    byte[] array = "[1,2]".getBytes(UTF_8);
    var former = new StateHash(0x8dea7660bd079cd6L, 0x26a158acdd180e40L);
    byte[] checkpoint = new Encoder().string("doc").string("json").bytes(array).number(7).toBytes();

    try (BackupFile file = BackupFile.open(write(dir, app, array, former))) {
      BackupArchive archive = file.archive(List.of(app));
      assertThat(archive.imageOf(archive.manifest().boards().get(0)).hash())
          .isEqualTo(app.create(array).hash())
          .isNotEqualTo(former);
    }
    assertThat(
            BoardStateMachine.digestOf(new Decoder(checkpoint), 7, new AppRegistry(List.of(app))))
        .isEqualTo(BoardContent.digest(7, former));
  }

  @Test
  void aBackupThatFailsLeavesTheLastOne(@TempDir Path dir) throws IOException {
    Path path = write(dir, HASH);
    byte[] before = Files.readAllBytes(path);

    try (var writer = new BackupWriter(path)) {
      writer.append(STATE);
    }

    assertThat(path).hasBinaryContent(before);
    assertThat(dir.toFile().list()).containsExactly("backup");
  }

  @Test
  void theHeaderHasTheOldestFormatThatCanReadTheRecords(@TempDir Path dir) throws IOException {
    byte[] replayLog = {0, 1};

    assertThat(formatOf(write(dir, APP, STATE, HASH))).isEqualTo(9);
    assertThat(formatOf(write(dir, APP, replayLog, HASH))).isEqualTo(10);
  }

  @Test
  void onlyTheHeadersThatReleasesWriteAreRead(@TempDir Path dir) throws IOException {
    Path path = write(dir, HASH);
    for (int format : List.of(6, 7, 9, 10)) {
      BackupFile.open(withFormat(path, format)).close();
    }
    for (int format : List.of(5, 8, 99)) {
      assertThatThrownBy(() -> BackupFile.open(withFormat(path, format)))
          .hasMessageContaining("has format " + format + ", and needs");
    }
  }

  private static Path withFormat(Path file, int format) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    ByteBuffer.wrap(bytes).putInt(BackupFile.MAGIC.length, format);
    MessageDigest digest = StateDigest.newSha256();
    int end = bytes.length - digest.getDigestLength();
    digest.update(bytes, 0, end);
    ByteBuffer.wrap(bytes).put(end, digest.digest());
    return Files.write(file, bytes);
  }

  private static int formatOf(Path file) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(file)).getInt(BackupFile.MAGIC.length);
  }

  /** If this fails, backups that were made earlier can no longer be read. */
  @Test
  void theFormatStaysAsItIs(@TempDir Path dir) throws IOException {
    var hash = new StateHash(1, 2);
    byte[] copy = ArchiveRecords.ofCopy(new Event.Snapshot("a", 3, hash, 4, STATE, List.of()));
    byte[] page =
        ArchiveRecords.ofPage(
            List.of(
                new Event.Edit(
                    "a", 4, hash, 4, "s", "c", 5, STATE, List.of("b"), 1_800_000_000_000L)));
    var spec = new BoardSpec("a", "json", 3, "oslo", List.of(new ServerId("s1")), "0f");
    var judged =
        new DedupWatermarks(6, List.of(new DedupWatermarks.Client("1:sc", 5, 7)), List.of());
    try (var writer = new BackupWriter(dir.resolve("backup"))) {
      List<Integer> records =
          List.of(writer.append(withoutProof(copy)), writer.append(withoutProof(page)));
      writer
          .finish(new BackupManifest(List.of(new BackupManifest.Entry(spec, 4, judged, records))))
          .close();
      writer.publish();
    }

    byte[] file = Files.readAllBytes(dir.resolve("backup"));
    int versionEnd = BackupFile.MAGIC.length + Integer.BYTES;
    var records = new CRC32C();
    records.update(
        file, versionEnd, file.length - versionEnd - StateDigest.newSha256().getDigestLength());
    assertThat(records.getValue()).isEqualTo(81485160L);
  }

  private static Path write(Path dir, StateHash hash) throws IOException {
    return write(dir, APP, STATE, hash);
  }

  private static Path write(Path dir, App app, byte[] state, StateHash hash) throws IOException {
    Path path = dir.resolve("backup");
    try (var writer = new BackupWriter(path)) {
      writer.finish(new BackupManifest(List.of(append(writer, "doc", app, state, hash)))).close();
      writer.publish();
    }
    return path;
  }

  private static BackupManifest.Entry append(
      BackupWriter writer, String board, App app, byte[] state, StateHash hash) {
    byte[] copy = ArchiveRecords.ofCopy(new Event.Snapshot(board, 7, hash, 1, state, List.of()));
    var spec = new BoardSpec(board, app.name(), 3, "", List.of(), "");
    return new BackupManifest.Entry(
        spec, 7, new DedupWatermarks(0, List.of(), List.of()), List.of(writer.append(copy)));
  }
}
