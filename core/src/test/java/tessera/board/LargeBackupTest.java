package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.board.Answers.brief;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.backup.ArchiveRecords;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.backup.Restore;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.Timestamps;

/** Tests that whatever a backup accepts is small enough to be restored. */
final class LargeBackupTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final int CLIENTS = 20_000;

  /** This is far longer than a real name may be, so that few clients fill the budget. */
  private static final String LONG = "x".repeat(4_000);

  private final TallyApp app = new TallyApp();

  @Test
  void oneSubjectsClientsDoNotSwellABackupAndNoEditIsAppliedTwice() {
    BoardStateMachine old = machineWith(new DedupTable());
    IntStream.range(0, CLIENTS).forEach(i -> edit(old, "mallory", LONG + i, NOW_MILLIS));
    edit(old, "planners", "ines", NOW_MILLIS);

    DedupWatermarks judged = old.dedupTable().judged(List.of());
    BoardStateMachine restored = machineWith(DedupTable.after(judged));

    assertThat(judged.clients().size()).isLessThan(CLIENTS / 4);
    assertThat(brief(edit(restored, "mallory", LONG + (CLIENTS - 1), NOW_MILLIS)))
        .isEqualTo("expired");
    assertThat(brief(edit(restored, "planners", "ines", NOW_MILLIS + 60_000))).isEqualTo("settled");
    assertThat(brief(edit(restored, "planners", "omar", NOW_MILLIS))).isEqualTo("confirmed 1");
  }

  @Test
  void anOlderBackupWithTooManyClientsCanBeRestored() {
    var clients = new ArrayList<DedupWatermarks.Client>();
    for (int i = 0; i < CLIENTS; i++) {
      clients.add(new DedupWatermarks.Client("7:mallory" + LONG + i, 1, NOW_MILLIS));
    }

    Restore.rehearse(archiveOf("tally", "0".getBytes(UTF_8), clients));
  }

  @Test
  void aStateThatIsTooLargeFailsTheCheckEvenWithoutItsApp() {
    BackupArchive archive = archiveOf("unloaded", new byte[RestoreUpload.MAX_BYTES], List.of());

    assertThatThrownBy(() -> archive.requireRestorable(archive.manifest().boards().get(0)))
        .hasMessageContaining("too large");
  }

  private BackupArchive archiveOf(
      String appName, byte[] state, List<DedupWatermarks.Client> clients) {
    StateHash hash = app.create("0".getBytes(UTF_8)).hash();
    byte[] copy = ArchiveRecords.ofCopy(new Event.Snapshot("north", 0, hash, 1, state, List.of()));
    var board =
        new BackupManifest.Entry(
            new BoardSpec("north", appName, 3, "", List.of(), ""),
            0,
            new DedupWatermarks(0, clients, List.of()),
            List.of(0));
    return new BackupArchive(new BackupManifest(List.of(board)), unused -> copy, List.of(app));
  }

  private BoardStateMachine machineWith(DedupTable table) {
    var content =
        new BoardContent(
            "north", app, app.create("0".getBytes(UTF_8)), 0, BoardContent.Observer.NONE);
    return new BoardStateMachine(content, table, unused -> {});
  }

  private static Answer edit(
      BoardStateMachine board, String subject, String client, long atMillis) {
    var id = new EditId(subject, client, 1);
    return board.deliver(
        new BoardMessage.Edit(id, atMillis, 0, new Timestamps(0, 0, 0, 0), "1".getBytes(UTF_8)), 1);
  }
}
