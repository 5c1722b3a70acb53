package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.board.machine.BoardMessage;
import tessera.board.multiboard.BoardSender;
import tessera.group.api.Group.Status;

class BoardTest {
  private static final Request READ = new Request.Read("north", OptionalLong.empty());

  private final ScriptedReplica replica = ScriptedReplica.created();

  @Test
  void aBoardThatIsNotCreatedRefusesAndStillHasASnapshot() {
    var blank = new ScriptedReplica();
    var other = new ScriptedReplica();

    other.installSnapshotOf(blank);

    assertThat(other.board.isCreated()).isFalse();
    assertThat(brief(other.ask(other.edit(1, "1")))).isEqualTo("catching_up");
    assertThat(brief(other.ask(READ))).isEqualTo("catching_up");
  }

  @Test
  void onlyTheFirstCreationCounts() {
    replica.applyEdits(1, "5");

    replica.deliver(new BoardMessage.Create("south", "tally", "9".getBytes(UTF_8)).toBytes(), 0);

    assertThat(replica.board.name()).isEqualTo("north");
    assertThat(replica.tally()).isEqualTo(5);
  }

  @Test
  void listenersHearOfViewsCreationStatusAndRestoresButNotOfEdits() {
    var fresh = new ScriptedReplica();
    var heard = new ArrayList<Boolean>();
    fresh.boards.addListener(board -> heard.add(board.isCreated()));

    fresh.installView();
    fresh.board.create("north", "tally", "0".getBytes(UTF_8));
    fresh.deliverAll();
    fresh.applyEdits(3, "1");
    fresh.become(Status.CHANGING_VIEW);
    fresh.installSnapshotOf(replica);

    assertThat(heard).containsExactly(false, true, true, true);
  }

  @Test
  void nothingIsMulticastForAnEditThatIsMalformedOrRefused() {
    assertThat(brief(replica.submit(replica.edit(1, "")))).containsExactly("malformed");
    replica.hasRoom = false;
    assertThat(brief(replica.submit(replica.edit(2, "1")))).containsExactly("overloaded");

    assertThat(replica.undelivered).isEmpty();
  }

  @Test
  void editsAndReadsThatWaitAreBounded() {
    for (int n = 1; n <= BoardSender.MAX_IN_FLIGHT; n++) {
      assertThat(replica.submit(replica.edit(n, "1"))).isEmpty();
    }
    for (int i = 0; i < ReadHandler.MAX_WAITING; i++) {
      assertThat(replica.submit(READ)).isEmpty();
    }

    assertThat(brief(replica.submit(replica.edit("late", 1, 0, "1"))))
        .containsExactly("overloaded");
    assertThat(brief(replica.submit(READ))).containsExactly("overloaded");
  }

  @Test
  void anAppThatThrowsRejectsTheEditAndTheBoardGoesOn() {
    var seen = replica.watch(OptionalLong.of(0));

    assertThat(brief(replica.ask(replica.edit(1, "throw")))).isEqualTo("app_failed at 0");
    assertThat(seen).isEmpty();
    assertThat(brief(replica.ask(replica.edit(2, "spoil")))).isEqualTo("app_failed at 0");
    assertThat(brief(replica.ask(replica.edit(3, "1")))).isEqualTo("confirmed 1");
    assertThat(seen).containsExactly("snapshot 0", "edit 1");
  }

  @Test
  void aDefaultReadShowsWhatWasDeliveredBeforeItsBarrier() {
    var answers = replica.submit(READ);
    replica.applyEdits(2, "1");
    assertThat(answers).isEmpty();

    replica.settle();

    assertThat(brief(answers)).containsExactly("found 2");
  }

  @Test
  void requestsWaitThroughAViewChange() {
    var before = replica.submit(replica.edit(1, "1"));
    replica.become(Status.CHANGING_VIEW);
    var during = replica.submit(replica.edit(2, "1"));
    var read = replica.submit(READ);

    replica.become(Status.MEMBER);
    replica.deliverAll();
    replica.settle();

    assertThat(brief(before)).containsExactly("confirmed 1");
    assertThat(brief(during)).containsExactly("confirmed 2");
    assertThat(brief(read)).containsExactly("found 2");
  }

