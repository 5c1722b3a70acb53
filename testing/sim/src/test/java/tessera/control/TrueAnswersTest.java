package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Answer.Invalid.Reason.EXPIRED;
import static tessera.api.Answer.Invalid.Reason.MALFORMED;
import static tessera.api.Answer.Invalid.Reason.NO_SUCH_BOARD;
import static tessera.api.Answer.Invalid.Reason.SETTLED;
import static tessera.sim.check.Violation.require;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.ifVersion;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.board.machine.BoardRefusals;
import tessera.sim.fleet.FleetLayout;

/** Tests that final answers are true and stay so, and that hopeless requests get one. */
final class TrueAnswersTest extends NorthScenario {
  private static final String BOOKING = book("aurora", "B1", 0, 1000);
  private static final String NOTHING = "{\"op\":\"equip\"}";

  @Test
  void aMoveToADeletedBoardIsAbortedAtMostOnceByAServerThatHasCachedItsRoute() {
    beginUnchecked(FleetLayout.of(4).withLanes(2));
    fleet.createBoard("a", A, B, C);
    // D serves these on different lanes.
    for (String voter : List.of("b0", "b1", "b2", "b3")) {
      fleet.createBoard(voter, A, B, C);
      String op = "{\"op\":\"equip\"}";
      var parts = List.of(part("a", op), part(voter, op));
      LongFunction<Request> move =
          n -> new Request.Edit("s", voter, n, fleet.server(D).wallMillis(), 0, parts);
      for (int n = 1; n <= 8; n++) {
        assertThat(ask(move.apply(n), D)).isInstanceOf(Answer.Confirmed.class);
      }
      order(new Command.Delete(voter), D);

      int aborted = 0;
      for (int n = 9; n <= 24; n++) {
        aborted += BoardRefusals.saysPurged(ask(move.apply(n), D)) ? 0 : 1;
        fleet.runFor(Duration.ofMillis(100));
      }
      assertThat(aborted).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aResentMoveGetsItsOutcomeAlthoughItCouldNotBeMadeNow() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("east", A, B, C);
    Answer first = ask(move(1, BOOKING), A);
    assertThat(first).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
    String respelled = BOOKING.replace("1000", "1000.0");

    assertThat(ask(move(1, respelled), D)).isEqualTo(first);
    assertTurnedDown(move(2, respelled), D, MALFORMED, "");
    order(new Command.Delete("north"), A);

    fleet.serverIds().forEach(via -> assertThat(ask(move(1, BOOKING), via)).isEqualTo(first));
    assertTurnedDown(move(2, BOOKING), A, NO_SUCH_BOARD, "north");
  }

  @Test
  void aResentMoveGetsItsOutcomeWhileAnyOfItsBoardsExists() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("east", A, B, C);
    fleet.createBoard("west", A, B, C);
    Request move = move(1, 0, BOOKING, "east", "north", "west");
    Answer first = ask(move, A);
    assertThat(first).isInstanceOf(Answer.Confirmed.class);

    for (String board : List.of("east", "north")) {
      order(new Command.Delete(board), A);

      fleet.serverIds().forEach(via -> assertThat(ask(move, via)).isEqualTo(first));
      assertTurnedDown(move(2, 0, BOOKING, "east", "north", "west"), A, NO_SUCH_BOARD, "");
      assertTurnedDown(move(1, 0, NOTHING, "east", "north", "west"), A, NO_SUCH_BOARD, "");
    }
    fleet.restart(A, B, C);
    fleet.runFor(CALM);
    assertThat(ask(move, A)).isEqualTo(first);
  }

  @Test
  void aDeletionWaitsUntilAVoterHasTakenOverTheOutcome() {
    Request move = confirmAMoveAndStopItsVoter();

    assertThat(ask(new Command.Delete("east"), A)).isInstanceOf(Answer.Unknown.class);
    fleet.restart(D, E, F);
    fleet.runFor(CALM);

    assertTurnedDown(new Request.Barrier("east"), A, NO_SUCH_BOARD, "east");
    assertThat(ask(move, A)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void itWaitsOnlyUntilTheMoveHasExpired() {
    confirmAMoveAndStopItsVoter();

    ask(new Command.Delete("east"), A);
    fleet.runFor(Duration.ofMinutes(6).plus(CALM));

    assertTurnedDown(new Request.Barrier("east"), A, NO_SUCH_BOARD, "east");
  }

  @Test
  void aVoterThatWasWrittenOffMeanwhileKnowsTheOutcomeToo() {
    Request move = confirmAMoveAndStopItsVoter();
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);
    assertThat(ask(new Command.Delete("east"), A)).isInstanceOf(Answer.Unknown.class);
    fleet.restart(D, E, F);
    fleet.runFor(CALM);

    Answer again = ask(move, A);

    require(again instanceof Answer.Confirmed, "a resend gets the first outcome", "%s", again);
  }

  @Test
  void aDeletionGoesOnOnceItsWrittenOffVoterIsDeleted() {
    confirmAMoveAndStopItsVoter();
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);
    ask(new Command.Delete("east"), A);

    order(new Command.Delete("north"), A);
    fleet.runFor(CALM);

    assertTurnedDown(new Request.Barrier("east"), A, NO_SUCH_BOARD, "east");
  }

