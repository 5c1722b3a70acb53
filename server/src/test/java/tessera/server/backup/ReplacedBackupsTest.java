package tessera.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.Event;
import tessera.api.HistoryItem;
import tessera.app.StateHash;
import tessera.backup.ArchiveRecords;
import tessera.backup.BackupManifest;
import tessera.backup.BackupOrigin;
import tessera.backup.HistoryRecords;

/** No backup destroys the last copy of anything, and none leaves a file that is redundant. */
final class ReplacedBackupsTest {
  private static final int RETAIN_DAYS = 30;
  private static final byte[] JSON = "{}".getBytes(UTF_8);

  @TempDir Path dir;
  private long cluster = 1;
  private String branch = "first";
  private int retainDays = RETAIN_DAYS;
  private int serversDay;
  private boolean isHistoryWhole = true;
  private StateHash hash = StateHash.ZERO;

  @Test
  void aBackupThatHasEverythingLeavesNoOtherFile() throws IOException {
    backUp(1, edit(1));
    backUp(2);
    backUp(2, edit(1), edit(2));
    backUp(2, edit(1), edit(2));

    assertAllAreDropped(0);
  }

  @Test
  void theLastWholeHistoryOutlastsBackupsThatLackIt() throws IOException {
    byte[] whole = backUp(2, edit(1), edit(2));
    backUp(3);
    assertOnlyKept(whole, 0, "edit 1 of board north");
    backUp(3, edit(1), edit(3));
    assertOnlyKept(whole, 1, "edit 2 of board north");

    backUp(3, edit(1), edit(2), edit(3));
    assertAllAreDropped(2);
  }

  @Test
  void eachFileWithALastCopyStaysUntilItsEditsExpire() throws IOException {
    for (int seq = 1; seq <= 3; seq++) {
      backUp(seq, edit(seq));
    }

    serversDay = RETAIN_DAYS + 1;
    backUp(3, edit(3));

    assertThat(prune(RETAIN_DAYS - 1)).hasSize(2);
    assertAllAreDropped(RETAIN_DAYS + 1);
  }

  @Test
  void aFastClockOfTheCommandExpiresNothing() throws IOException {
    byte[] whole = backUp(1, edit(1));
    backUp(2, edit(2));

    assertOnlyKept(whole, RETAIN_DAYS + 1, "edit 1 of board north");
  }

  @Test
  void anOldTimeExpiresAnEditOnlyIfTheClusterHasLetItGo() throws IOException {
    serversDay = RETAIN_DAYS + 1;
    byte[] whole = backUp(1, edit(1));
    isHistoryWhole = false;
    backUp(2);
    assertOnlyKept(whole, serversDay, "edit 1 of board north");

    isHistoryWhole = true;
    backUp(2, edit(2));
    assertAllAreDropped(serversDay);
  }

  @Test
  void anEditWithoutATimeIsAsYoungAsItsFile() throws IOException {
    serversDay = RETAIN_DAYS + 1;
    byte[] whole = backUp(1, edit(1, 0));
    backUp(2, edit(2));
    assertOnlyKept(whole, serversDay, "edit 1 of board north");

    serversDay *= 2;
    backUp(2, edit(2));
    assertAllAreDropped(serversDay);
  }

  @Test
  void aShorterRetentionExpiresNothingThatWasSavedUnderALongerOne() throws IOException {
    byte[] whole = backUp(1, edit(1));
    retainDays = 1;
    serversDay = 2;
    backUp(2, edit(2));

    assertOnlyKept(whole, 2, "edit 1 of board north");
  }

  /** The servers keep ten edits, and one is made between two backups. */
  @Test
  void ofBackupsWhoseHistoriesOverlapOnlyEnoughStayToHoldEachEdit() throws IOException {
    var made = new ArrayList<byte[]>();
    for (int seq = 10; seq <= 35; seq++) {
      var edits = LongStream.rangeClosed(seq - 9, seq).mapToObj(ReplacedBackupsTest::edit);
      made.add(backUp(seq, edits.toArray(HistoryItem[]::new)));
      Files.setLastModifiedTime(file(), FileTime.from(seq, HOURS));
      prune(0);
    }

    var kept = new ArrayList<byte[]>();
    for (String path : prune(0).keySet()) {
      kept.add(Files.readAllBytes(Path.of(path)));
    }
    assertThat(kept).containsExactlyInAnyOrder(made.get(0), made.get(10), made.get(20));
    serversDay = RETAIN_DAYS + 1;
    backUp(35);
    assertAllAreDropped(RETAIN_DAYS + 1);
  }

  @Test
  void aBackupOfAnotherClusterStandsInForNone() throws IOException {
    backUp(1, edit(1));
    cluster++;
    backUp(1, edit(1));
    backUp(2, edit(2));

    assertThat(prune(0)).hasSize(2);
  }

