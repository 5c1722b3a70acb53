package tessera.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.C;
import static tessera.sim.check.HandWrittenHistory.INIT;
import static tessera.sim.check.HandWrittenHistory.caughtBy;
import static tessera.sim.check.HandWrittenHistory.view;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/** Like {@link PromisesTest}, but with three boards. Only C's replicas report events. */
final class MultiBoardPromisesTest {
  private static final ServerId D = new ServerId("D");
  private static final ServerId E = new ServerId("E");
  private static final String NORTH = HandWrittenHistory.BOARD;
  private static final String SOUTH = "south";
  private static final String WEST = "west";
  private static final Answer REFUSED =
      new Answer.Refused(Answer.Refused.Reason.NO_MAJORITY, "", 100);
  private static final Answer IN_DOUBT =
      new Answer.Refused(Answer.Refused.Reason.IN_DOUBT, "", 100);

  /** No edit changes a board, unless a scenario says so, and so all hashes are the same. */
  private static final StateHash HASH = HandWrittenHistory.hash(0);

  private final HandWrittenHistory record = new HandWrittenHistory();
  private final Map<String, ReplicaId> copies =
      new HashMap<>(Map.of(NORTH, HandWrittenHistory.copy(C)));
  private final Map<String, Long> seqs = new HashMap<>();
  private final Map<Request.Edit, Call> calls = new HashMap<>();
  private int lastN;

  @BeforeEach
  void makeTwoMoreBoards() {
    makeBoard(SOUTH, A, B, C);
    makeBoard(WEST, C, D, E);
  }

  @Test
  void anEditThatIsConfirmedOnOneOfItsTwoBoards() {
    var edit = send(NORTH, SOUTH);
    apply(NORTH, edit);
    caughtBy(AllOrNone.class, () -> answer(edit, new Answer.Confirmed(Map.of(NORTH, 1L))));
  }

  @Test
  void anEditThatComesToRestOnOneOfItsTwoBoards() {
    apply(NORTH, send(NORTH, SOUTH));
    caughtBy(AllOrNone.class, () -> rest(NORTH));
  }

  @Test
  void aConfirmationWithAWrongSeqForOneBoard() {
    var edit = send(NORTH, SOUTH);
    apply(NORTH, edit);
    apply(SOUTH, edit);
    caughtBy(
        ExactlyOnce.class, () -> answer(edit, new Answer.Confirmed(Map.of(NORTH, 1L, SOUTH, 2L))));
  }

  @Test
  void aHoldOfAnEditThatWasRefused() {
    var edit = send(NORTH, SOUTH);
    answer(edit, REFUSED);
    caughtBy(ExactlyOnce.class, () -> hold(SOUTH, edit));
  }

  @Test
  void aRefusalOfAnEditThatWasHeld() {
    var edit = send(NORTH, SOUTH);
    hold(SOUTH, edit);
    caughtBy(ExactlyOnce.class, () -> answer(edit, REFUSED));
  }

  @Test
  void twoBoardsThatOrderTwoEditsDifferently() {
    var one = send(NORTH, SOUTH);
    var other = send(NORTH, SOUTH);
    apply(NORTH, one, other);
    apply(SOUTH, other);
    caughtBy(NoCycle.class, () -> apply(SOUTH, one));
  }

  @Test
  void aCycleOverThreeBoardsOfWhichNoTwoDisagree() {
    var northSouth = send(NORTH, SOUTH);
    var southWest = send(SOUTH, WEST);
    var westNorth = send(WEST, NORTH);
    apply(SOUTH, northSouth, southWest);
    apply(WEST, southWest, westNorth);
    apply(NORTH, westNorth);
    caughtBy(NoCycle.class, () -> apply(NORTH, northSouth));
  }

