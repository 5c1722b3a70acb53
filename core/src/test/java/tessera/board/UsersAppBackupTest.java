package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.board.SlipApp.NOT_RESTORED;
import static tessera.board.SlipApp.NOT_WRITTEN;
import static tessera.board.SlipApp.RESTORED_WRONGLY;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.Event;
import tessera.api.RestoreImage;
import tessera.app.App;
import tessera.app.State;
import tessera.app.StateHash;
import tessera.backup.ArchiveFormat;
import tessera.backup.ArchiveRecords;
import tessera.backup.BackupArchive;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.backup.Restore;
import tessera.base.Formats;
import tessera.guard.GuardedApp;

/**
 * Tests backups of a user's app that cannot write or restore some of the states that it reaches.
 */
final class UsersAppBackupTest {
  private final SlipApp app = new SlipApp();
  private final App guarded = new GuardedApp(app, "1");
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(app, 1L << 30);
  private final List<byte[]> records = new ArrayList<>();
  private long lastN;

  @ParameterizedTest
  @ValueSource(longs = {NOT_RESTORED, NOT_WRITTEN, RESTORED_WRONGLY})
  void suchAStateIsRestoredAndCanThenBeRepaired(long value) {
    set(value, 0);
    records.add(ArchiveRecords.ofCopy(copy()));

    State restored = restore();

    assertThat(restored.hash()).isEqualTo(replica.board.hash());
    assertThat(restored.apply("7".getBytes(UTF_8), 2)).isEmpty();
    assertThat(restored.toJson()).asString(UTF_8).isEqualTo("7");
  }

  /** The servers' log began before the copy, and so is due for a new base at other edits. */
  @Test
  void suchAStateAfterTheCopyIsRestored() {
    set(1, 9_000);
    Event.Snapshot copy = copy();
    set(2, 9_000);
    set(NOT_RESTORED, 0);
    var tail = (Answer.Edits) ask(new BackupRequest.Tail("north", copy.seq(), 2));
    records.add(ArchiveRecords.ofCopy(copy));
    records.add(ArchiveRecords.ofPage(tail.events()));

    assertThat(restore().hash()).isEqualTo(replica.board.hash());
  }

  @Test
  @ExpectedToFail(
      value = "the history has only the applied edits",
      withExceptions = BackupException.class)
  void aStateThatDependsOnARejectedEditAfterTheCopyIsRestored() {
    replica.format.raiseTo(Formats.EXACT_REPLAY);
    Event.Snapshot copy = copy();
    replica.ask(replica.edit(++lastN, Long.toString(SlipApp.REJECTED)));
    set(1, 0);
    var tail = (Answer.Edits) ask(new BackupRequest.Tail("north", copy.seq(), 1));
    records.add(ArchiveRecords.ofCopy(copy));
    records.add(ArchiveRecords.ofPage(tail.events()));

    assertThat(restore().hash()).isEqualTo(replica.board.hash());
  }

  @Test
  void anExactLogIsRestoredAndMarksItsBackupAsNew() {
    replica.format.raiseTo(Formats.EXACT_REPLAY);
    replica.ask(replica.edit(++lastN, Long.toString(SlipApp.REJECTED)));
    set(NOT_RESTORED - 1, 0);
    records.add(ArchiveRecords.ofCopy(copy()));

    assertThat(restore().hash()).isEqualTo(replica.board.hash());
    var manifest = new BackupManifest(List.of(entry("north", List.of(0))));
    assertThat(ArchiveFormat.of(manifest, records::get)).isEqualTo(Formats.EXACT_REPLAY);
  }

  @Test
  void aSoundStateIsSavedAsItsJsonAndAnotherInAFormThatStaysAsItIs() {
    set(5, 0);
    assertThat(copy().stateJson()).asString(UTF_8).isEqualTo("5");

    set(NOT_RESTORED, 0);
    assertThat(HexFormat.of().formatHex(copy().stateJson()))
        .isEqualTo(
            "000130" + "0000000000000000ffffffffffffffff" + "02" + "01350100" + "022d310200");
  }

  @Test
  void aStateThatCannotBeRebuiltAtAllFailsTheBackup() {
    set(5, 0);
    app.restoresNothing = true;

    assertThat(ask(new BackupRequest.Copy("north"))).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aBoardThatAnOlderBackupCannotRebuildCanBeLeftOut() {
    for (long value : List.of(5L, NOT_RESTORED)) {
      byte[] json = Long.toString(value).getBytes(UTF_8);
      var copy = new Event.Snapshot("any", 0, new StateHash(0, value), 0, json, List.of());
      records.add(ArchiveRecords.ofCopy(copy));
    }
    BackupArchive archive = archiveOf(entry("north", List.of(0)), entry("south", List.of(1)));
    assertThatThrownBy(() -> Restore.rehearse(archive)).hasMessageContaining("south");

    BackupArchive rest = archive.without(Set.of("south"));

    assertThat(Restore.rehearse(rest).heapBytes()).containsOnlyKeys("north");
    assertThat(rest.manifest().retired()).containsExactly("south");
    assertThatThrownBy(() -> archive.without(Set.of("suoth"))).hasMessageContaining("no board");
  }

  private void set(long value, int padding) {
    assertThat(replica.ask(replica.edit(++lastN, value + " ".repeat(padding))))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private Event.Snapshot copy() {
    Answer answer = ask(new BackupRequest.Copy("north"));
    assertThat(answer).isInstanceOf(Answer.Found.class);
    return ((Answer.Found) answer).snapshot();
  }

  private Answer ask(BackupRequest request) {
    var answers = new ArrayList<Answer>();
    replica.board.archive(request, answers::add);
    replica.settle();
    return answers.get(0);
  }

  private State restore() {
    var board = entry("north", IntStream.range(0, records.size()).boxed().toList());
    RestoreImage image = Restore.rehearse(archiveOf(board)).archive().imageOf(board);
    return guarded.restore(image.state());
  }

  private BackupManifest.Entry entry(String name, List<Integer> numbers) {
    return new BackupManifest.Entry(
        new BoardSpec(name, guarded.name(), 3, "", List.of(), ""),
        replica.board.seq(),
        new DedupWatermarks(0, List.of(), List.of()),
        numbers);
  }

  private BackupArchive archiveOf(BackupManifest.Entry... boards) {
    return new BackupArchive(new BackupManifest(List.of(boards)), records::get, List.of(guarded));
  }
}
