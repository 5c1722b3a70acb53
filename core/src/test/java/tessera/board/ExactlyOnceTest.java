package tessera.board;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;
import static tessera.board.ScriptedReplica.A;
import static tessera.board.ScriptedReplica.B;
import static tessera.board.ScriptedReplica.C;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Fingerprint;
import tessera.api.Request;
import tessera.group.api.Application;

class ExactlyOnceTest {
  private final ScriptedReplica replica = ScriptedReplica.created();

  @Test
  void twoCopiesInFlightAreAppliedOnceAndBothConfirmed() {
    var first = replica.submit(replica.edit(1, "5"));
    var second = replica.submit(replica.edit(1, "5"));
    assertThat(first).isEmpty();

    replica.deliverAll();

    assertThat(brief(first)).containsExactly("confirmed 1");
    assertThat(second).isEqualTo(first);
    assertThat(replica.tally()).isEqualTo(5);
  }

  @Test
  void aRejectionIsFinalThoughTheEditWouldFitByNow() {
    Answer rejected = replica.ask(replica.edit(1, "-5"));
    replica.ask(replica.edit(2, "9"));

    assertThat(brief(rejected)).isEqualTo("negative at 0");
    assertThat(replica.submit(replica.edit(1, "-5"))).containsExactly(rejected);
  }

  @Test
  void aSnapshotKnowsWhichEditHasEachName() {
    replica.ask(replica.edit(1, "5"));
    var heir = new ScriptedReplica();
    heir.installSnapshotOf(replica);

    assertThat(brief(heir.ask(heir.edit(1, "6")))).isEqualTo("reused");
    assertThat(brief(heir.ask(heir.edit(1, "5")))).isEqualTo("confirmed 1");
    assertThat(heir.board.machine().digest()).isEqualTo(replica.board.machine().digest());
  }

  @Test
  void anEditUnderAUsedNameSettlesNothing() {
    var first = replica.submit(replica.edit(2, "5"));
    var second = replica.submit(replica.edit("ines", 2, 1, "6"));
    replica.deliverAll();

    assertThat(brief(first)).containsExactly("confirmed 1");
    assertThat(brief(second)).containsExactly("reused");
    assertThat(brief(replica.ask(replica.edit(1, "1")))).isEqualTo("confirmed 2");
    assertThat(replica.tally()).isEqualTo(6);
  }

  @Test
  void anOutcomeFromALogWithoutFingerprintsAnswersAnyEditOfItsName() {
    var part = new Request.Part("north", new byte[] {'5'}, Fingerprint.NONE);
    replica.ask(
        new Request.Edit("planners", "ines", 1, replica.clock.wallMillis(), 0, List.of(part)));

    assertThat(brief(replica.ask(replica.edit(1, "5")))).isEqualTo("confirmed 1");
    assertThat(brief(replica.ask(replica.edit(1, "6")))).isEqualTo("confirmed 1");
  }

  @Test
  void aClientsNameIsPrivateToItsSubject() {
    Request.Edit mine = replica.edit("ines", 9, 8, "1");
    replica.ask(mine);

    var theirs = new Request.Edit("pilots", "ines", 3, mine.atMillis(), 0, mine.parts());

    assertThat(brief(replica.ask(theirs))).isEqualTo("confirmed 2");
  }

  @Test
  void aLateCopyOfASettledEditIsNeverAppliedAgain() {
    Request.Edit first = replica.edit(1, "1");
    replica.ask(first);
    replica.ask(replica.edit("ines", 2, 1, "1"));

    assertThat(brief(replica.ask(first))).isEqualTo("settled");
    outliveAllOutcomes();
    assertThat(brief(replica.ask(first))).isEqualTo("expired");
    assertThat(replica.tally()).isEqualTo(2);
  }

  @Test
  void aCopyThatWasSentBeforeItsEditWasSettledIsNotAppliedAfterwards() {
    Request.Edit first = replica.edit(1, "1");
    replica.submit(first);
    byte[] copy = replica.undelivered.getFirst().message();
    replica.deliverAll();
    replica.ask(replica.edit("ines", 2, 1, "1"));

    replica.deliver(copy, Application.NO_TICKET);

    assertThat(replica.tally()).isEqualTo(2);
  }