  @Test
  void aCutThatShowsAnEditAndLacksOneThatAThirdBoardPutBeforeIt() {
    var first = send(NORTH, WEST);
    var second = send(WEST, SOUTH);
    Call read = record.send(A, new Request.ReadCut(List.of(NORTH, SOUTH)));
    apply(NORTH, first);
    apply(WEST, first, second);
    apply(SOUTH, second);
    caughtBy(NoCycle.class, () -> record.answer(read, cut(0, 1)));
  }

  @Test
  void aCutThatShowsHalfAMove() {
    apply(NORTH, send(NORTH, SOUTH));
    Call read = record.send(A, new Request.ReadCut(List.of(NORTH, SOUTH)));
    caughtBy(WholeMoves.class, () -> record.answer(read, cut(1, 0)));
  }

  @Test
  void aCutThatLacksAConfirmedEdit() {
    var edit = send(SOUTH);
    apply(SOUTH, edit);
    answer(edit, new Answer.Confirmed(Map.of(SOUTH, 1L)));
    Call read = record.send(A, new Request.ReadCut(List.of(NORTH, SOUTH)));
    caughtBy(RealTimeOrder.class, () -> record.answer(read, cut(0, 0)));
  }

  @Test
  void aCutOfOtherBoardsThanWereAskedFor() {
    Call read = record.send(A, new Request.ReadCut(List.of(NORTH, WEST)));
    caughtBy(TrueAnswers.class, () -> record.answer(read, cut(0, 0)));
  }

  @Test
  void aDefaultReadThatLacksTheHalfThatAnEarlierReadShowed() {
    apply(NORTH, send(NORTH, SOUTH));
    Call early = read(SOUTH, OptionalLong.empty());
    record.answer(read(NORTH, OptionalLong.of(0)), new Answer.Found(snapshot(NORTH, 1)));
    var old = new Answer.Found(snapshot(SOUTH, 0));
    record.answer(early, old);
    record.answer(read(SOUTH, OptionalLong.of(0)), old);
    caughtBy(WholeMoves.class, () -> record.answer(read(SOUTH, OptionalLong.empty()), old));
  }

  @Test
  void anEventThatDoesNotNameTheEditsOtherBoards() {
    var edit = send(NORTH, SOUTH);
    apply(NORTH, edit);
    record.show(watch(), event(edit, List.of(SOUTH)));
    caughtBy(TrueAnswers.class, () -> record.show(watch(), event(edit, List.of())));
  }

  @Test
  void aReplicaThatHasLostAHold() {
    hold(NORTH, send(NORTH, SOUTH));
    record.tell(checker -> checker.onMessage(HandWrittenHistory.copy(C), 2, new byte[1]));
    caughtBy(
        TrueHolds.class,
        () ->
            record.tell(checker -> checker.onMessage(HandWrittenHistory.copy(A), 2, new byte[1])));
  }

  @Test
  void aSnapshotThatHidesAHold() {
    var edit = send(NORTH, SOUTH);
    hold(NORTH, edit);
    applyWhileHolding(send(NORTH), edit);
    record.show(watch(), snapshot(NORTH, 1, held(edit)));
    caughtBy(TrueHolds.class, () -> record.show(watch(), snapshot(NORTH, 1)));
  }

  @Test
  void aPendingEventForWhatWasNeverHeld() {
    var pending = new Event.Pending(NORTH, List.of(held(send(NORTH, SOUTH))));
    caughtBy(TrueHolds.class, () -> record.show(watch(), pending));
  }

  @Test
  void aPendingEventWithAnotherEditsName() {
    var edit = send(NORTH, SOUTH);
    hold(NORTH, edit);
    record.show(watch(), new Event.Pending(NORTH, List.of(held(edit))));
    var misnamed = new Event.Held(new EditId("subject", "client", 9), held(edit).opsJson());
    caughtBy(
        TrueHolds.class, () -> record.show(watch(), new Event.Pending(NORTH, List.of(misnamed))));
  }

