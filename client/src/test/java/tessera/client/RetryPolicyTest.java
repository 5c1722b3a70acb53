package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

/** Tests how much a session sends, and to whom, when servers are late, refusing or gone. */
final class RetryPolicyTest {
  private static final Edit EAST = Edit.on("east", "[1]");

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;

  @Test
  void theServersDelayIsHonouredWhateverTheReason() {
    var unused = session.edit(EAST);
    world.next().answer("'status':'refused','reason':'catching_up','retryAfterMs':700");
    long refusedAt = world.millis;

    world.next();

    assertThat(world.millis - refusedAt).isBetween(700L, 750L);
  }

  @Test
  void aBoardThatIsBackWithinTenSecondsIsTriedWithinHalfASecond() {
    var unused = session.edit(EAST);
    long beganAt = world.millis;

    for (long triedAt = beganAt; triedAt - beganAt < 10_000; triedAt = world.millis) {
      world.next().fail("refused", "in_doubt");
      assertThat(world.millis - triedAt).isLessThan(510);
    }
  }

  @Test
  void aLongOutageIsProbedByOneEditEveryFewSeconds() {
    var outcomes = unordered(1_000);
    world.pass(5);
    assertThat(world.requests).hasSize(8);
    takeAll().forEach(request -> request.fail("unknown", "no_outcome"));

    assertThat(refuseFor(10_000)).isLessThan(40);
    assertThat(refuseFor(50_000)).isLessThan(60);
    assertThat(refuseFor(20_000)).isBetween(6, 14);

    world.next().confirm("east", 1);
    int roundTrips = 0;
    for (world.pass(2); !world.requests.isEmpty(); world.pass(2), roundTrips++) {
      takeAll().forEach(request -> request.confirm("east", 1));
    }
    assertThat(roundTrips).isLessThan(12);
    assertThat(outcomes).allMatch(outcome -> outcome.getNow(null) instanceof Outcome.Confirmed);
  }

  @Test
  void theLossOfAServerResendsAWholeWindowAtOnceButASecondLossDoesNot() {
    unordered(1_000);
    world.pass(5);
    world.requests.clear();

    world.server("s1").kill();
    world.pass(10);
    assertThat(takeAll()).hasSize(8);

    world.server("s2").kill();
    world.pass(10);
    assertThat(takeAll()).hasSize(1);
  }

  @Test
  void aServerThatWasLostGetsNoEditsUntilAnAnswerRecommendsIt() {
    var unused = session.edit(EAST);
    world.next();
    world.server("s1").kill();
    world.next().confirm("east", 1);
    world.server("s1").down = false;
    world.pass(5_000);

    Session other = world.openSession();
    unused = other.edit(EAST);
    Request early = world.next();
    early.answer("'status':'confirmed','seqs':{'east':2},'try':'s1'");
    unused = other.edit(EAST);

    assertThat(early.server()).isEqualTo("s2");
    assertThat(world.next().server()).isEqualTo("s1");
  }

  @Test
  void aServerThatWasGivenUpTooSoonGetsMoreTimeAfterwards() {
    assertThat(millisUntilPausedServerIsLeft()).isLessThan(210);
    assertThat(millisUntilPausedServerIsLeft()).isGreaterThanOrEqualTo(250);
  }

  private long millisUntilPausedServerIsLeft() {
    session.stayWith("s1");
    var unused = session.edit(EAST);
    Request first = world.next();
    assertThat(first.server()).isEqualTo("s1");
    long pausedAt = world.millis;
    world.server("s1").paused = true;
    world.next().confirm("east", 1);
    long waited = world.millis - pausedAt;
    world.server("s1").paused = false;
    first.confirm("east", 1);
    world.pass(100);
    return waited;
  }

  @Test
  void aShortOutageIsProlongedByAThirdAtMost() {
    var unused = session.edit(EAST);

    refuseFor(2_000);
    world.next();

    assertThat(world.millis).isLessThan(2_700);
  }

  @Test
  void aBacklogDrainsInGrowingBatchesThoughAnswersAreLate() {
    unordered(1_000);

    for (int batch = 8; batch <= 256; batch *= 2) {
      world.pass(900);
      assertThat(world.requests).hasSize(batch);
      takeAll().forEach(request -> request.confirm("east", 1));
    }
  }

  @Test
  void aGrownWindowShrinksAgainWhenAnswersNearlyTimeOut() {
    unordered(1_000);
    for (int batch = 8; batch <= 64; batch *= 2) {
      world.pass(2);
      takeAll().forEach(request -> request.confirm("east", 1));
    }

    for (int round = 0; round < 3; round++) {
      world.pass(1_100);
      takeAll().forEach(request -> request.confirm("east", 1));
    }

    world.pass(2);
    assertThat(world.requests).hasSize(8);
  }

