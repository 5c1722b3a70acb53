package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.base.Encoder;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;
import tessera.group.api.Application;

/** Tests the history of a board whose hash has changed since its edits were logged. */
class Format7HistoryTest {
  private static final int RECORDS_PER_BATCH = 16;
  private static final int EDITS = 3 * RECORDS_PER_BATCH + 5;
  private static final byte[] ONE = "1".getBytes(UTF_8);

  private final ScriptedReplica replica = ScriptedReplica.ofBallast(4L << 30);

  @Test
  void theHistoryOutlivesTheUpgradeAndLaterRestartsWithItsFormerHashes() {
    logInFormat7();

    replica.restart();
    replica.redeliverAfter(0);
    replica.settle();
    assertThat(history(0)).isEqualTo(formerHashes());

    byte[] checkpoint = replica.board.snapshot();
    replica.restart();
    replica.board.restore(checkpoint);
    replica.settle();
    replica.applyEdits(RECORDS_PER_BATCH, "1");
    assertThat(history(0)).startsWith(formerHashes().toArray(StateHash[]::new));
    assertThat(history(0)).endsWith(replica.board.hash());
  }

  @Test
  void theHistoryLeavesTheLogOnceItIsInTheArchiveAndAnEditWithoutItsMessageIsGone() {
    logInFormat7();
    replica.restart();
    replica.redeliverAfter(0);
    replica.logged.headMap(replica.position() - EDITS + 4).clear();

    runFor(3);
    assertThat(replica.notes.records).isEmpty();
    replica.logged.clear();

    assertThat(brief(replica.ask(new Request.History("north", 2, 100)))).isEqualTo("gone");
    assertThat(history(3)).isEqualTo(formerHashes().subList(3, EDITS));
  }

  @Test
  void anImportThatARestartInterruptsKeepsWhatItHasArchived() {
    logInFormat7();
    var oldRecords = new TreeMap<>(replica.notes.records);
    replica.restart();
    replica.redeliverAfter(0);
    runFor(3);
    byte[] checkpoint = replica.board.snapshot();

    // The import's end was not logged, and its messages cannot be read a second time.
    replica.notes.records.putAll(oldRecords);
    replica.logged.clear();
    replica.restart();
    replica.board.restore(checkpoint);
    replica.boards.archive().start();
    runFor(15);

    assertThat(replica.notes.records).isEmpty();
    assertThat(history(0)).isEqualTo(formerHashes());
  }

  @Test
  void anImportLetsGoOfOneSegmentAfterAnother() {
    logInFormat7();
    replica.notes.messageSegments = position -> position / 10;
    replica.notes.recordSegments = index -> 9;
    replica.restart();
    replica.redeliverAfter(0);

    runFor(15);

    assertThat(replica.notes.keptSegments).containsSubsequence(0L, 1L, 2L, 3L);
    assertThat(history(0)).isEqualTo(formerHashes());
  }

  @Test
  @ExpectedToFail(
      value = "the log keeps its spare segments, and the import has no room for its first pack",
      withExceptions = AssertionError.class)
  void anImportEndsOnADiskThatTheOldLogHasFilled() {
    logInFormat7();
    replica.folder.freeBytes = 0;
    replica.restart();
    replica.redeliverAfter(0);

    runFor(60);

    assertThat(replica.notes.records).isEmpty();
    assertThat(history(0)).isEqualTo(formerHashes());
  }

  @Test
  @ExpectedToFail(
      value = "an edit that may become readable holds the old log, and so its replica",
      withExceptions = AssertionError.class)
  void anEditThatStaysUnreadableDoesNotHoldUpItsReplica() {
    logInFormat7();
    replica.restart();
    replica.redeliverAfter(0);
    replica.areMessagesUnreadable = true;

    runFor(7_200);

    assertThat(replica.board.needsLoggedMessages()).isFalse();
  }

  @Test
  void anImportReadsAgainWhatItCouldNotRead() {
    assertImportOutlastsReadErrors(60);
  }

  @Test
  void anImportOutlastsAnHourOfReadErrors() {
    assertImportOutlastsReadErrors(3_600);
  }