  @Test
  void heldForAnEditThatCollidesWithNoHold() {
    hold(NORTH, sendOps(booking("a", 0), NORTH, SOUTH));
    answer(sendOps(booking("b", 0), NORTH), rejected(NORTH, "held"));
    answer(sendOps(booking("a", 5), NORTH), rejected(NORTH, "held"));
    caughtBy(
        TrueHolds.class, () -> answer(sendOps(booking("b", 1), NORTH), rejected(NORTH, "held")));
  }

  @Test
  void aLastingReasonForAnEditThatNamesAHeldCall() {
    var move = sendOps(booking("a", 0), NORTH, SOUTH);
    hold(NORTH, move);
    applyWhileHolding(send(NORTH), move);
    var late = sendOps("{'op':'cancel','id':'a'},", NORTH);
    caughtBy(TrueHolds.class, () -> answer(late, new Answer.Rejected(NORTH, 1, "missing", "")));
  }

  @Test
  void aReasonThatIsTrueOnlyOfTheEditsOtherBoard() {
    var edit = sendOps(booking("a", 0), NORTH);
    apply(NORTH, edit);
    var move = sendOps(booking("b", 0), NORTH, SOUTH);
    caughtBy(TrueAnswers.class, () -> answer(move, rejected(SOUTH, "overlap")));
  }

  @Test
  void abortedForAnEditOfOneBoard() {
    caughtBy(TrueHolds.class, () -> answer(send(NORTH), rejected(NORTH, "aborted")));
  }

  @Test
  void abortedInAFleetAtRest() {
    answer(send(NORTH, SOUTH), rejected(NORTH, "aborted"));
    rest(NORTH);
    caughtBy(TrueHolds.class, () -> answer(send(NORTH, SOUTH), rejected(NORTH, "aborted")));
  }

  @Test
  void inDoubtOnABoardThatHasHeldNothing() {
    caughtBy(TrueHolds.class, () -> record.answer(read(NORTH, OptionalLong.empty()), IN_DOUBT));
  }

  @Test
  void inDoubtForAnEditOfOneBoard() {
    hold(NORTH, send(NORTH, SOUTH));
    record.answer(read(NORTH, OptionalLong.empty()), IN_DOUBT);
    caughtBy(TrueHolds.class, () -> answer(send(NORTH), IN_DOUBT));
  }

  @Test
  void anEditThatIsConfirmedWhileItsBoardsAreOnEitherSideOfAPartition() {
    record.tell(checker -> checker.onIsolated(List.of(A, B)));
    answer(send(NORTH, WEST), rejected(WEST, "aborted"));
    var edit = send(NORTH, WEST);
    apply(NORTH, edit);
    apply(WEST, edit);
    caughtBy(
        MinorityRefuses.class,
        () -> answer(edit, new Answer.Confirmed(Map.of(NORTH, 1L, WEST, 1L))));
  }

  @Test
  void aReasonFromABoardOnTheOtherSideOfAPartition() {
    record.tell(checker -> checker.onIsolated(List.of(A, B)));
    caughtBy(MinorityRefuses.class, () -> answer(send(NORTH, WEST), rejected(WEST, "missing")));
  }

  @Test
  void abortedOnASideWithNoneOfTheEditsMajorities() {
    record.tell(checker -> checker.onIsolated(List.of(A)));
    caughtBy(MinorityRefuses.class, () -> answer(send(NORTH, WEST), rejected(NORTH, "aborted")));
  }

  @Test
  void anEditAstrideAPartitionThatIsNeitherRefusedNorAborted() {
    record.tell(checker -> checker.onIsolated(List.of(A, B)));
    record.pass(2_000);
    var edit = send(NORTH, WEST);
    record.pass(HandWrittenHistory.TIMEOUT_MILLIS);
    caughtBy(MinorityRefuses.class, () -> answer(edit, new Answer.Unknown("")));
  }