  @Test
  void aBacklogStaysInTheClientWhileAnswersNearlyTimeOut() {
    unordered(1_000);

    for (int round = 0; round < 10; round++) {
      world.pass(1_100);
      assertThat(world.requests).hasSize(8);
      takeAll().forEach(request -> request.confirm("east", 1));
    }
  }

  @Test
  void aMoveThatCannotProceedHoldsUpNoEditOfItsFirstBoard() {
    var unused = session.editUnordered(EAST.and("north", "[2]"));
    world.next().fail("refused", "in_doubt");

    unordered(3);

    assertThat(world.requests).hasSize(3);
  }

  @Test
  void failedResendsAreHeldToAFloorAndRequestsStillEndOnTime() {
    var reads = Stream.generate(() -> session.read("east")).limit(500).toList();

    int resends = refuseFor(ScriptedEnvironment.PATIENCE.toMillis() + 500) - reads.size();

    assertThat(resends).isBetween(150, 210);
    assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void resendsThatSucceedDoNotExhaustTheBudget() {
    var reads = Stream.generate(() -> session.read("east")).limit(2_000).toList();
    world.pass(5);
    world.requests.clear();

    world.server("s1").kill();
    for (int roundTrip = 0; roundTrip < 15; roundTrip++) {
      world.pass(2);
      takeAll().forEach(request -> request.answer("'board':'east','seq':1"));
    }

    assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
  }

  @Test
  void closingEndsTheEditsThatWaitForTheWindowOrTheBudget() {
    var outcomes = new ArrayList<>(unordered(20_000));
    for (int board = 0; board < 200; board++) {
      outcomes.add(session.editUnordered(Edit.on("b" + board, "[1]")));
    }
    refuseFor(1_000);

    session.close();

    assertThat(outcomes).allMatch(CompletableFuture::isDone);
  }

  @Test
  void reconnectingBacksOff() {
    world.servers.forEach(ScriptedEnvironment.FakeServer::kill);

    for (int i = 0; i < 3_000; i++) {
      var unused = session.read("east");
      world.pass(10);
    }

    assertThat(connections(world)).isLessThan(80);
  }

  @Test
  void aFullSessionKeepsItsConnectionsWhileEveryServerRefuses() {
    var full = new ScriptedEnvironment(2);
    var unused = full.session.edit(EAST);

    while (full.millis < 20_000) {
      full.next().fail("refused", "no_majority");
    }

    assertThat(connections(full)).isLessThanOrEqualTo(2 + 4);
  }

  @Test
  void aFullSessionReturnsToItsBoardsServerAfterAFault() {
    var full = new ScriptedEnvironment(2);
    full.server("s1").kill();
    var unused = full.session.edit(Edit.on("south", "[1]"));
    full.next().confirm("south", 1);
    String server = "";

    for (int i = 0; i < 100; i++) {
      unused = full.session.edit(EAST);
      Request request = full.next();
      server = request.server();
      request.answer("'status':'confirmed','seqs':{'east':1},'try':'s1'");
      full.server("s1").down = false;
      full.pass(60);
    }

    assertThat(server).isEqualTo("s1");
  }

  @Test
  void aLatePingResendsNothingWhileOtherSessionsHearTheServer() {
    var late = session.edit(EAST);
    Request request = world.next();
    var unused = world.openSession().edit(EAST);
    world.next();

    request.socket().stuck = true;
    world.pass(500);
    request.confirm("east", 1);

    assertThat(world.requests).isEmpty();
    assertThat(late).isCompleted();
  }

  @Test
  void aServerThatHasAnsweredAfterSilencesGetsAWholeAttemptWhileOthersHearIt() {
    var unused = session.edit(EAST);
    Request first = world.next();
    unused = world.openSession().edit(EAST);
    world.next();
    first.socket().stuck = true;
    world.pass(500);
    first.confirm("east", 1);
    unused = session.edit(EAST);
    world.next();
    long sentMillis = world.millis;

    assertThat(world.next().server()).isEqualTo("s2");
    assertThat(world.millis - sentMillis).isBetween(2_000L, 2_700L);
  }

  @Test
  void aHistoryDoesNotWaitBehindABacklogOfCreations() {
    createBoards(1_000);
    var unused = session.history("east", 0, 10);
    world.pass(250);

    takeAll().forEach(request -> request.fail("refused", "no_majority"));
    world.pass(10);

    assertThat(world.requests).anyMatch(request -> request.text().contains("/history"));
  }

  @Test
  void aBacklogOfRefusedCreationsEndsWithItsPatience() {
    var creations = createBoards(10_000);

    while (world.millis < ScriptedEnvironment.PATIENCE.toMillis() + 2_000) {
      world.pass(250);
      takeAll().forEach(request -> request.fail("refused", "no_majority"));
    }

    assertThat(creations.stream().filter(it -> !it.isCompletedExceptionally()).count()).isZero();
  }

  private List<CompletableFuture<Void>> createBoards(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> session.createBoard("new" + i, new BoardSpec("json", 3, "{}")))
        .toList();
  }

