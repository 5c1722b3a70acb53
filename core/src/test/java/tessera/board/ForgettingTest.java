package tessera.board;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.ForgottenEdits;
import tessera.board.machine.IntervalSet;
import tessera.board.machine.Timestamps;
import tessera.group.api.Application;
import tessera.testing.BrokenPromise;

/** Tests how a board handles edits whose outcomes it has dropped, while its wall clocks jump. */
class ForgettingTest {
  private final ScriptedReplica replica = ScriptedReplica.created();

  @Test
  void anEditThatWrongClocksCalledExpiredIsNotAppliedWhenTheyAreRight() {
    Request.Edit edit = replica.edit(1, "1");
    replica.leap(ofDays(30));
    assertThat(brief(replica.ask(edit))).isEqualTo("expired");

    replica.leap(ofDays(-30));

    assertThat(brief(replica.ask(edit))).isEqualTo("expired");
    assertThat(brief(replica.ask(replica.edit(2, "1")))).isEqualTo("confirmed 1");
  }

  @Test
  void aClientThatNeverSettlesGoesOnAndItsOutcomesStillDrain() {
    var edits = new ArrayList<Request.Edit>();
    replica.leap(ofHours(1));
    for (int n = 1; n <= 240; n++) {
      replica.leap(ofHours(n == 121 ? -1 : 0));
      edits.add(replica.edit(n, "1"));
      assertThat(brief(replica.ask(edits.get(n - 1)))).isEqualTo("confirmed " + n);
      replica.pass(ofMinutes(1));
    }
    assertThat(replica.board.rememberedEntries()).isLessThan(15);

    replica.leap(ofHours(-4));
    edits.forEach(replica::ask);

    assertThat(replica.tally()).isEqualTo(240);
  }

  @Test
  void aLowerNumberMayBeUsedAfterAHigherOneIsForgotten() {
    for (int n = 100; n < 120; n++) {
      replica.ask(replica.edit(n, "1"));
      replica.pass(ofMinutes(1));
    }
    Request.Edit lower = replica.edit(1, "1");
    replica.pass(ofMinutes(5));
    replica.ask(replica.edit(120, "1"));

    assertThat(brief(replica.ask(lower))).isEqualTo("confirmed 22");
  }

  @Test
  void moreClientsThanCanBeNamedCloseOnlyTheTimesThatTheyUsed() {
    var edits = new ArrayList<Request.Edit>(List.of(replica.edit("before-and-after", 1, 0, "1")));
    replica.ask(edits.get(0));
    replica.leap(ofDays(30));
    edits.add(replica.edit("before-and-after", 2, 1, "1"));
    replica.ask(edits.get(1));
    for (int client = 0; client < 3 * ForgottenEdits.NAMED; client++) {
      edits.add(replica.edit("client" + client, 1, 0, "1"));
      replica.ask(edits.get(edits.size() - 1));
      replica.pass(ofSeconds(2));
    }
    var restored = new ScriptedReplica();
    restored.installSnapshotOf(replica);
    assertThat(restored.board.snapshot()).isEqualTo(replica.board.snapshot());
    assertThat(replica.board.snapshot().length).isLessThan(100_000);

    replica.leap(ofDays(-30));

    assertThat(replica.ask(replica.edit("new", 1, 0, "0"))).isInstanceOf(Answer.Confirmed.class);
    edits.forEach(replica::ask);
    assertThat(replica.tally()).isEqualTo(edits.size());
  }

