package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class EditQueueTest {
  private static final Edit EAST = Edit.on("east", "[1]");
  private static final Edit NORTH = Edit.on("north", "[2]");

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;

  @Test
  void anEditGoesToTheSequencerOfItsFirstBoardStampedByThatServersClock() {
    var outcome = session.edit(Edit.on("south", "[1]").and("north", "[2]"));

    ScriptedEnvironment.Request sent = world.next();
    sent.answer("'status':'confirmed','seqs':{'north':4,'south':9}");

    assertThat(sent.server()).isEqualTo("s2");
    assertThat(sent.number("at")).isEqualTo(ScriptedEnvironment.SERVER_EPOCH_MILLIS + world.millis);
    assertThat(sent.text()).contains("\"boards\":{\"south\":[1],\"north\":[2]}");
    assertThat(outcome)
        .isCompletedWithValue(new Outcome.Confirmed(1, Map.of("north", 4L, "south", 9L)));
  }

  @Test
  void theNextEditGoesWhereTheLastAnswerPointed() {
    var unused = session.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':1},'try':'s3'");

    unused = session.edit(EAST);

    assertThat(world.next().server()).isEqualTo("s3");
  }

  @Test
  void aSessionThatStaysWithAServerIgnoresAdviceButNotSilence() {
    session.stayWith("s2");
    var unused = session.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':1},'try':'s1'");

    unused = session.edit(EAST);

    assertThat(world.next().server()).isEqualTo("s2");
    world.server("s2").paused = true;
    assertThat(world.next().server()).isEqualTo("s1");
  }

  @Test
  void unorderedEditsAreInFlightTogetherAndNoneIsSettledBeforeItsOutcome() {
    var first = session.editUnordered(EAST);
    var second = session.editUnordered(EAST);
    ScriptedEnvironment.Request slow = world.next();
    world.next().confirm("east", 1);

    var unused = session.editUnordered(EAST);

    assertThat(world.next().number("settled")).isZero();
    assertThat(second).isCompletedWithValue(new Outcome.Confirmed(2, Map.of("east", 1L)));
    slow.confirm("east", 2);
    assertThat(first).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 2L)));
  }

  @Test
  void aSilentServersEditIsSoonResentElsewhereUnderTheSameName() {
    var outcome = session.edit(EAST);
    ScriptedEnvironment.Request first = world.next();
    world.server("s1").paused = true;

    ScriptedEnvironment.Request second = world.next();
    second.confirm("east", 1);
    first.confirm("east", 1);

    assertThat(world.millis).isBetween(200L, 350L);
    assertThat(second.server()).isEqualTo("s2");
    assertThat(second.field("n")).isEqualTo(first.field("n"));
    assertThat(second.field("at")).isEqualTo(first.field("at"));
    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 1L)));
  }

  @Test
  void aRetryNamesTheHeldNumberThatASurvivorMayHaveAndDoesNotSettleIt() {
    var unused = session.edit(EAST);
    world.next().fail("unknown", "");
    world.next().fail("rejected", "held");
    world.next().fail("rejected", "held");

    ScriptedEnvironment.Request retry = world.next();

    assertThat(retry.number("n")).isEqualTo(3);
    assertThat(retry.text()).contains("\"retries\":[{\"client\":\"me\",\"n\":1}]");
    assertThat(retry.number("settled")).isZero();
    retry.confirm("east", 1);
    world.next().answer("'events':[{'seq':1,'client':'me','n':3}]");
    unused = session.edit(EAST);
    assertThat(world.next().number("settled")).isEqualTo(3);
  }

  @Test
  void aRetryThatItsEarlierTryConfirmsHasTheNumberOfThatTry() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "");
    world.next().fail("rejected", "held");
    world.next().confirm("east", 4);

    world.next().answer("'events':[{'seq':4,'client':'me','n':1}]");

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 4L)));
  }

  @Test
  void aConfirmedRetryStaysConfirmedIfTheSessionClosesBeforeItsNumberIsKnown() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "");
    world.next().fail("rejected", "held");
    world.next().confirm("east", 4);

    session.close();

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(0, Map.of("east", 4L)));
  }

  @Test
  void failedHttpRequestsDoNotKeepAnEditOnASilentServer() {
    var unused = session.edit(EAST);
    ScriptedEnvironment.Request first = world.next();
    world.server("s1").paused = true;

    for (int i = 0; i < 20; i++) {
      first.socket().say("'type':'answer','ref':999,'status':'unknown','reason':'unreachable'");
      world.pass(50);
    }

    assertThat(world.requests).extracting(ScriptedEnvironment.Request::server).contains("s2");
  }

  @Test
  void anExpiredEditIsNotCalledFailedIfOnlyAFastClockPutsItAfterTheHistoryThatIsGone() {
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().fail("invalid", "gone");
    world.next().answer("'retainDays':7,'oldestSeq':7");
    long before = ScriptedEnvironment.SERVER_EPOCH_MILLIS - 20_000;
    world.next().answer("'events':[{'seq':7,'client':'x','n':1,'time':" + before + "}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  @ExpectedToFail(
      value = "the session has no seq from before its first edit of a board",
      withExceptions = AssertionError.class)
  void aLostEditOfAnUnseenBoardFailsAlthoughNoEarlierEditIsKept() {
    var outcome = session.edit(EAST);
    boolean wasSent = false;

    while (!outcome.isDone()) {
      ScriptedEnvironment.Request request = world.next();
      if (request.is("edit")) {
        request.fail(wasSent ? "invalid" : "unknown", wasSent ? "expired" : "");
        wasSent = true;
      } else if (request.is("read")) {
        request.answer("'board':'east','seq':5,'hash':'h','view':1,'state':{}");
      } else if (request.text().contains("retention")) {
        request.answer("'retainDays':7,'oldestSeq':6");
      } else if (request.text().contains("after=5")) {
        request.answer("'events':[]");
      } else {
        request.fail("invalid", "gone");
      }
    }

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Failed.class);
  }

  @Test
  void anEditThatHasWaitedOutALossKeepsItsNumberAndGetsANewTime() {
    var outcome = session.edit(EAST);
    ScriptedEnvironment.Request first = world.next();
    first.fail("unknown", "");
    world.next().answer("'status':'invalid','reason':'expired','beforeLoss':true");

    ScriptedEnvironment.Request again = world.next();
    again.confirm("east", 7);

    assertThat(again.number("at")).isGreaterThan(first.number("at"));
    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 7L)));
  }

  @Test
  void anEditNamesTheEraThatItsFirstBoardLastTold() {
    var unused = session.edit(Edit.on("south", "[]").and("east", "[]"));
    ScriptedEnvironment.Request first = world.next();
    first.answer("'status':'invalid','reason':'expired','beforeLoss':true,'era':'0.7-a'");
    ScriptedEnvironment.Request again = world.next();
    again.answer("'status':'confirmed','seqs':{'east':8,'south':1}");

    unused = session.edit(EAST);

    assertThat(first.text()).contains("\"sentIn\":\"0\"");
    assertThat(again.text()).contains("\"sentIn\":\"0.7-a\"", "\"n\":1,");
    assertThat(world.next().text()).contains("\"sentIn\":\"0.7-a\"");
  }

  @Test
  void aSlowServerThatAnswersPingsKeepsItsEditUnlessItIsStuck() {
    var unused = session.edit(EAST);
    world.next();

    world.pass(5_000);
    assertThat(world.requests).isEmpty();

    assertThat(world.next().server()).isEqualTo("s2");
  }

  @Test
  void aClientThatWasItselfPausedBlamesNobody() {
    var unused = session.edit(EAST);
    world.next();

    world.millis += 60_000;
    world.pass(1_000);

    assertThat(world.requests).isEmpty();
  }

  @Test
  void aHeldEditIsRetriedUnderANewNameAndIsNotOvertaken() {
    var unused = session.edit(EAST);
    unused = session.edit(Edit.on("east", "[7]"));
    world.next().fail("rejected", "held");
    long rejectedAt = world.millis;

    ScriptedEnvironment.Request again = world.next();

    assertThat(world.millis - rejectedAt).isGreaterThan(100);
    assertThat(again.text()).contains("[1]", "\"n\":2", "\"settled\":1");
    assertThat(world.requests).isEmpty();
    again.confirm("east", 1);
    assertThat(world.next().text()).contains("[7]", "\"n\":3", "\"settled\":2");
  }

  @Test
  void aMoveWaitsForBothItsBoardsAndHoldsUpNoOther() {
    var unused = session.edit(EAST);
    unused = session.edit(NORTH);
    unused = session.edit(Edit.on("east", "[3]").and("north", "[3]"));
    unused = session.edit(Edit.on("north", "[4]"));
    unused = session.edit(Edit.on("south", "[5]"));
    ScriptedEnvironment.Request east = world.next();
    ScriptedEnvironment.Request north = world.next();
    assertThat(world.next().text()).contains("[5]");

    north.confirm("north", 1);
    world.pass(100);
    assertThat(world.requests).isEmpty();
    east.confirm("east", 1);

    ScriptedEnvironment.Request move = world.next();
    assertThat(move.text()).contains("[3]");
    assertThat(move.number("settled")).as("south, whose edit is open, is not told").isEqualTo(3);
    assertThat(world.requests).isEmpty();
    move.fail("rejected", "overlap");
    assertThat(world.next().text()).contains("[4]");
  }

  @Test
  void anEditThatWasOnlyEverRefusedFailsWhenPatienceRunsOut() {
    var outcome = session.edit(EAST);

    while (!outcome.isDone()) {
      world.next().fail("refused", "no_majority");
    }

    assertThat(world.millis)
        .isBetween(
            ScriptedEnvironment.PATIENCE.toMillis(), ScriptedEnvironment.PATIENCE.toMillis() + 500);
    assertThat(outcome).isCompletedWithValue(new Outcome.Failed("no_majority", ""));
  }

  @Test
  void anEditInDoubtIsNeverGivenUpHoweverOftenItIsRefused() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "no_outcome");

    while (world.millis < 3 * ScriptedEnvironment.PATIENCE.toMillis()) {
      world.next().fail("refused", "no_majority");
    }
    world.next().confirm("east", 8);

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 8L)));
  }

  @Test
  void anEditThatNeverLeftIsKnownToHaveFailed() {
    world.servers.forEach(ScriptedEnvironment.FakeServer::kill);

    var outcome = session.edit(EAST);
    world.pass(ScriptedEnvironment.PATIENCE.toMillis() + 500);

    assertThat(outcome.getNow(null))
        .isInstanceOfSatisfying(
            Outcome.Failed.class, failed -> assertThat(failed.reason()).isEqualTo("unreachable"));
  }

  @Test
  void aFullSessionOpensNoMoreConnectionsWhileEveryServerIsSlow() {
    var slow = new ScriptedEnvironment(2);
    slow.servers.forEach(server -> server.paused = true);

    var unused = slow.session.edit(EAST);
    slow.pass(5_000);

    assertThat(slow.servers.stream().mapToInt(server -> server.sockets.size()).sum()).isEqualTo(2);
  }

  @Test
  void aFullSessionStillFindsTheOnlyServerThatDoesNotRefuse() {
    var cut = new ScriptedEnvironment(2);
    var outcome = cut.session.edit(EAST);

    ScriptedEnvironment.Request request = cut.next();
    while (!request.server().equals("s3")) {
      request.fail("refused", "no_majority");
      request = cut.next();
    }
    request.confirm("east", 1);

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void aFullSessionDoesNotFallBackOnAServerThatHasJustRefused() {
    var full = new ScriptedEnvironment(2);
    var unused = full.session.edit(EAST);
    full.next().fail("refused", "catching_up");

    for (int seq = 1; seq <= 20; seq++) {
      ScriptedEnvironment.Request request = full.next();
      assertThat(request.server()).isEqualTo("s2");
      request.answer("'status':'confirmed','seqs':{'east':" + seq + "},'try':'s3'");
      unused = full.session.edit(EAST);
    }
  }

  @Test
  void aTokenThatOneServerTurnsDownIsShownToAnother() {
    world.server("s1").helloAnswer = "'status':'invalid','reason':'unauthorized'";

    var outcome = session.edit(EAST);
    world.next().confirm("east", 1);

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void aBadTokenFailsAnEditAtOnce() {
    world.servers.forEach(it -> it.helloAnswer = "'status':'invalid','reason':'unauthorized'");

    var outcome = session.edit(EAST);
    world.pass(3); // One hello to each server.

    assertThat(outcome).isCompletedWithValue(new Outcome.Failed("unauthorized", ""));
  }

  @Test
  void anEditStampedBeforeTheServersClocksWereSetIsStampedAgain() {
    for (long errorMillis : new long[] {86_400_000, 0, -86_400_000, 0}) {
      var unused = session.edit(EAST);
      world.next().confirm("east", 1);
      String reason = errorMillis > world.clockErrorMillis ? "expired" : "malformed";
      world.clockErrorMillis = errorMillis;

      var outcome = session.edit(EAST);
      ScriptedEnvironment.Request first = world.next();
      first.fail("invalid", reason);
      ScriptedEnvironment.Request second = world.next();
      second.confirm("east", 2);

      assertThat(second.number("n")).isEqualTo(first.number("n") + 1);
      assertThat(second.number("at"))
          .isEqualTo(ScriptedEnvironment.SERVER_EPOCH_MILLIS + world.millis + errorMillis);
      assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Confirmed.class);
    }
  }

  @Test
  void theFirstEditsAfterASleepWaitForTheServersTime() {
    var unused = session.edit(EAST);
    world.next().confirm("east", 1);
    world.sleep(400_000);
    world.server("s1").paused = true;

    unused = session.edit(EAST);

    ScriptedEnvironment.Request sent = world.next();
    assertThat(sent.server()).isEqualTo("s2");
    assertThat(sent.number("at"))
        .isEqualTo(ScriptedEnvironment.SERVER_EPOCH_MILLIS + world.millis + 400_000);
  }

  @Test
  void aYoungEditThatHasExpiredUnansweredGetsANewNumberOnceTheHistoryLacksIt() {
    var unused = session.edit(EAST);
    world.next().confirm("east", 5);
    world.clockErrorMillis = 400_000;
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "no_outcome");
    world.next().fail("invalid", "expired");

    world.next().answer("'board':'east','seq':5");
    world.next().confirm("east", 6);

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(3, Map.of("east", 6L)));
  }

  @Test
  void anEditThatIsMalformedForAnotherReasonFails() {
    var outcome = session.edit(EAST);

    world.next().fail("invalid", "malformed");
    world.pass(10);

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Failed.class);
  }

  @Test
  void theTimeOfAWatchedEditIsNotTakenForTheServersClock() {
    session.stayWith("s1");
    session.watch("east", 0, event -> {});
    ScriptedEnvironment.Request watch = world.next();
    watch.answer("'status':'ok'");
    watch.socket().say("'type':'edit','board':'east','seq':1,'time':1000");

    var unused = session.edit(EAST);

    assertThat(world.next().number("at"))
        .isEqualTo(ScriptedEnvironment.SERVER_EPOCH_MILLIS + world.millis);
  }

  @Test
  void aMalformedEditInDoubtEndsAtOnce() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "no_outcome");

    world.next().fail("invalid", "malformed");
    world.pass(10);

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void anEditInDoubtThatASlowClockFindsMalformedIsResentUnderItsName() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "no_outcome");
    world.clockErrorMillis = -120_000;

    world.next().fail("invalid", "malformed");
    world.next().confirm("east", 1);

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 1L)));
  }

  @Test
  void anOpenEditHoldsBackTheSettledMarkOfItsOwnBoardsOnly() {
    var unused = session.editUnordered(NORTH);
    world.next();
    unused = session.edit(EAST);
    world.next().confirm("east", 1);

    unused = session.edit(EAST);
    assertThat(world.next().number("settled")).isEqualTo(2);
    unused = session.editUnordered(Edit.on("east", "[]").and("north", "[]"));
    assertThat(world.next().number("settled")).isZero();
  }

  @Test
  void historyThatIsGoneLeavesADoubtHoweverOldItsTimesAre() {
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().fail("invalid", "gone");
    world.next().answer("'retainDays':7,'oldestSeq':7");
    long before = ScriptedEnvironment.SERVER_EPOCH_MILLIS - 310_000;
    world.next().answer("'events':[{'seq':7,'client':'x','n':1,'time':" + before + "}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void anEditIsNotReplacedOnceAnEditWithoutAKeyMayBuildOnIt() {
    var unused = session.edit(Edit.on("east", "[]").and("north", "[]"));
    var builtOn = session.editLatest("k", EAST);
    unused = session.edit(EAST);
    var spare = session.editLatest("k", EAST);

    unused = session.editLatest("k", EAST);

    assertThat(builtOn).isNotDone();
    assertThat(spare.getNow(null)).isInstanceOf(Outcome.Failed.class);
  }

  @Test
  void anExpiredEditIsFoundInHistoryPastAShortPage() {
    var outcome = expireAnEditSentAfterSeqFive();

    ScriptedEnvironment.Request page = world.next();
    assertThat(page.text()).contains("after=5");
    page.answer("'events':[{'seq':6,'client':'other','n':2}]");
    world.next().answer("'events':[{'seq':7,'client':'me','n':2}]");

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(2, Map.of("east", 7L)));
  }

  @Test
  void anotherSubjectsEditOfTheSameNameIsNotTakenForAnExpiredEdit() {
    world.servers.forEach(server -> server.helloAnswer = "'status':'ok','subject':'ines'");
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().answer("'events':[{'seq':6,'subject':'omar','client':'me','n':2}]");
    assertThat(outcome).isNotDone();
    world.next().answer("'events':[{'seq':7,'subject':'ines','client':'me','n':2}]");

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(2, Map.of("east", 7L)));
  }

  @Test
  void anExpiredEditThatHistoryLacksWasNotApplied() {
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().answer("'events':[{'seq':6,'client':'other','n':2},{'seq':7,'client':'x','n':1}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Failed.class);
  }

  @Test
  void anExpiredEditThatALossLeftOnlyOnItsSecondBoardIsUnknown() {
    var outcome = session.edit(Edit.on("east", "[]").and("north", "[]"));
    world.next().fail("unknown", "no_outcome");
    world.next().fail("invalid", "expired");

    world.next().answer("'board':'east','seq':0");
    assertThat(outcome).isNotDone();
    world.next().answer("'board':'north','seq':1");
    world.next().answer("'events':[{'seq':1,'client':'me','n':1}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void anExpiredEditThatHistoryLacksStaysUnknownIfEditsWereLostSince() {
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().answer("'events':[{'seq':7,'client':'x','n':1}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void theSearchForAnExpiredEditOutlastsLongRefusals() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "no_outcome");
    world.next().fail("invalid", "expired");

    for (String answer :
        new String[] {"'board':'east','seq':1", "'events':[{'seq':1,'client':'me','n':1}]"}) {
      for (long end = world.millis + 100_000; world.millis < end; ) {
        world.next().fail("refused", "in_doubt");
      }
      world.next().answer(answer);
    }

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 1L)));
  }

  @Test
  void anExpiredEditStaysUnknownIfHistoryIsGone() {
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().fail("invalid", "gone");
    world.next().answer("'retainDays':7,'oldestSeq':7");
    long now = ScriptedEnvironment.SERVER_EPOCH_MILLIS + world.millis;
    world.next().answer("'events':[{'seq':7,'client':'x','n':1,'time':" + now + "}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void anExpiredEditStaysUnknownIfALaggingReplicaEndsHistoryEarly() {
    var outcome = expireAnEditSentAfterSeqFive();

    world.next().answer("'events':[]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aStaleReadStillShowsTheSessionsOwnEdits() {
    var unused = session.edit(EAST);
    world.next().confirm("east", 41);

    var read = session.readAtLeast("east", 3);
    ScriptedEnvironment.Request sent = world.next();
    sent.answer(
        "'board':'east','seq':41,'hash':'h','view':2,'state':{'a': ['é}']},'later':{'seq':1}");

    assertThat(sent.number("atLeast")).isEqualTo(41);
    assertThat(read)
        .isCompletedWithValue(new Event.Snapshot("east", 41, "h", 2, "{\"a\": [\"é}\"]}", "[]"));
  }

  @Test
  void aStaleReadStillShowsWhatTheSessionHasReadInTheHistory() {
    var page = session.history("east", 40, 10);
    world.next().answer("'events':[{'board':'east','seq':41},{'board':'east','seq':42}]");
    assertThat(page).isCompleted();

    var unused = session.readAtLeast("east", 3);

    assertThat(world.next().number("atLeast")).isEqualTo(42);
  }

  @Test
  void aFullSessionTurnsEditsAwayAndClosingItEndsThemAllTruthfully() {
    var outcomes = Stream.generate(() -> session.edit(EAST)).limit(Session.MAX_OPEN + 1L).toList();
    world.next();
    assertThat(outcomes.get(Session.MAX_OPEN).getNow(null)).isInstanceOf(Outcome.Failed.class);
    assertThat(outcomes.get(Session.MAX_OPEN - 1)).isNotDone();

    session.close();

    assertThat(outcomes.get(0).getNow(null)).isInstanceOf(Outcome.Unknown.class);
    assertThat(outcomes.subList(1, Session.MAX_OPEN))
        .allMatch(outcome -> outcome.getNow(null) instanceof Outcome.Failed);
  }

  @Test
  void operationsThatWouldBreakTheFrameAreNotAccepted() {
    for (String ops : List.of("", "{}", "[1", "[1],\"south\":[2]", "[] []")) {
      assertThatThrownBy(() -> Edit.on("east", ops)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void anExpiredEditIsNotCalledFailedIfItsClockWasTenMinutesFast() {
    world.clockErrorMillis = 600_000;
    var outcome = expireAnEditSentAfterSeqFive();

    // The edit has seq 6, which is no longer kept.
    world.next().fail("invalid", "gone");
    world.next().answer("'retainDays':7,'oldestSeq':7");
    long later = ScriptedEnvironment.SERVER_EPOCH_MILLIS + world.millis;
    world.next().answer("'events':[{'seq':7,'client':'x','n':1,'time':" + later + "}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aRetryThatItsEarlierTryConfirmsHasThatNumberWithoutTheHistory() {
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "");
    world.next().fail("rejected", "held");

    world.next().answer("'status':'confirmed','seqs':{'east':4},'appliedAs':{'client':'me','n':1}");

    assertThat(outcome).isCompletedWithValue(new Outcome.Confirmed(1, Map.of("east", 4L)));
  }

  @Test
  @ExpectedToFail(
      value = "each request makes one attempt, and only 32 are open at a time",
      withExceptions = AssertionError.class)
  void requestsForThousandsOfBoardsThatAreDownEndWithThePatience() {
    var pages = IntStream.range(0, 2_000).mapToObj(i -> session.history("b" + i, 0, 1)).toList();

    while (world.millis < ScriptedEnvironment.PATIENCE.toMillis() + 10_000) {
      world.pass(1_000);
      for (int open = world.requests.size(); open > 0; open--) {
        world.next().fail("refused", "no_majority");
      }
    }

    assertThat(pages.stream().filter(page -> !page.isDone()).count()).as("open requests").isZero();
  }

  /** The board is then read at seq 7, and the next request is for its history. */
  private CompletableFuture<Outcome> expireAnEditSentAfterSeqFive() {
    var unused = session.edit(EAST);
    world.next().confirm("east", 5);
    var outcome = session.edit(EAST);
    world.next().fail("unknown", "no_outcome");
    world.next().fail("invalid", "expired");
    world.next().answer("'board':'east','seq':7");
    return outcome;
  }
}