  @Test
  void aSessionStaysWithinItsConnectionsWhileItReadsManyHistories() {
    for (int i = 0; i < 1_000; i++) {
      var unused = session.history("east", 0, 10);
    }
    world.pass(10);

    assertThat(world.requests.stream().filter(it -> it.is("http")).count()).isLessThan(64);
    for (int i = 0; i < 1_000; i++) {
      world.next().answer("'events':[]");
    }
  }

  @Test
  void aConnectionThatAloneIsSilentIsLeftWithinASecond() {
    var unused = session.edit(EAST);
    Request request = world.next();
    unused = world.openSession().edit(EAST);
    world.next();

    request.socket().stuck = true;

    assertThat(world.next().server()).isEqualTo("s2");
    assertThat(world.millis).isLessThan(1_000);
  }

  @Test
  void aHintMovesOnlyTheSessionThatGotIt() {
    Session other = world.openSession();
    var unused = other.edit(EAST);
    world.next().confirm("east", 1);
    unused = session.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':2},'try':'s3'");

    unused = other.edit(EAST);

    assertThat(world.next().server()).isEqualTo("s1");
  }

  @Test
  void aSessionLeavesAServerThatStaysOverloadedAndIsNotSentStraightBack() {
    var unused = session.edit(EAST);
    world.next().fail("refused", "overloaded");
    world.next().fail("refused", "overloaded");

    Request third = world.next();
    third.answer("'status':'confirmed','seqs':{'east':1},'try':'s1'");
    unused = session.edit(EAST);

    assertThat(third.server()).isEqualTo("s2");
    assertThat(world.next().server()).isEqualTo("s2");
  }

  @Test
  void watchesAreSpreadOverAllMembers() {
    var servers = new HashSet<String>();

    for (int i = 0; i < 20; i++) {
      world.openSession().watch("east", event -> {});
      Request watch = world.next();
      watch.answer("'status':'ok'");
      servers.add(watch.server());
    }

    assertThat(servers).containsExactlyInAnyOrder("s1", "s2", "s3");
  }

  @Test
  void aBacklogLeavesAMemberThatAnswersLate() {
    var unused = unordered(20);
    Request first = world.next();
    takeAll();
    world.pass(600);

    first.confirm("east", 1);

    assertThat(world.next().server()).isEqualTo("s2");
  }

  @Test
  void aLateAnswerAloneMovesNoSession() {
    var unused = session.editUnordered(EAST);
    Request first = world.next();
    world.pass(600);
    first.confirm("east", 1);

    unused = session.editUnordered(EAST);

    assertThat(world.next().server()).isEqualTo("s1");
  }

  @Test
  void aLateServerIsPingedOnlyTwiceASecond() {
    var unused = session.edit(EAST);
    Request request = world.next();
    world.pass(1_000);
    int pings = request.socket().pings;

    world.pass(2_000);

    assertThat(request.socket().pings - pings).isBetween(3, 4);
  }

  @Test
  void aLateServerThatFallsSilentIsLeftWithinASecond() {
    var unused = session.edit(EAST);
    world.next();
    world.pass(2_000);
    long pausedMillis = world.millis;
    world.server("s1").paused = true;

    assertThat(world.next().server()).isEqualTo("s2");
    assertThat(world.millis - pausedMillis).isLessThan(800);
  }

  @Test
  void onePromptAnswerMakesFailoverQuickAgain() {
    var unused = session.edit(EAST);
    Request late = world.next();
    world.pass(2_000);
    late.confirm("east", 1);
    unused = session.edit(EAST);
    world.next().confirm("east", 2);
    unused = session.edit(EAST);
    world.next();
    long pausedMillis = world.millis;
    world.server("s1").paused = true;

    assertThat(world.next().server()).isEqualTo("s2");
    assertThat(world.millis - pausedMillis).isLessThan(350);
  }

  @Test
  void newBoardsAreMadeThroughManyServers() {
    for (int board = 0; board < 20; board++) {
      var unused = session.createBoard("b" + board, new BoardSpec("json", 3, "{}"));
    }
    world.pass(5);

    assertThat(world.requests.stream().map(Request::server).distinct()).hasSize(3);
  }

  private List<CompletableFuture<Outcome>> unordered(int count) {
    return Stream.generate(() -> session.editUnordered(EAST)).limit(count).toList();
  }

  private List<Request> takeAll() {
    List<Request> all = List.copyOf(world.requests);
    world.requests.clear();
    return all;
  }

  /** Refuses every request for the given time, and returns how many there were. */
  private int refuseFor(long millis) {
    int count = 0;
    for (long until = world.millis + millis; world.millis < until; world.pass(1)) {
      for (Request request : takeAll()) {
        request.fail("refused", "no_majority");
        count++;
      }
    }
    return count;
  }

  private static int connections(ScriptedEnvironment of) {
    return of.servers.stream().mapToInt(server -> server.sockets.size()).sum();
  }
}