  @Test
  void aDeletionThatWaitsFailsNoBackup() {
    confirmAMoveAndStopItsVoter();
    order(new Command.AcceptLoss(List.of(D, E, F), "north", true), A);
    ask(new Command.Delete("east"), A);

    var requests = new ArrayDeque<Runnable>();
    List<BackupArchive> taken =
        BackupOfFleet.begin(
            (request, answer) -> requests.add(() -> answer.accept(ask(request, A))));
    while (taken.isEmpty()) {
      requests.remove().run();
    }
    BackupManifest saved = taken.get(0).manifest();

    assertThat(saved.missing()).isEmpty();
    assertThat(saved.boards()).singleElement().matches(east -> east.seq() == 1);
    assertThat(ask(new Command.Delete("east"), A)).isInstanceOf(Answer.Unknown.class);
    assertThat(ask(new Request.Read("east", OptionalLong.empty()), A))
        .isInstanceOf(Answer.Refused.class);
  }

  private Request confirmAMoveAndStopItsVoter() {
    beginWithNorthOn(6, D, E, F);
    fleet.createBoard("east", A, B, C);
    Request move = move(1, BOOKING);
    assertThat(ask(move, A)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(CALM);
    fleet.crash(D, E, F);
    fleet.runFor(CALM);
    return move;
  }

  @Test
  void aMoveThatOnlyAVoterKnowsToBeSettledIsNotAborted() {
    beginWithNorthOn(3, A, B, C);
    fleet.createBoard("east", A, B, C);
    fleet.createBoard("inner", A, B, C);
    assertThat(ask(move(2, 1, NOTHING, "inner", "north"), A)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(CALM);
    Request late = move(1, BOOKING);

    assertThat(ask(late, A)).isInstanceOf(Answer.Unknown.class);
    assertTurnedDown(late, A, SETTLED, "settled");
  }

  @Test
  void aReusedNameThatDiffersOnlyInASettledVersionIsNotConfirmed() {
    beginWithNorthOn(3, A, B, C);
    seqOf(ask(edit(1, 0, 0, BOOKING), A));
    seqOf(ask(edit(2, 0, 0, annotate("aurora", 1)), A));
    Request third = edit(3, 2, 2, ifVersion(-2, annotate("aurora", 2)));
    long seq = seqOf(ask(third, A));

    Answer other = ask(edit(3, 2, 2, ifVersion(-1, annotate("aurora", 2))), A);

    assertThat(other).isInstanceOf(Answer.Refused.class);
    assertThat(seqOf(ask(third, A))).isEqualTo(seq);
  }

  @Test
  void anEditWithARelativeVersionIsRecognizedInEachOfItsForms() {
    beginWithNorthOn(3, A, B, C);
    long seq = seqOf(ask(edit(1, 0, 0, BOOKING), A));
    Answer first = ask(amendment(1, -1), A);
    assertThat(seqOf(first)).isEqualTo(seq + 1);

    for (long settled = 0; settled <= 1; settled++) {
      ask(edit(3 + settled, 0, settled, annotate("aurora", 2)), A);

      assertThat(Stream.of(amendment(1, -1), amendment(0, -1), amendment(0, seq)))
          .allSatisfy(resend -> assertThat(ask(resend, A)).isEqualTo(first));
      assertThat(ask(amendment(0, seq + 1), A)).isEqualTo(BoardRefusals.REUSED);
    }
  }

  @Test
  void theSpellingOfAVersionDoesNotCountInAResend() {
    beginWithNorthOn(3, A, B, C);
    ask(edit(9, 0, 0, book("petrel", "B1", 2000, 3000)), A);
    long seq = seqOf(ask(edit(1, 0, 0, BOOKING), A));
    Answer first = ask(amendment(1, -1), A);
    assertThat(seqOf(first)).isEqualTo(seq + 1);
    String op = ifVersion(-1, annotate("aurora", 1));

    for (String spelling : List.of("Version\":%d.0", "Version\":%d0e-1", "\\u0056ersion\":%d")) {
      String respelled = op.replace("Version\":-1", spelling.formatted(seq));
      assertThat(respelled).isNotEqualTo(op);
      assertThat(ask(edit(2, 0, 0, respelled), A)).isEqualTo(first);
    }
  }

  @Test
  void theSpellingOfARelativeVersionDoesNotCountInAResend() {
    beginWithNorthOn(3, A, B, C);
    long seq = seqOf(ask(edit(1, 0, 0, BOOKING), A));
    Answer first = ask(amendment(1, -1), A);
    assertThat(seqOf(first)).isEqualTo(seq + 1);
    String respelled = ifVersion(-1, annotate("aurora", 1)).replace(":-1", ":-1.0");

    Answer again = ask(edit(2, 1, 0, respelled), A);

    require(again.equals(first), "a resend gets the first outcome", "it got %s", again);
  }

  @Test
  void aReplicaThatIsBehindDoesNotCallARespelledResendMalformed() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(F));
    Answer first = ask(edit(1, 0, 0, BOOKING), D);
    Request respelled = edit(1, 0, 0, BOOKING.replace("1000", "1000.0"));

    assertThat(ask(respelled, F)).isNotInstanceOf(Answer.Invalid.class);
    fleet.network().heal();
    fleet.runFor(CALM);
    assertThat(seqOf(ask(respelled, F))).isEqualTo(seqOf(first));
  }