  @Test
  void aBoardThatIsWrittenOffOrDeletedStays() throws IOException {
    byte[] last = backUp(1, edit(1));
    try (var writer = new BackupWriter(file())) {
      writer.finish(new BackupManifest(List.of(), cluster, List.of("north"))).close();
      writer.publish();
    }

    assertOnlyKept(last, RETAIN_DAYS + 1, "it has board north");
  }

  @Test
  void aStateWithEditsThatALossHasTakenNeverExpires() throws IOException {
    backUp(1);
    byte[] last = backUp(2);
    prune(0);
    branch = "second";
    serversDay = RETAIN_DAYS + 1;
    backUp(100);
    backUp(200);

    assertOnlyKept(last, RETAIN_DAYS + 1, "another era");
  }

  @Test
  void aBackupWithoutErasStaysAndStandsInForNone() throws IOException {
    backUp(1, edit(1));
    branch = "";
    backUp(1, edit(1));
    backUp(1, edit(1));
    assertThat(prune(0).values()).hasSize(2).allMatch(it -> it.contains("not known"));

    branch = "first";
    backUp(1, edit(1));
    assertThat(prune(0).values()).hasSize(2).allMatch(it -> it.contains("not known"));
  }

  @Test
  void aBackupWithoutErasLeavesNoDraftOfItsOwnBehind() throws IOException {
    var manifest = new BackupManifest(List.of(), cluster);
    try (var states = new BackupWriter(file())) {
      states.finish(manifest).close();
      states.publish();
      try (BackupWriter longer = states.continued()) {
        longer.finish(manifest).close();
        longer.publish();
      }
    }

    assertThat(dir.toFile().list()).containsExactly("nightly");
  }

  @Test
  void anotherStateAtTheSameSeqStays() throws IOException {
    hash = new StateHash(1, 1);
    byte[] other = backUp(1);
    hash = StateHash.ZERO;
    backUp(1);
    assertOnlyKept(other, 0, "another state");

    backUp(2, edit(1), edit(2));
    assertOnlyKept(other, 0, "another state");
  }

  @Test
  void aBackupWithADamagedBeginningStays() throws IOException {
    byte[] damaged = backUp(1);
    damaged[0]++;
    Files.write(file(), damaged);
    backUp(1);

    assertOnlyKept(damaged, 0, "damaged");
  }

  @Test
  void aSlowBackupDoesNotDestroyOneThatOvertookIt() throws IOException {
    byte[] later = backUp(2);
    backUp(1, edit(1));

    assertOnlyKept(later, 0, "a later state");
  }

  @Test
  void aBackupOfAnotherClusterStays() throws IOException {
    byte[] other = backUp(1);
    cluster++;
    backUp(2);

    assertOnlyKept(other, 0, "another cluster");
  }

  @Test
  void aBackupThatCannotBeReadStays() throws IOException {
    byte[] damaged = backUp(1);
    damaged[damaged.length - 1]++;
    Files.write(file(), damaged);
    backUp(1);

    assertOnlyKept(damaged, 0, "checksum");
  }

  private void assertOnlyKept(byte[] bytes, int day, String reason) throws IOException {
    Map<String, String> kept = prune(day);
    assertThat(kept.values()).singleElement().asString().contains(reason);
    assertThat(Path.of(kept.keySet().iterator().next())).hasBinaryContent(bytes);
    assertThat(dir.toFile().list()).hasSize(2);
  }

  private void assertAllAreDropped(int day) throws IOException {
    assertThat(prune(day)).isEmpty();
    assertThat(dir.toFile().list()).containsExactly("nightly");
  }

  private Map<String, String> prune(int day) throws IOException {
    return ReplacedBackups.prune(file(), Duration.ofDays(day).toMillis());
  }

  private Path file() {
    return dir.resolve("nightly");
  }

  private static HistoryItem edit(long seq) {
    return edit(seq, seq);
  }

  private static HistoryItem edit(long seq, long millis) {
    return new HistoryItem.Applied(
        new Event.Edit("north", seq, StateHash.ZERO, 1, "s", "c", seq, JSON, List.of(), millis));
  }

  private byte[] backUp(long seq, HistoryItem... history) throws IOException {
    try (var writer = new BackupWriter(file())) {
      var copy = new Event.Snapshot("north", seq, hash, 1, JSON, List.of());
      var board =
          new BackupManifest.Entry(
              new BoardSpec("north", "json", 3, "", List.of(), ""),
              seq,
              new DedupWatermarks(0, List.of(), List.of()),
              List.of(writer.append(ArchiveRecords.ofCopy(copy))));
      var origin = new BackupOrigin.Board(branch, Duration.ofDays(serversDay).toMillis());
      var pages = List.of(writer.append(HistoryRecords.of(List.of(history))));
      var manifest =
          new BackupManifest(List.of(board), cluster, List.of(), Map.of("north", retainDays))
              .with(Map.of("north", new BackupManifest.History(pages, isHistoryWhole)))
              .from(new BackupOrigin(List.of(), List.of(), Map.of("north", origin)));
      writer.finish(manifest).close();
      writer.publish();
    }
    return Files.readAllBytes(file());
  }
}