  @Test
  void aStallLeavesEditsInFlightUnknownAndAnswersThemOnlyOnce() {
    var edit = replica.submit(replica.edit(1, "1"));
    var read = replica.submit(READ);

    replica.become(Status.STALLED);
    replica.barriers.remove().stalled().run();
    replica.become(Status.MEMBER);
    replica.deliverAll();

    assertThat(brief(edit)).containsExactly("unknown");
    assertThat(brief(read)).containsExactly("no_majority");
    assertThat(replica.tally()).isEqualTo(1);
  }

  @Test
  void aStalledReplicaServesOnlyWhatMayBeOld() {
    replica.ask(replica.edit(1, "1"));

    replica.become(Status.STALLED);

    assertThat(brief(replica.ask(replica.edit(1, "1")))).isEqualTo("confirmed 1");
    assertThat(brief(replica.ask(atLeast(1)))).isEqualTo("found 1");
    assertThat(brief(replica.ask(new Request.History("north", 0, 9)))).isEqualTo("edits 1 to 1");
    assertThat(brief(replica.ask(atLeast(2)))).isEqualTo("no_majority");
    assertThat(brief(replica.ask(READ))).isEqualTo("no_majority");
    assertThat(replica.ask(replica.edit(2, "1")).toString()).contains("NO_MAJORITY", "[b, c]");
  }

  @ParameterizedTest
  @EnumSource(names = {"CATCHING_UP", "DIVERGED"})
  void aReplicaThatIsNotToBeTrustedAnswersNothing(Status status) {
    replica.ask(replica.edit(1, "1"));
    var history = new Request.History("north", 0, 1);
    var readUnderWay = replica.submit(READ);
    var historyUnderWay = replica.submit(history);

    replica.become(status);

    for (Request request : List.of(replica.edit(1, "1"), READ, atLeast(0), history)) {
      assertThat(brief(replica.ask(request))).isEqualTo("catching_up");
    }
    assertThat(brief(readUnderWay)).containsExactly("catching_up");
    assertThat(brief(historyUnderWay)).containsExactly("catching_up");
  }

  @Test
  void theDigestCoversHoldsAndIsWhatASnapshotGives() {
    var other = ScriptedReplica.created();
    var id = new EditId("s", "c", 1);
    replica.ask(new MultiBoardStep.Ask("north", id, 0, List.of("a", "north"), 1, new byte[] {'1'}));
    other.ask(new MultiBoardStep.Ask("north", id, 0, List.of("a", "north"), 1, new byte[] {'2'}));

    assertThat(replica.board.digest())
        .isEqualTo(other.board.digestOf(replica.board.snapshot()))
        .isNotEqualTo(other.board.digest());
  }

  @Test
  void aSnapshotThatCannotBeReadFailsItsCheckWithoutAnException() {
    replica.applyEdits(1, "2");
    byte[] snapshot = replica.board.snapshot();

    assertThat(replica.board.digestOf(Arrays.copyOf(snapshot, 12)))
        .isNotEqualTo(replica.board.digest());
  }

  @Test
  void theDigestTellsApartBothSeqAndState() {
    var sameSeq = ScriptedReplica.created();
    var sameState = ScriptedReplica.created();
    var same = new ScriptedReplica();

    replica.applyEdits(1, "2");
    sameSeq.applyEdits(1, "3");
    sameState.applyEdits(2, "1");
    same.installSnapshotOf(replica);

    assertThat(replica.board.digest())
        .isEqualTo(same.board.digest())
        .isNotIn(sameSeq.board.digest(), sameState.board.digest());
  }

  @Test
  void closingEndsEverythingAndErasesTheHistory() {
    replica.applyEdits(1, "1");
    var edit = replica.submit(replica.edit(1, "1"));
    var read = replica.submit(READ);
    var seen = replica.watch(OptionalLong.empty());

    replica.boards.close(replica.id());
    replica.settle();

    assertThat(brief(edit)).containsExactly("unknown");
    assertThat(brief(read)).containsExactly("catching_up");
    assertThat(seen).containsExactly("ended");
    assertThat(replica.notes.state()).isNull();
    assertThat(replica.boards.all()).isEmpty();
  }

  private static Request atLeast(long seq) {
    return new Request.Read("north", OptionalLong.of(seq));
  }
}