  @Test
  void clientsFromTheFutureKeepTheirNamesUntilTheirTimeHasPassed() {
    replica.leap(ofDays(1));
    for (int client = 0; client < 2 * ForgottenEdits.NAMED; client++) {
      replica.ask(replica.edit("client" + client, 1, 0, "1"));
    }
    replica.leap(ofDays(-1));
    for (int hour = 0; hour < 24; hour++) {
      replica.applyEdits(1, "0");
      replica.pass(ofHours(1));
    }

    assertThat(replica.ask(replica.edit("new", 1, 0, "1"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aJumpThatIsShorterThanEarlierIdleSpellsDoesNotCloseThePresent() {
    for (int week = 0; week < IntervalSet.MAX_INTERVALS; week++) {
      replica.pass(ofDays(7));
      replica.ask(replica.edit("week" + week, 1, 0, "1"));
    }
    replica.leap(ofDays(1));
    for (int client = 0; client < 2 * ForgottenEdits.NAMED; client++) {
      replica.ask(replica.edit("client" + client, 1, 0, "1"));
      replica.pass(ofSeconds(2));
    }

    replica.leap(ofDays(-1));

    assertThat(replica.ask(replica.edit("new", 1, 0, "1"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aNewEditIsNotCalledExpiredAtATimeWhoseClientsHaveLostTheirNames() {
    Request.Edit old = loseTheNamesOfThePresentTime();
    long tally = replica.tally();
    Request.Edit edit = replica.edit("new", 1, 0, "1");

    assertThat(replica.ask(edit)).isInstanceOf(Answer.Refused.class);
    assertThat(replica.ask(edit)).isInstanceOf(Answer.Refused.class);
    assertThat(replica.ask(old)).isInstanceOf(Answer.Refused.class);

    replica.pass(ofMinutes(6));
    assertThat(brief(replica.ask(old))).isEqualTo("expired");
    assertThat(replica.tally()).isEqualTo(tally);
  }

  @Test
  void suchRefusalsHaveNoEffectAndEndOnceRealTimeHasPassedTheNamelessClients() {
    loseTheNamesOfThePresentTime();
    long tally = replica.tally();

    int hours = 0;
    Answer answer = replica.ask(replica.edit("new", 1, 0, "1"));
    while (answer instanceof Answer.Refused refused) {
      assertThat(refused.message()).contains("clock");
      assertThat(replica.tally()).isEqualTo(tally);
      replica.pass(ofHours(1));
      // The clocks were ahead for 14 days and 6 hours, and the last week's names are kept.
      assertThat(ofHours(++hours)).isLessThan(ofDays(7).plusHours(8));
      answer = replica.ask(replica.edit("new", hours + 1, 0, "1"));
    }

    assertThat(hours).isPositive();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    assertThat(replica.tally()).isEqualTo(tally + 1);
  }

  @Test
  void aServerThatIsShortOfMemoryKeepsFewNames() {
    var small = ScriptedReplica.ofBallast(16 << 20);
    for (int client = 0; client < 20 * ForgottenEdits.NAMED; client++) {
      small.ask(small.edit("client" + client, 1, 0, "0"));
      small.pass(ofSeconds(2));
    }

    assertThat(small.board.machine().dedupTable().tombstoneBytes()).isLessThan(500_000);
  }

  @Test
  void aRoomyServerDoesNotFillAnotherMembersHeapWithNames() {
    var roomy = ScriptedReplica.ofBallast(4L << 30);
    var small = ScriptedReplica.ofBallast(64 << 20);
    roomy.clocks.headrooms.put(ScriptedReplica.C, small.clocks.announcedHeadroom);
    for (int client = 0; client < 40 * ForgottenEdits.NAMED; client++) {
      roomy.ask(roomy.edit("client" + client, 1, 0, "0"));
      roomy.pass(ofSeconds(2));
    }

    assertThat(roomy.board.machine().dedupTable().tombstoneBytes())
        .isLessThan(small.metric("board_state_limit_bytes") / 15);
  }

  @Test
  void aServerThatHearsNoOtherClockDoesNotCallANewEditExpiredEither() {
    loseTheNamesOfThePresentTime();
    replica.clocks.skewMillis.keySet().retainAll(List.of(ScriptedReplica.A));

    assertThat(replica.ask(replica.edit("new", 1, 0, "1"))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aNewEditIsAppliedWeeksAfterTheClocksWereCorrected() {
    Request.Edit old = runAheadForWeeksAndReturnToThatTime();

    assertThat(replica.ask(replica.edit("new", 1, 0, "1"))).isInstanceOf(Answer.Confirmed.class);
    assertThat(brief(replica.ask(old))).isEqualTo("expired");
  }

  @Test
  @ExpectedToFail(
      value = "a board that has forgotten its clients' names cannot tell a new edit from theirs",
      withExceptions = BrokenPromise.class)
  void itIsAppliedEvenIfAMemberHadLittleMemory() {
    loseTheNamesOfThePresentTime();

    Answer answer = replica.ask(replica.edit("new", 1, 0, "1"));

    BrokenPromise.require(
        answer instanceof Answer.Confirmed, "a connected majority takes edits", answer);
  }

  private Request.Edit loseTheNamesOfThePresentTime() {
    var small = ScriptedReplica.ofBallast(6 << 20);
    replica.clocks.headrooms.put(ScriptedReplica.C, small.clocks.announcedHeadroom);
    return runAheadForWeeksAndReturnToThatTime();
  }

  /** Returns the first edit that was made meanwhile. */
  private Request.Edit runAheadForWeeksAndReturnToThatTime() {
    replica.leap(ofDays(30));
    Request.Edit first = replica.edit("first", 1, 0, "1");
    replica.ask(first);
    for (int client = 0; client < 2 * ForgottenEdits.NAMED; client++) {
      replica.pass(ofMinutes(10));
      replica.ask(replica.edit("client" + client, 1, 0, "1"));
    }
    replica.leap(ofDays(-30));
    replica.pass(Duration.ofMillis(first.atMillis() - replica.clock.wallMillis()));
    return first;
  }

  @Test
  void theTicksOfALostOrderDoNotAgeTheOutcomesOfTheOneThatReplacedIt() {
    replica.applyEdits(5, "0");
    replica.pass(ofMinutes(11));
    var survivor = ScriptedReplica.created();
    survivor.pass(ofMinutes(11));
    survivor.ask(survivor.edit(1, "1"));
    survivor.applyEdits(10, "0");

    replica.installSnapshotOf(survivor);
    replica.ask(replica.edit("other", 1, 0, "0"));
    replica.pass(ofMinutes(1));

    // This is a lawful resend without "at", so it has a new stamp.
    assertThat(brief(replica.ask(replica.edit(1, "1")))).isEqualTo("confirmed 1");
  }

  @Test
  void noEditIsAppliedTwiceOrAfterItExpiredHoweverTheClocksJump() {
    for (int seed = 0; seed < 10; seed++) {
      var random = new Random(seed);
      var board = ScriptedReplica.created();
      var twin = ScriptedReplica.created();
      var edits = new ArrayList<Request.Edit>();
      var answered = new HashSet<Long>();
      for (int n = 1; n <= 3_000; n++) {
        board.pass(ofSeconds(random.nextInt(60)));
        board.leap(ofMinutes(random.nextInt(50) == 0 ? random.nextInt(600) - 300 : 0));
        String client = "c" + random.nextInt(random.nextBoolean() ? 5 : 100_000);
        edits.add(board.edit(client, n, random.nextInt(3) == 0 ? n / 2 : 0, "1"));
        for (int among : new int[] {3, 50, n}) {
          Request.Edit copy = edits.get(n - 1 - random.nextInt(Math.min(among, n)));
          long before = board.tally();
          long position = board.position();
          board.ask(copy);
          assertThat(answered.add(copy.n()) || board.tally() == before).isTrue();
          board.logged.tailMap(position, false).values().forEach(it -> twin.deliver(it, 0));
        }
        if (n % 250 == 0) {
          assertThat(twin.board.snapshot()).isEqualTo(board.board.snapshot());
          twin.installSnapshotOf(board);
        }
      }
      assertThat(board.tally()).isGreaterThan(1_000);
    }
  }

  @Test
  void aNewEditIsAppliedAtATimeThatWrongClocksOnceGaveToManyClients() {
    replica.leap(ofDays(1));
    for (int client = 0; client < 3 * ForgottenEdits.NAMED; client++) {
      replica.ask(replica.edit("client" + client, 1, 0, "1"));
      replica.pass(ofSeconds(2));
    }
    replica.leap(ofDays(-1));
    replica.pass(ofDays(1).minusMinutes(90));

    assertThat(replica.ask(replica.edit("new", 1, 0, "1"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void replicasThatRememberDifferentOutcomesHaveDifferentHashes() {
    var other = ScriptedReplica.created();

    replica.ask(replica.edit("ines", 1, 0, "1"));
    other.ask(other.edit("omar", 1, 0, "1"));

    assertThat(other.board.digest()).isNotEqualTo(replica.board.digest());
  }

  @Test
  void replicasWhoseLogicalClocksDifferHaveDifferentHashes() {
    var other = ScriptedReplica.created();
    byte[] tick = new BoardMessage.Forget(new Timestamps(0, 0, 0, 0)).toBytes();

    other.board.onMessage(2, tick, Application.NO_TICKET);

    assertThat(other.board.digest()).isNotEqualTo(replica.board.digest());
  }
}