  @Test
  void anEditIsFreshForFiveMinutesFromItsAt() {
    Request.Edit inTime = replica.edit(1, "1");
    Request.Edit tooLate = replica.edit(2, "1");

    replica.pass(ofMinutes(5));
    assertThat(brief(replica.ask(inTime))).isEqualTo("confirmed 1");
    replica.pass(ofSeconds(1));
    assertThat(brief(replica.ask(tooLate))).isEqualTo("expired");
  }

  @Test
  void aResendThatWasStampedAnewIsNotAppliedHoweverLongItIsDelayed() {
    for (int delaySeconds = 0; delaySeconds < 900; delaySeconds += 7) {
      var board = ScriptedReplica.created();
      board.ask(board.edit(1, "100"));
      board.pass(ofSeconds(299));
      Request.Edit restamped = board.edit(1, "100");
      board.pass(ofSeconds(delaySeconds));
      board.applyEdits(1, "0");

      assertThat(brief(board.ask(restamped))).isIn("confirmed 1", "expired");
    }
  }

  @Test
  void aFirstAttemptStampedByASlowClockIsRememberedForTheWholeWindow() {
    Request.Edit stampedEarly = replica.edit(1, "100");
    replica.pass(ofSeconds(290));
    replica.ask(stampedEarly);
    replica.pass(ofSeconds(299));
    Request.Edit restamped = replica.edit(1, "100");
    replica.pass(ofMinutes(1));
    replica.applyEdits(1, "0");

    assertThat(brief(replica.ask(restamped))).isEqualTo("confirmed 1");
  }

  @Test
  void oneClockAYearAheadExpiresNothing() {
    long year = ofDays(365).toMillis();
    Request.Edit honest = replica.edit(1, "1");
    Request.Edit alsoHonest = replica.edit(2, "1");
    replica.pass(ofDays(365));
    replica.clocks.skewMillis.putAll(Map.of(A, 0L, B, -year, C, -year));

    assertThat(brief(replica.ask(honest))).isEqualTo("confirmed 1");
    replica.clocks.skewMillis.keySet().retainAll(List.of(A));
    assertThat(brief(replica.ask(alsoHonest))).isEqualTo("catching_up");
    replica.clocks.skewMillis.put(B, -year);
    assertThat(brief(replica.ask(alsoHonest))).isEqualTo("confirmed 2");
  }

  @Test
  void anOldEditIsNotAppliedWhileTheOtherClocksAreUnknown() {
    Request.Edit old = replica.edit(1, "1");
    replica.pass(ofMinutes(10));
    replica.clocks.skewMillis.keySet().retainAll(List.of(A));

    assertThat(brief(replica.ask(old))).isEqualTo("catching_up");
    assertThat(brief(replica.ask(replica.edit(2, "1")))).isEqualTo("confirmed 1");
    replica.clocks.skewMillis.put(B, 0L);
    assertThat(brief(replica.ask(old))).isEqualTo("expired");
  }

  @Test
  void theTableDrainsEvenBehindAnEditFromTheFarFuture() {
    Request.Edit now = replica.edit(1, "1");
    replica.ask(new Request.Edit("s", "seer", 1, 2 * now.atMillis(), 0, now.parts()));
    for (int client = 0; client < 100; client++) {
      replica.ask(replica.edit("client" + client, 1, 0, "1"));
    }
    assertThat(replica.board.rememberedEntries()).isEqualTo(2 * 101);

    outliveAllOutcomes();

    assertThat(replica.board.rememberedEntries()).isEqualTo(2);
  }

  @Test
  void aClientThatNeverSettlesLeavesOnlyItsLastMinutesBehind() {
    for (int n = 1; n <= 3_600; n++) {
      replica.ask(replica.edit(n, "1"));
      replica.pass(ofSeconds(1));
    }

    assertThat(replica.board.rememberedEntries()).isBetween(600, 615);
  }