  private void makeBoard(String board, ServerId... roster) {
    var copy = new ReplicaId(C, 1, new GroupId(copies.size() + 1), new Roster(List.of(roster)));
    copies.put(board, copy);
    Call create =
        record.send(
            A,
            new Request.CreateBoard(board, "berth-plan", 3, "", List.of(), INIT.getBytes(UTF_8)));
    record.tell(checker -> checker.onOpened(copy));
    record.tell(checker -> checker.onView(copy, 1, view(copy.roster(), 1, roster)));
    record.tell(checker -> checker.onCreated(copy, board));
    record.tell(checker -> checker.onState(copy, 0, HASH));
    record.answer(create, new Answer.Created(true));
  }

  private Request.Edit send(String... boards) {
    return sendOps("", boards);
  }

  /** Sends the same operations to each board, and has every disk sync them. */
  private Request.Edit sendOps(String ops, String... boards) {
    var tag = new Tag(++lastN);
    String json =
        "["
            + ops
            + "{'op':'equip','addBerths':['"
            + tag
            + "']},{'op':'equip','removeBerths':['"
            + tag
            + "']}]";
    byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
    List<Request.Part> parts =
        Arrays.stream(boards).map(board -> new Request.Part(board, bytes)).toList();
    var edit = new Request.Edit("subject", "client", lastN, HonestErrors.EPOCH_MILLIS, 0, parts);
    calls.put(edit, record.send(A, edit));
    List.of(A, B, C, D, E)
        .forEach(server -> record.tell(checker -> checker.onSynced(server, bytes)));
    return edit;
  }

  private static String booking(String call, long start) {
    return "{'op':'book','call':{'id':'"
        + call
        + "','berth':'B1','start':"
        + start
        + ",'end':"
        + (start + 1)
        + "}},";
  }

  private void hold(String board, Request.Edit... edits) {
    List<Tag> holds = Arrays.stream(edits).map(Tag::of).toList();
    record.tell(checker -> checker.onHolding(copy(board), seqs.getOrDefault(board, 0L), holds));
  }

  private void apply(String board, Request.Edit... edits) {
    for (Request.Edit edit : edits) {
      advance(board, edit);
      hold(board);
    }
  }

  private void applyWhileHolding(Request.Edit other, Request.Edit move) {
    advance(NORTH, other);
    hold(NORTH, move);
  }

  private void advance(String board, Request.Edit edit) {
    long seq = seqs.merge(board, 1L, Long::sum);
    record.tell(checker -> checker.onApplied(copy(board), board, seq, Tag.of(edit)));
    record.tell(checker -> checker.onState(copy(board), seq, HASH));
  }

  private void rest(String board) {
    record.tell(checker -> checker.onAtRest(copy(board), seqs.getOrDefault(board, 0L)));
  }

  private void answer(Request.Edit edit, Answer answer) {
    record.answer(requireNonNull(calls.get(edit)), answer);
  }

  private Call read(String board, OptionalLong atLeast) {
    return record.send(A, new Request.Read(board, atLeast));
  }

  private ReplicaId copy(String board) {
    return requireNonNull(copies.get(board));
  }

  private Watcher watch() {
    return record.watch(A, OptionalLong.of(0), false);
  }

  private static Answer rejected(String board, String reason) {
    return new Answer.Rejected(board, 0, reason, "");
  }

  private static Answer cut(long northSeq, long southSeq) {
    return new Answer.Cut(List.of(snapshot(NORTH, northSeq), snapshot(SOUTH, southSeq)));
  }

  private static Event.Snapshot snapshot(String board, long seq, Event.Held... pending) {
    return new Event.Snapshot(board, seq, HASH, 1, INIT.getBytes(UTF_8), List.of(pending));
  }

  private static Event.Held held(Request.Edit edit) {
    return new Event.Held(
        new EditId(edit.subject(), edit.client(), edit.n()), ReferenceHistory.opsOn(NORTH, edit));
  }

  private static Event.Edit event(Request.Edit edit, List<String> with) {
    return new Event.Edit(
        NORTH,
        1,
        HASH,
        1,
        edit.subject(),
        edit.client(),
        edit.n(),
        ReferenceHistory.opsOn(NORTH, edit),
        with,
        1_800_000_000_000L);
  }
}