  @Test
  void whatStaysUnreadableIsNotDeniedAndIsTakenFromAPeer() {
    var peer = new Format7HistoryTest();
    peer.logInFormat7();
    peer.replica.restart();
    peer.replica.redeliverAfter(0);
    var ofPeer = (Answer.Edits) peer.replica.ask(new Request.History("north", 0, 100));
    logInFormat7();
    replica.restart();
    replica.redeliverAfter(0);
    replica.areMessagesUnreadable = true;
    runFor(10);

    assertThat(brief(replica.ask(new Request.History("north", 0, 1)))).isEqualTo("overloaded");
    assertThat(replica.board.editHistory().nextToCopy(0, EDITS)).isNotNull();
    replica.board.editHistory().entriesIn(ofPeer, 0, replica.board.editHistory()::addCopies);
    runFor(15);

    assertThat(replica.board.needsLoggedMessages()).isFalse();
    assertThat(history(0)).isEqualTo(formerHashes());
  }

  private void assertImportOutlastsReadErrors(int seconds) {
    logInFormat7();
    replica.restart();
    replica.redeliverAfter(0);

    replica.areMessagesUnreadable = true;
    runFor(seconds);
    replica.areMessagesUnreadable = false;
    runFor(15);

    assertThat(replica.notes.records).isEmpty();
    assertThat(history(0)).isEqualTo(formerHashes());
  }

  @Test
  void aPeersSnapshotDoesNotEndAnImport() {
    var peer = ScriptedReplica.ofBallast(4L << 30);
    peer.applyEdits(EDITS + 1, "1");
    logInFormat7();
    replica.restart();
    replica.redeliverAfter(0);

    replica.installSnapshotOf(peer);
    runFor(15);

    assertThat(replica.metrics.value("archive_edits_total")).isGreaterThanOrEqualTo(EDITS);
  }

  private void runFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      replica.settle();
      replica.pass(Duration.ofSeconds(1));
    }
  }

  @Test
  void aReplicaThatWasBehindRecordsTheSameHashes() {
    logInFormat7();
    replica.notes.records.clear();

    replica.restart();
    replica.redeliverAfter(0);

    assertThat(history(0)).isEqualTo(formerHashes());
  }

  @Test
  void aPartHasTheHashOfTheFormatInWhichItsCommitWasLogged() {
    replica.deliver(new BoardMessage.Asked(prepare(1)).toBytes(), Application.NO_TICKET);
    replica.ask(prepare(2));

    assertThat(history(0)).containsExactly(new StateHash(8, 1), new StateHash(0, 2));
  }

  private MultiBoardStep.Commit prepare(int n) {
    var id = new EditId("s", "c", n);
    long now = replica.clock.wallMillis();
    var ask = new MultiBoardStep.Ask("north", id, now, List.of("a", "north"), 1, ONE);
    long vote = ((Answer.Voted) replica.ask(ask)).timestamp();
    return new MultiBoardStep.Commit("north", id, vote, vote);
  }

  /** Leaves on the disk the messages and the batches that a server of disk format 7 wrote. */
  private void logInFormat7() {
    var batches = new ArrayList<byte[]>();
    var batch = new Encoder();
    for (int n = 1; n <= EDITS; n++) {
      var id = new EditId("s", "c", n);
      long now = replica.clock.wallMillis();
      var edit = new BoardMessage.Edit(id, now, 0, new Timestamps(0, 0, 0, 7, 0), ONE);
      replica.deliver(edit.toBytes(), Application.NO_TICKET);
      // The position, the size, the view and the hash. The scripted log replays no view.
      batch.number(replica.position()).number(65).number(0).fixed64(8).fixed64(n);
      if (n % RECORDS_PER_BATCH == 0) {
        batches.add(batch.toBytes());
        batch.clear();
      }
    }
    replica.notes.erase();
    for (int i = 0; i < batches.size(); i++) {
      replica.notes.append(i + 1, batches.get(i));
    }
  }

  private static List<StateHash> formerHashes() {
    return LongStream.rangeClosed(1, EDITS).mapToObj(n -> new StateHash(8, n)).toList();
  }

  private List<StateHash> history(long after) {
    Answer page = replica.ask(new Request.History("north", after, 100));
    assertThat(page).isInstanceOf(Answer.Edits.class);
    return ((Answer.Edits) page).events().stream().map(Event.Edit::hash).toList();
  }
}