  @Test
  void afterARestoreAnEditInFlightIsAnsweredFromTheTableOrSentAgain() {
    var peer = ScriptedReplica.created();
    var inSnapshot = replica.submit(replica.edit(1, "1"));
    var comesLater = replica.submit(replica.edit(2, "10"));
    var neverComes = replica.submit(replica.edit(3, "100"));
    peer.deliver(replica.undelivered.remove().message(), Application.NO_TICKET);
    byte[] straggler = replica.undelivered.remove().message();

    replica.installSnapshotOf(peer);
    assertThat(brief(inSnapshot)).containsExactly("confirmed 1");
    replica.deliver(straggler, Application.NO_TICKET);
    replica.deliverAll();

    assertThat(brief(comesLater)).containsExactly("confirmed 2");
    assertThat(brief(neverComes)).containsExactly("confirmed 3");
    assertThat(replica.tally()).isEqualTo(111);
  }

  @Test
  void anAttemptThatMayHaveTakenEffectInASnapshotIsNeverCalledInvalid() {
    var peer = ScriptedReplica.created();
    var answers = replica.submit(replica.edit(1, "1"));
    peer.deliver(replica.undelivered.remove().message(), Application.NO_TICKET);
    peer.ask(peer.edit("ines", 2, 1, "1"));

    replica.installSnapshotOf(peer);
    replica.deliverAll();

    assertThat(brief(answers)).containsExactly("unknown");
  }

  @Test
  void noLeapOfTheWallClocksShortensAnOutcomesNineMinutes() {
    replica.pass(ofSeconds(59));
    replica.ask(replica.edit(1, "100"));
    for (int second = 0; second < 540; second++) {
      replica.leap(ofDays(1));
      assertThat(brief(replica.ask(replica.edit(1, "100")))).isEqualTo("confirmed 1");
      replica.applyEdits(1, "0");
      replica.pass(ofSeconds(1));
    }
  }

  /** Copies arrive in any order, some stamped anew within the window, at two replicas. */
  @Test
  void noEditGetsTwoOutcomesAndARestoredReplicaForgetsAsTheOriginalDoes() {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(seed);
      var original = ScriptedReplica.created();
      var restored = ScriptedReplica.created();
      List<Request.Edit> copies = new ArrayList<>();
      Map<Long, Answer> outcomes = new HashMap<>();
      for (int n = 1; n <= 400; n++) {
        String client = "c" + random.nextInt(12);
        long settled = random.nextInt(4) == 0 ? Math.max(0, n - random.nextInt(40)) : 0;
        String ops = Integer.toString(random.nextInt(7) - 3);
        copies.add(original.edit(client, n, settled, ops));
        for (int resend = 0; resend < 2; resend++) {
          original.pass(ofSeconds(random.nextInt(10)));
          copies.add(original.edit(client, n, settled, ops));
        }
        for (int i = 0; i < 3; i++) {
          int age = random.nextInt(Math.min(copies.size(), random.nextBoolean() ? 20 : 400));
          Request.Edit copy = copies.get(copies.size() - 1 - age);
          long position = original.position();
          Answer answer = original.ask(copy);
          if (!(answer instanceof Answer.Invalid)) {
            assertThat(outcomes.computeIfAbsent(copy.n(), unused -> answer)).isEqualTo(answer);
          }
          original.logged.tailMap(position, false).values().forEach(m -> restored.deliver(m, 0));
        }
        assertThat(restored.board.snapshot()).isEqualTo(original.board.snapshot());
        if (random.nextInt(20) == 0) {
          restored.installSnapshotOf(original);
        }
      }
      assertThat(outcomes.values().stream().filter(Answer.Confirmed.class::isInstance).count())
          .isEqualTo(original.board.seq())
          .isGreaterThan(100);
    }
  }

  /** One edit takes the floor past them, and another finds that this was long enough ago. */
  private void outliveAllOutcomes() {
    replica.pass(ofMinutes(1));
    replica.applyEdits(1, "0");
    replica.pass(ofMinutes(11));
    replica.applyEdits(1, "0");
  }
}
