package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;
import tessera.group.api.Application;
import tessera.group.api.Group.Status;

/** Tests that applying a batch of messages on a worker thread has no observable effect. */
class BackgroundApplyTest {
  private final ScriptedReplica replica = ScriptedReplica.created();
  private long lastN;

  static Stream<Named<Function<ScriptedReplica, Object>>> questions() {
    return Stream.of(
        Named.of("seq", it -> it.board.seq()),
        Named.of("hash", it -> it.board.hash()),
        Named.of("digest", it -> it.board.digest()),
        Named.of("state", it -> it.board.state().hash()),
        Named.of("pending", it -> it.board.pending().size()),
        Named.of("snapshot", it -> it.board.snapshot()),
        Named.of("read", it -> brief(it, new Request.Read("north", OptionalLong.of(40)))),
        Named.of("history", it -> brief(it, new Request.History("north", 0, 100))),
        Named.of("edit", it -> brief(it, it.edit(1, "1"))),
        Named.of("resend", it -> brief(it, it.edit("omar", 3, 0, "1"))),
        Named.of("watch", BackgroundApplyTest::watchFromTheStart));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void whoeverAsksMeanwhileGetsTheAnswerOfABoardThatStayedAtHome(
      Function<ScriptedReplica, Object> question) {
    var run = new ArrayList<>(edits(40));
    run.addAll(List.of(edit("-1000"), run.get(0), ask("7"), commit(1), ask("8")));
    var twin = ScriptedReplica.created();
    run.forEach(message -> twin.deliver(message, Application.NO_TICKET));

    replica.deliverAside(run);

    assertThat(replica.board.isWorkingAside()).isTrue();
    assertThat(question.apply(replica)).isEqualTo(question.apply(twin));
  }

  @Test
  void theDigestReportedIsTheRunsThoughTheBoardWasAskedBack() {
    replica.deliverAside(edits(3));
    long digest = replica.board.digest();

    replica.workers.reportAll();

    assertThat(replica.digestsReported).containsExactly(digest);
  }

  @Test
  void aWatcherHearsOfARunInOrderAndBeforeTheNextView() {
    List<String> seen = liveWatch();

    replica.deliverAside(List.of(edit("1"), ask("7"), edit("-9"), commit(1), edit("1")));
    assertThat(seen).isEmpty();
    replica.installView();

    assertThat(seen).containsExactly("edit 1", "edit 2", "edit 3", "view 2");
  }

  @Test
  void aStateSpoiltWithinARunReachesAWatcherAsOneSnapshot() {
    List<String> seen = liveWatch();

    replica.deliverAside(List.of(edit("1"), edit("spoil"), edit("1"), edit("1")));
    replica.workers.reportAll();
    replica.applyEdits(1, "1");

    assertThat(seen).containsExactly("edit 1", "snapshot 3", "edit 4");
  }

  @Test
  void aWatcherOfAReplicaThatIsDisputedMeanwhileMissesNothing() {
    List<String> seen = liveWatch();

    replica.deliverAside(edits(20));
    replica.become(Status.DIVERGED);
    assertThat(seen).isEmpty();
    replica.become(Status.MEMBER);
    replica.settle();

    assertThat(seen).isEqualTo(IntStream.rangeClosed(1, 20).mapToObj(n -> "edit " + n).toList());
  }

  @Test
  void aSnapshotThatOvertakesARunIsNotTouchedByIt() {
    var peer = ScriptedReplica.created();
    peer.applyEdits(30, "2");
    replica.deliverAside(edits(20));

    replica.installSnapshotOf(peer);
    replica.workers.reportAll();

    assertThat(replica.board.snapshot()).isEqualTo(peer.board.snapshot());
  }

  @Test
  void aReadBehindAHoldIsAnsweredWhenARunEndsTheHold() {
    replica.deliver(ask("7"), Application.NO_TICKET);
    List<Answer> read = replica.submit(new Request.Read("north", OptionalLong.empty()));
    replica.settle();
    assertThat(read).isEmpty();

    replica.deliverAside(List.of(edit("1"), commit(1)));
    replica.workers.reportAll();

    assertThat(Answers.brief(read)).containsExactly("found 2");
  }

  @Test
  void aReadBehindAHoldIsAnsweredOnceThoughLookingAtTheHoldEndsTheRunThatReleasesIt() {
    replica.deliver(ask("7"), Application.NO_TICKET);
    List<Answer> read = replica.submit(new Request.Read("north", OptionalLong.empty()));
    replica.settle();
    replica.deliverAside(List.of(edit("1"), commit(1)));
    assertThat(replica.board.isWorkingAside()).isTrue();

    replica.board.onHoldsChecked(false);

    assertThat(Answers.brief(read)).containsExactly("found 2");
  }

  @Test
  void whoeverAwaitsAStuckPartIsAnsweredOnTheServersThreadAlsoAfterARestart() {
    replica.deliverAside(List.of(edit("5"), ask("divide"), edit("-5"), commit(1)));
    byte[] stuck = replica.board.snapshot();
    replica.restart();
    replica.board.restore(stuck);
    var answeredOn = new ArrayList<Thread>();
    replica.board.step(
        new MultiBoardStep.Commit("north", 1, 1), unused -> answeredOn.add(Thread.currentThread()));
    replica.deliverAll();

    replica.deliverAside(List.of(edit("4")));
    replica.workers.reportAll();

    assertThat(replica.tally()).isEqualTo(25);
    assertThat(answeredOn).containsExactly(Thread.currentThread());
  }

  private List<String> liveWatch() {
    List<String> seen = replica.watch(OptionalLong.empty());
    replica.settle();
    seen.clear();
    return seen;
  }

  private static List<String> watchFromTheStart(ScriptedReplica watched) {
    List<String> seen = watched.watch(OptionalLong.of(0));
    watched.settle();
    return seen;
  }

  private static String brief(ScriptedReplica asked, Request request) {
    return Answers.brief(asked.ask(request));
  }

  private List<byte[]> edits(int count) {
    return IntStream.range(0, count).mapToObj(unused -> edit("1")).toList();
  }

  private byte[] edit(String ops) {
    long atMillis = replica.clock.wallMillis();
    return new BoardMessage.Edit(
            nextId(), atMillis, 0, new Timestamps(0, 0, 0), ops.getBytes(UTF_8))
        .toBytes();
  }

  private byte[] ask(String ops) {
    long atMillis = replica.clock.wallMillis();
    List<String> boards = List.of("east", "north");
    var ask = new MultiBoardStep.Ask("north", nextId(), atMillis, boards, 1, ops.getBytes(UTF_8));
    return new BoardMessage.Asked(ask).toBytes();
  }

  private static byte[] commit(long vote) {
    return new BoardMessage.Asked(new MultiBoardStep.Commit("north", vote, vote)).toBytes();
  }

  private EditId nextId() {
    return new EditId("planners", "omar", ++lastN);
  }
}
