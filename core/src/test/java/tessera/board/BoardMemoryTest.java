package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;
import tessera.group.api.Application;

/** Tests the server's account of what its boards take, and what is refused when it is full. */
class BoardMemoryTest {
  private static final long HEAP = 40 << 20;
  private static final String MEGABYTE = String.valueOf(1 << 20);

  private final ScriptedReplica replica = ScriptedReplica.ofBallast(HEAP);

  @Test
  void aSubjectsRejectionsAreRefusedLongBeforeTheHeapIsFull() {
    Answer first = replica.ask(edit("flood", "c", 1, 0, "-1"));

    long taken = fill(replica, n -> edit("flood", "c", n + 1, 0, "-1"));

    assertThat(taken).isGreaterThan(1_000);
    assertThat((long) replica.board.snapshot().length).isLessThan(HEAP / 16);
    assertThat(replica.ask(edit("flood", "c", 1, 0, "-1"))).isEqualTo(first);
    assertThat(replica.ask(edit("other", "c", 1, 0, "1"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aSubjectsClientsCountTogetherOnAllBoards() {
    ScriptedReplica south = neighbour("0");

    fill(replica, n -> edit("flood", "c" + n, 1, 0, "0"));
    long before = replica.metric("outcome_bytes");

    fill(south, n -> edit("flood", "c" + n, 1, 0, "0"));

    assertThat(replica.metric("outcome_bytes") - before).isLessThan(HEAP / 2_000);
    assertThat(south.ask(edit("other", "c", 1, 0, "0"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void floodsOfSomeBoardsDoNotShutTheirSubjectsOutOfAnother() {
    ScriptedReplica bystander = neighbour("0");
    List<String> subjects = List.of("first", "second", "third");
    for (String subject : subjects) {
      fill(neighbour("0"), n -> edit(subject, "c" + n, 1, 0, "0"));
      fill(neighbour("0"), n -> edit(subject, "c" + n, 1, 0, "0"));
    }

    for (String subject : subjects) {
      for (int n = 1; n <= 1_000; n++) {
        assertThat(bystander.ask(edit(subject, "c", n, n - 1, "0")))
            .isInstanceOf(Answer.Confirmed.class);
      }
    }
  }

  @Test
  void aSubjectsFloodOfAllBoardsLeavesRoomForOtherSubjects() {
    fill(replica, n -> edit("flood", "c" + n, 1, 0, "0"));
    for (int board = 0; board < 600; board++) {
      ScriptedReplica next = neighbour("0");
      for (int client = 0; client < 100; client++) {
        next.submit(edit("flood", "c" + client, 1, 0, "0"));
      }
      next.deliverAll();
    }
    long flooded = replica.metric("outcome_bytes");

    fill(replica, n -> edit("other", "c" + n, 1, 0, "0"));

    assertThat(flooded).isLessThan(HEAP / 5);
    assertThat(replica.metric("outcome_bytes") - flooded).isGreaterThan(HEAP / 40);
  }

  @Test
  @ExpectedToFail(
      value = "each flood takes a part of the room that the earlier ones have left",
      withExceptions = AssertionError.class)
  void floodsOfManySubjectsDoNotShutOutOneThatSendsAThousandEdits() {
    ScriptedReplica bystander = neighbour("0");
    for (int i = 0; i < 12; i++) {
      String subject = "flood" + i;
      fill(neighbour("0"), n -> edit(subject, "c" + n, 1, 0, "0"));
    }

    for (int n = 1; n <= 1_000; n++) {
      assertThat(bystander.ask(edit("other", "c", n, 0, "0"))).isInstanceOf(Answer.Confirmed.class);
    }
  }

  @Test
  void aSubjectThatSuchFloodsShutOutIsToldSoAndIsServedOnceTheyAreForgotten() {
    ScriptedReplica bystander = neighbour("0");
    var boards = new ArrayList<>(List.of(bystander));
    for (int i = 0; i < 12; i++) {
      String subject = "flood" + i;
      boards.add(neighbour("0"));
      fill(boards.get(i + 1), n -> edit(subject, "c" + n, 1, 0, "0"));
    }

    long taken = fill(bystander, n -> edit("other", "c", n, 0, "0"));
    assertThat(taken).isPositive();
    assertThat(bystander.board.seq()).isEqualTo(taken);

    for (long second = 0; second < ofMinutes(12).toSeconds(); second++) {
      idle(replica, ofSeconds(1));
      boards.forEach(ScriptedReplica::settle);
      boards.forEach(ScriptedReplica::deliverAll);
    }

    for (long n = taken + 1; n <= taken + 1_000; n++) {
      assertThat(bystander.ask(edit("other", "c", n, 0, "0"))).isInstanceOf(Answer.Confirmed.class);
    }
  }

  @Test
  void subjectsThatFloodInTurnDoNotShutOutOneThatSettles() {
    for (int i = 0; i < 40; i++) {
      String subject = "flood" + i;
      fill(replica, n -> edit(subject, "c", n, 0, "-1"));
    }

    for (int n = 1; n <= 100; n++) {
      assertThat(replica.ask(edit("other", "c", n, n - 1, "1")))
          .isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(replica.metric("outcome_bytes")).isLessThan(HEAP / 3);
  }

  @Test
  void aRefusedClientIsServedAgainWhenItSettles() {
    long taken = fill(replica, n -> edit("flood", "c", n, 0, "0"));

    assertThat(replica.ask(edit("flood", "c", taken + 1, taken, "0")))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(replica.metric("outcome_bytes")).isLessThan(1_000);
  }

  @Test
  void aRestartedIdleBoardForgetsItsOutcomesButNotEarly() {
    fill(replica, n -> edit("flood", "c", n, 0, "-1"));
    long bytes = replica.metric("outcome_bytes");
    var restarted = ScriptedReplica.ofBallast(HEAP);
    restarted.installSnapshotOf(replica);

    idle(restarted, ofMinutes(10));
    assertThat(restarted.metric("outcome_bytes")).isEqualTo(bytes);
    idle(restarted, ofMinutes(2));

    assertThat(restarted.metric("outcome_bytes")).isLessThan(5_000);
    assertThat(restarted.ask(edit("flood", "c", 1, 0, "1"))).isInstanceOf(Answer.Invalid.class);
    assertThat(restarted.tally()).isZero();
  }

  @Test
  void oldOutcomesBehindAYoungOneAreForgotten() {
    fill(replica, n -> edit("flood", "c", 1_000_000 + n, 0, "0"));
    idle(replica, ofMinutes(5));
    Request.Edit young = edit("flood", "c", 1, 0, "0");
    deliverFromElsewhere(replica, young);

    idle(replica, ofMinutes(7));

    assertThat(replica.board.rememberedEntries()).isLessThan(5);
    assertThat(replica.ask(young)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void outcomesInAnyOrderAreFoundAlsoInASnapshot() {
    var large = ScriptedReplica.ofBallast(4L << 30);
    var order = new ArrayList<>(LongStream.rangeClosed(1, 20_000).boxed().toList());
    Collections.shuffle(order, new Random(1));
    var answers = new Answer[order.size() + 1];
    for (long n : order) {
      answers[(int) n] = large.ask(edit("s", "c", n, 0, n % 7 == 0 ? "-1" : "0"));
    }
    large.ask(edit("s", "c", 30_000, 5_000, "0"));
    var peer = ScriptedReplica.ofBallast(4L << 30);
    peer.installSnapshotOf(large);

    assertThat(peer.board.rememberedEntries()).isEqualTo(15_002);
    assertThat(peer.metric("outcome_bytes")).isEqualTo(large.metric("outcome_bytes"));
    for (int n = 5_001; n <= 20_000; n++) {
      Request.Edit resend = edit("s", "c", n, 0, n % 7 == 0 ? "-1" : "0");
      assertThat(large.ask(resend)).isEqualTo(answers[n]);
      assertThat(peer.ask(resend)).isEqualTo(answers[n]);
      assertThat(brief(peer.ask(edit("s", "c", n, 0, "1")))).isEqualTo("reused");
    }
    assertThat(peer.board.seq()).isEqualTo(large.board.seq());
  }

  @Test
  void oneEditForgetsOnlySoManyClients() {
    var large = ScriptedReplica.ofBallast(4L << 30);
    for (int client = 0; client < 50_000; client++) {
      large.ask(edit("s", "c" + client, 1, 0, "0"));
    }
    large.pass(ofMinutes(1));
    large.applyEdits(1, "0");
    large.pass(ofMinutes(11));

    large.applyEdits(1, "0");
    assertThat(large.board.rememberedEntries()).isBetween(2 * 30_000, 2 * 40_000);
    large.applyEdits(3, "0");
    assertThat(large.board.rememberedEntries()).isEqualTo(2);
  }

  /** A client that counts downwards, and then the end of many whose times go backwards. */
  @Test
  void aLogInTheWorstOrderIsReplayedAboutAsFastAsOneInTheBest() {
    long bestNanos = costOfReplay(neighbour("0"), false);

    assertThat(costOfReplay(replica, true)).isLessThan(4 * bestNanos);
  }

  /** Returns processor time, which only a comparison makes independent of the machine. */
  private static long costOfReplay(ScriptedReplica target, boolean isBackwards) {
    var threads = ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadCpuTime();
    long now = target.clock.wallMillis();
    int count = 400_000;
    for (int i = 0; i < count; i++) {
      replay(
          target,
          new EditId("s", "c" + i, 1),
          isBackwards && i >= count / 2 ? now - 240_000 : now,
          0);
      replay(target, new EditId("s", "down", isBackwards ? count - i : i + 1), now, 0);
    }
    replay(target, new EditId("s", "last", 1), now + 60_000, 2L * count + 1);

    assertThat(target.board.rememberedEntries()).isEqualTo(2);
    return threads.getCurrentThreadCpuTime() - before;
  }

  @Test
  void boardsStopGrowingBeforeTheHeapIsFullAndSmallOnesGoOn() {
    for (ScriptedReplica board : Stream.generate(() -> neighbour("0")).limit(5).toList()) {
      fill(board, n -> edit("s", "c", n, n - 1, MEGABYTE));
    }

    assertThat(replica.metric("board_state_bytes")).isBetween(HEAP / 3, HEAP / 5 * 2);
    assertThat(replica.ask(edit("s", "c", 1, 0, "1000"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aBoardThatMayNotGrowMayShrinkAndItsDeletionMakesRoom() {
    ScriptedReplica south = neighbour("0");
    long taken = fill(south, n -> edit("s", "c", n, n - 1, MEGABYTE));
    long ownTaken = fill(replica, n -> edit("s", "c", n, n - 1, MEGABYTE));

    assertThat(south.ask(edit("s", "c", taken + 1, 0, "-1"))).isInstanceOf(Answer.Confirmed.class);
    replica.boards.close(south.id());

    assertThat(replica.ask(edit("s", "c", ownTaken + 1, ownTaken, MEGABYTE)))
        .isInstanceOf(Answer.Confirmed.class);
    replica.boards.close(replica.id());
    assertThat(replica.metric("board_state_bytes")).isZero();
    assertThat(replica.metric("outcome_bytes")).isZero();
  }

  @Test
  void editsInFlightReserveWhatTheyMayTake() {
    for (int n = 1; n <= 100; n++) {
      replica.submit(edit("s", "c", n, 0, MEGABYTE));
    }
    replica.deliverAll();

    assertThat(replica.tally()).isBetween(HEAP / 10, HEAP / 5 * 2);
  }

  @Test
  void editsInFlightLeaveTheOtherMembersTheirShareOfTheRoomAndSmallEditsGoOn() {
    ScriptedReplica south = neighbour("0");
    for (int n = 1; n <= 100; n++) {
      replica.submit(edit("s", "c", n, 0, MEGABYTE));
    }
    Answer small = south.ask(edit("other", "c", 1, 0, "1000"));
    replica.deliverAll();

    assertThat(3 * replica.tally()).isLessThan(HEAP / 5 * 2);
    assertThat(small).isInstanceOf(Answer.Confirmed.class);
  }

  /** An edit through another member may enlarge the board first, and then be doubled too. */
  @Test
  void boardsTakeTurnsAtEditsThatMultiplyTheirSize() {
    ScriptedReplica first = neighbour("1000");
    ScriptedReplica second = neighbour("1000");
    first.submit(edit("s", "c", 1, 0, BallastApp.DOUBLE));
    first.submit(edit("s", "c", 2, 0, BallastApp.DOUBLE));
    second.submit(edit("s", "c", 1, 0, BallastApp.DOUBLE));

    assertOverloaded(second.ask(edit("s", "c", 2, 0, BallastApp.DOUBLE)));
    assertThat(second.ask(edit("s", "c", 3, 0, "8000"))).isInstanceOf(Answer.Confirmed.class);
    first.deliverAll();
    second.submit(edit("s", "c", 4, 0, BallastApp.DOUBLE));
    second.ask(edit("s", "c", 5, 0, BallastApp.DOUBLE));

    assertThat(first.tally()).isEqualTo(4_000);
    assertThat(second.tally()).isEqualTo(40_000);
  }

  @Test
  void manyServersThatSpendOneReportDoNotOverfillTheCommonMember() {
    long report = replica.clocks.announcedHeadroom;
    long accepted = 0;
    long delivered = 0;
    for (int server = 0; server < 8; server++) {
      var roomy = ScriptedReplica.ofBallast(100 * HEAP);
      roomy.clocks.headrooms.put(ScriptedReplica.C, report);
      roomy.ask(edit("s", "c", 1, 0, String.valueOf(HEAP / 4)));
      accepted += roomy.tally();
      ScriptedReplica common = replica.neighbour();
      for (byte[] message : roomy.logged.values()) {
        if (common.board.hasMemoryFor(common.board.memoryForMessage(message))) {
          common.deliver(message, Application.NO_TICKET);
        }
      }
      delivered += common.tally();
    }

    assertThat(accepted).isGreaterThan(HEAP);
    assertThat(delivered).isEqualTo(HEAP / 2);
  }

  @Test
  void aReplayGetsPastASmallEditToTheOneThatShrinksALargeCheckpoint() {
    replica.ask(edit("s", "c", 1, 0, String.valueOf(HEAP / 4)));
    byte[] checkpoint = replica.board.snapshot();
    replica.ask(edit("s", "c", 2, 0, "1"));
    byte[] small = replica.logged.lastEntry().getValue();
    replica.restart();

    replica.boards.recover(
        () -> {
          replica.board.restore(checkpoint);

          assertThat(replica.board.hasMemoryFor(replica.board.memoryForMessage(small))).isTrue();
          assertThat(replica.board.hasMemoryFor(HEAP / 4)).isFalse();
        });
  }

  @Test
  void aSnapshotNeedsRoomUnlessItCannotBeRead() {
    var roomy = ScriptedReplica.ofBallast(100 * HEAP);
    roomy.ask(edit("s", "c", 1, 0, String.valueOf(HEAP)));
    byte[] snapshot = roomy.board.snapshot();

    assertThat(replica.board.hasMemoryFor(replica.board.memoryForSnapshot(snapshot))).isFalse();
    assertThat(replica.board.memoryForSnapshot(Arrays.copyOf(snapshot, 8))).isZero();
  }

  @Test
  void aPartOfAMultiBoardEditNeedsRoomToo() {
    var id = new EditId("s", "c", 1);
    byte[] ops = String.valueOf(HEAP / 2).getBytes(UTF_8);

    assertOverloaded(
        replica.ask(new MultiBoardStep.Ask("north", id, 0, List.of("a", "north"), 1, ops)));
  }

  @Test
  void aVoterNeedsRoomToRememberItsPart() {
    fill(replica, n -> edit("flood", "c", n, 0, "-1"));
    var id = new EditId("flood", "d", 1);

    assertOverloaded(
        replica.ask(
            new MultiBoardStep.Ask("north", id, 0, List.of("a", "north"), 1, new byte[] {'0'})));
  }

  @Test
  void aNewBoardWaitsForRoom() {
    ScriptedReplica first = neighbour(String.valueOf(HEAP / 4));
    ScriptedReplica second = neighbour(String.valueOf(HEAP / 4));
    assertThat(second.board.isCreated()).isFalse();

    replica.boards.close(first.id());
    second.board.create("north", "ballast", String.valueOf(HEAP / 4).getBytes(UTF_8));
    second.deliverAll();

    assertThat(second.board.isCreated()).isTrue();
  }

  @Test
  void newBoardsLeaveRoomForAnOlderOneToGrow() {
    ScriptedReplica older = neighbour(MEGABYTE);
    for (String size : List.of(MEGABYTE, "0")) {
      for (int made = 0; neighbour(size).board.isCreated(); made++) {
        assertThat(made).isLessThan(1_000);
      }
    }

    assertThat(older.ask(edit("s", "c", 1, 0, MEGABYTE))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRestoreStopsAtHalfOfTheHeap() {
    ScriptedReplica restored = neighbour(RestoreUpload.initFor(1));
    var answers = new ArrayList<Answer>();
    deliverFromElsewhere(replica, edit("s", "c", 1, 0, String.valueOf(HEAP / 20 * 9)));
    restored.board.archive(new BackupRequest.Load("north", 1, 0, new byte[1]), answers::add);
    restored.deliverAll();

    deliverFromElsewhere(replica, edit("s", "c", 2, 0, String.valueOf(HEAP / 10)));
    restored.board.archive(new BackupRequest.Load("north", 1, 1, new byte[1]), answers::add);
    restored.deliverAll();

    assertThat(answers.get(0)).isEqualTo(new Answer.Reached(1));
    assertOverloaded(answers.get(1));
  }

  @Test
  void anEditNeedsRoomOnEveryMember() {
    var roomy = ScriptedReplica.ofBallast(100 * HEAP);
    roomy.clocks.headrooms.put(ScriptedReplica.C, replica.clocks.announcedHeadroom);

    fill(roomy, n -> edit("s", "c", n, n - 1, MEGABYTE));
    fill(roomy, n -> edit("flood", "c" + n, 1, 0, "0"));

    assertThat(roomy.tally()).isLessThan(HEAP / 5 * 2);
    assertThat(roomy.metric("outcome_bytes")).isLessThan(HEAP / 4);
  }

  /** Sends edits 1, 2, 3 and so on until one is refused, and returns how many were taken. */
  @Test
  void aUsersBoardThatDoesNotFitAsksForMoreMemoryThanThereIs() {
    var app = new PaddedTallyApp(200 << 10);
    var large = ScriptedReplica.ofUsersApp(app, 4L << 30);
    large.ask(large.edit(1, "5" + " ".repeat(100 << 10)));
    var small = ScriptedReplica.ofUsersApp(new PaddedTallyApp(0), 512 << 10);
    byte[] edit = large.logged.lastEntry().getValue();

    assertThat(small.board.hasMemoryFor(small.board.memoryForMessage(edit))).isFalse();
    assertThat(small.board.hasMemoryFor(small.board.memoryForSnapshot(large.board.snapshot())))
        .isFalse();
    assertThat(large.board.hasMemoryFor(large.board.memoryForMessage(edit))).isTrue();
  }

  private static long fill(ScriptedReplica target, LongFunction<Request.Edit> edits) {
    long n = 0;
    Answer answer;
    do {
      assertThat(n).as("edits taken").isLessThan(100_000);
      answer = target.ask(edits.apply(++n));
    } while (!(answer instanceof Answer.Refused));
    assertOverloaded(answer);
    return n - 1;
  }

  private static void assertOverloaded(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Answer.Refused.Reason.OVERLOADED));
  }

  private static void idle(ScriptedReplica target, Duration time) {
    for (long second = 0; second < time.toSeconds(); second++) {
      target.pass(ofSeconds(1));
      target.settle();
      target.deliverAll();
    }
  }

  private ScriptedReplica neighbour(String init) {
    ScriptedReplica other = replica.neighbour();
    other.board.create("north", "ballast", init.getBytes(UTF_8));
    other.deliverAll();
    return other;
  }

  private Request.Edit edit(String subject, String client, long n, long settled, String ops) {
    var part = new Request.Part("north", ops.getBytes(UTF_8));
    return new Request.Edit(subject, client, n, replica.clock.wallMillis(), settled, List.of(part));
  }

  private static void deliverFromElsewhere(ScriptedReplica target, Request.Edit edit) {
    var timestamps = new Timestamps(0, target.board.machine().dedupTable().tick(), 0, 0);
    var id = new EditId(edit.subject(), edit.client(), edit.n());
    target.deliver(
        new BoardMessage.Edit(id, edit.atMillis(), 0, timestamps, edit.parts().get(0).opsJson())
            .toBytes(),
        Application.NO_TICKET);
  }

  private static void replay(ScriptedReplica target, EditId id, long atMillis, long agedTick) {
    var timestamps = new Timestamps(0, agedTick, agedTick, 0);
    byte[] ops = {'0'};
    target.board.machine().deliver(new BoardMessage.Edit(id, atMillis, 0, timestamps, ops), 1);
  }
}