  @Test
  void aReusedNameWithTheVersionOfAnEditNeverMadeGetsNoOutcome() {
    beginWithNorthOn(3, A, B, C);
    long seq = seqOf(ask(edit(1, 0, 0, BOOKING), A));
    assertThat(seqOf(ask(amendment(1, -1), A))).isEqualTo(seq + 1);

    assertThat(ask(amendment(1, -99), A)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void anEditWithARelativeVersionIsRecognizedAfterALossHasRenumberedIt() {
    surviveWithABookingAndItsAmendment();

    long seq = seqOf(ask(edit(1, 0, 0, BOOKING), D));

    assertThat(seqOf(ask(amendment(1, -1), D))).isEqualTo(seq + 1);
    assertThat(seqOf(ask(amendment(0, seq), D))).isEqualTo(seq + 1);
    assertThat(ask(edit(2, 0, 0, ifVersion(seq, annotate("aurora", 9))), D))
        .isEqualTo(BoardRefusals.REUSED);
    long beforeTheLoss = 2;
    assertThat(seqOf(ask(amendment(0, beforeTheLoss), D))).isEqualTo(seq + 1);
    assertThat(ask(amendment(0, seq + 1), D)).isEqualTo(BoardRefusals.REUSED);
    assertThat(ask(amendment(1, -99), D)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aChangeOfABoardThatSeemsToLackAMajorityIsRefused() {
    beginWithNorthOn(7, D, E, F);
    fleet.network().partition(List.of(E, F));
    fleet.runFor(CALM);

    for (Command change : List.of(new Command.Resize("north", 4), new Command.Delete("north"))) {
      assertThat(ask(change, D)).isInstanceOf(Answer.Refused.class);
    }
    fleet.network().heal();
    fleet.runFor(CALM);

    order(new Command.Delete("north"), D);
  }

  @Test
  void aReusedNameThatDiffersOnlyInALostVersionIsNotConfirmed() {
    surviveWithABookingAndItsAmendment();

    // The lost servers may have confirmed its predecessor under either number.
    for (long version : List.of(7L, 8L)) {
      assertTurnedDown(amendment(0, version), D, EXPIRED, "history");
    }
  }

  private void surviveWithABookingAndItsAmendment() {
    beginWithNorthOn(6, D, E, F);
    fleet.network().partition(List.of(D));
    beginAsking(edit(1, 0, 0, BOOKING), D);
    fleet.runFor(Duration.ofMillis(10));
    beginAsking(amendment(1, -1), D);
    fleet.runFor(NOTICED);
    loseTheMajority();
  }

  private void loseTheMajority() {
    fleet.wipe(E, F);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    acceptLossOf(E, F);
  }

  private Request.Edit amendment(long follows, long version) {
    return edit(2, follows, 0, ifVersion(version, annotate("aurora", 1)));
  }

  private Request.Edit edit(long n, long follows, long settled, String op) {
    return new Request.Edit(
        "s",
        "ines",
        n,
        fleet.server(A).wallMillis(),
        settled,
        List.of(part("north", op)),
        follows,
        false);
  }

  private Request.Edit move(long n, String op) {
    return move(n, 0, op, "east", "north");
  }

  private Request.Edit move(long n, long settled, String op, String... boards) {
    var parts = Stream.of(boards).map(board -> part(board, op)).toList();
    return new Request.Edit("s", "ines", n, fleet.server(A).wallMillis(), settled, parts);
  }

  private static Request.Part part(String board, String op) {
    return new Request.Part(board, ("[" + op + "]").getBytes(UTF_8));
  }

  private static long seqOf(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answer).seqs().values().iterator().next();
  }
}
