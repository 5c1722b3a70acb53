package tessera.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.PastRequest.OPEN;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.Submission;

/** Tests reads of the past. The fleet's checker compares each state with the reference. */
final class PastStatesTest extends GroupScenario {
  private static final Duration UPKEEP = ofSeconds(35);

  private Duration offset = Duration.ZERO;
  private boolean isBooked;

  @Test
  void everyStateCanBeReadAcrossSeveralBases() {
    begin(THREE.withSmallSettings());
    edit(700, 3_500);

    var page = (Answer.Edits) ask(D, new PastRequest.WithBases(board.name(), 0, 1_000));
    assertThat(page.bases()).containsKey(1L);
    for (long seq = 0; seq <= board.seq(); seq += 7) {
      assertThat(stateAt(E, seq).seq()).isEqualTo(seq);
    }
    assertThat(ask(A, new PastRequest.AtSeq(board.name(), board.seq() + 1)))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.NOT_POSSIBLE);
    assertThat(basesOn(F)).isBetween(3, 6);
  }

  @Test
  void basesOutliveRestartsAndEveryDiskInTurn() {
    begin(THREE.withSmallSettings());
    edit(60, 100);
    fleet.restart(D, E, F);
    recover();
    edit(5, 100);
    for (ServerId server : List.of(D, E, F)) {
      fleet.wipe(server);
      recover();
      fleet.runUntil(fleet.server(server)::isReady);
    }

    assertThat(basesOn(D)).as("a restart makes none").isOne();
    fleet.isolate(E);
    assertThat(stateAt(E, 0).seq()).isZero();
    assertThat(stateAt(E, 40).seq()).isEqualTo(40);
  }

  @Test
  void aTimeNamesTheLastEditUpToIt() {
    begin(THREE.withSmallSettings());
    edit(200, 100);
    fleet.runFor(ofSeconds(5));

    assertTimesAreFound();
    assertThat(asOf(1).seq()).isZero();
    assertThat(ask(A, new PastRequest.AsOf(board.name(), fleet.server(D).wallMillis() + 10_000)))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.NOT_POSSIBLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D", "F"})
  void anEditThatIsOrderedLateDoesNotChangeAStateThatWasShown(String name) {
    begin(THREE);
    edit(1, 100);
    ServerId sender = name.equals("D") ? D : F;
    network.partition(List.of(sender));
    attemptVia(sender);
    fleet.runFor(AGES);
    var then = new PastRequest.AsOf(board.name(), fleet.server(E).wallMillis() - 3_000);
    assertThat(ask(E, then)).hasFieldOrPropertyWithValue("seq", 1L);

    network.heal();
    fleet.runUntil(() -> board.seq() == 2);

    assertThat(ask(E, then)).hasFieldOrPropertyWithValue("seq", 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"D", "F"})
  void anEditThatIsOrderedLateIsNotInAStateThatLackedIt(String name) {
    begin(THREE);
    edit(1, 100);
    ServerId sender = name.equals("D") ? D : F;
    network.partition(List.of(sender));
    attemptVia(sender);
    assertLateEditIsNotInThePast(network::heal);
  }

  @Test
  @ExpectedToFail(
      value = "the edit is logged with its time before the majority is lost",
      withExceptions = Violation.class)
  void neitherIsOneThatWaitedForAMajority() {
    begin(THREE);
    edit(1, 100);
    fleet.pause(E, F);
    attemptVia(D);
    assertLateEditIsNotInThePast(() -> fleet.resume(E));
  }

  private void assertLateEditIsNotInThePast(Runnable mend) {
    fleet.runFor(AGES);
    long millis = fleet.server(E).wallMillis() - 3_000;
    assertThat(board.seq()).isOne();

    mend.run();
    fleet.runUntil(() -> board.seq() == 2);

    Violation.require(
        asOf(millis).seq() == 1, "a past state is one that the board had then", "it has the edit");
  }

  @Test
  void aTimeThatIsSlightlyAheadIsAnsweredOnceItHasPassed() {
    begin(THREE);
    var soon = new PastRequest.AsOf(board.name(), fleet.server(D).wallMillis() + 1_500);
    Submission early = fleet.planner("omar").withTimeout(ofSeconds(5)).send(soon, D);
    fleet.runFor(ofSeconds(1));

    edit(1, 100);

    assertThat(answerTo(early)).hasFieldOrPropertyWithValue("seq", 1L);
  }

  @Test
  void timesThatWereSetBackAreFoundToo() {
    begin(THREE.withSmallSettings());
    edit(30, 100);
    setClocks(ofHours(1));
    edit(30, 100);
    setClocks(Duration.ZERO);
    fleet.runFor(UPKEEP);
    edit(30, 100);
    setClocks(ofHours(2));
    edit(30, 100);

    assertThat(history().stream().map(Event.Edit::isTimeUncertain)).contains(true);
    assertTimesAreFound();
  }

  @Test
  void aQuietBoardKeepsTheStatesOfAllItsRetention() {
    begin(THREE.withSmallSettings());
    var times = new ArrayList<Long>();
    for (int step = 0; step < 30; step++) {
      edit(1, 100);
      times.add(fleet.server(D).wallMillis());
      fleet.runFor(UPKEEP);
      fleet.lapse(ofHours(8).toNanos());
      setClocks(offset.plusHours(8));
    }
    fleet.runFor(UPKEEP);

    var kept = (Report.Retention) ask(D, new PastRequest.Reach(board.name()));
    assertThat(kept.oldestSeq()).isGreaterThan(1);
    assertThat(kept.oldestStateSeq()).isEqualTo(kept.oldestSeq() - 1);
    assertThat(asOf(fleet.server(D).wallMillis() - ofDays(7).toMillis()).seq()).isPositive();
    for (long seq = kept.oldestSeq() - 1; seq <= board.seq(); seq++) {
      assertThat(asOf(times.get((int) seq - 1)).seq()).isEqualTo(seq);
    }
    assertThat(ask(A, new PastRequest.AtSeq(board.name(), 0)))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.GONE);
    assertThat(ask(D, new PastRequest.Oldest(board.name(), 0)))
        .hasFieldOrPropertyWithValue("seq", kept.oldestSeq() - 1);
  }

  @Test
  void aFilterGivesEachMatchOnceOverItsPages() {
    begin(THREE.withSmallSettings());
    confirmVia(D, book("other", "B2", 0, 5));
    for (int round = 0; round < 20; round++) {
      edit(5, 100);
      confirmVia(D, annotate("other", round));
    }
    List<Event.Edit> all = history();
    long since = all.get(30).timeMillis();
    long until = all.get(100).timeMillis();

    assertThat(filter(since, until, "planner", "other"))
        .hasSizeGreaterThan(10)
        .isEqualTo(
            all.stream()
                .filter(it -> since <= it.timeMillis() && it.timeMillis() <= until)
                .filter(it -> new String(it.opsJson(), UTF_8).contains("other"))
                .map(Event.Edit::seq)
                .toList());
    assertThat(filter(OPEN, OPEN, "nobody", "")).isEmpty();
  }

  @Test
  void anUpgradedBoardHasAPastFromItsFirstEditInTheNewFormat() {
    beginOnRelease(THREE);
    edit(5, 100);
    assertThat(((Answer.Invalid) ask(A, new PastRequest.AtSeq(board.name(), 1))).message())
        .contains("upgrade finalize");

    fleet.servers().forEach(server -> server.install(fleet.world().builds().newer()));
    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    recover();
    fleet.runFor(AGES);
    fleet.order(new Command.FinalizeUpgrade(), A, 3);
    fleet.runFor(AGES);
    long before = board.seq();
    assertThat(asOf(fleet.server(D).wallMillis()).seq()).isEqualTo(before);
    edit(5, 100);

    assertThat(stateAt(E, before).timeMillis()).isPositive();
    assertThat(stateAt(E, before + 2).seq()).isEqualTo(before + 2);
    assertThat(ask(A, new PastRequest.AtSeq(board.name(), before - 1)))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.GONE);
    assertThat(ask(D, new PastRequest.Reach(board.name())))
        .hasFieldOrPropertyWithValue("oldestStateSeq", before);
  }

  private void edit(int count, int noteBytes) {
    for (int i = 0; i < count; i++) {
      confirmVia(D, isBooked ? annotate("c", noteBytes + i % 50) : book("c", "B1", 0, 5));
      isBooked = true;
      fleet.runFor(ofMillis(board.seq() % 3));
    }
  }

  private void setClocks(Duration error) {
    offset = error;
    fleet.servers().forEach(server -> server.setClock(error.toMillis()));
    fleet.runFor(ofMillis(StallDetector.RECOVERY_MILLIS));
  }

  private void assertTimesAreFound() {
    List<Event.Edit> all = history();
    for (Event.Edit edit : all) {
      for (long millis : List.of(edit.timeMillis() - 1, edit.timeMillis())) {
        long last =
            all.stream()
                .filter(it -> it.timeMillis() != 0 && it.timeMillis() <= millis)
                .mapToLong(Event.Edit::seq)
                .max()
                .orElse(0);
        assertThat(asOf(millis).seq()).isEqualTo(last);
      }
    }
  }

  private List<Long> filter(long since, long until, String subject, String item) {
    var seqs = new ArrayList<Long>();
    long after = OPEN;
    do {
      var filter =
          new PastRequest.Filter(board.name(), after, 3, since, until, subject, item, false, null);
      var page = (Answer.Edits) ask(A, filter);
      page.events().forEach(edit -> seqs.add(edit.seq()));
      after = page.next();
    } while (after != Answer.Edits.END);
    return seqs;
  }

  private int basesOn(ServerId server) {
    int count = 0;
    for (long after = 0; after < board.seq(); ) {
      var page = (Answer.Edits) ask(server, new PastRequest.WithBases(board.name(), after, 100));
      count += page.bases().size();
      after += page.events().size();
    }
    return count;
  }

  private List<Event.Edit> history() {
    var page = (Answer.Edits) ask(D, new Request.History(board.name(), 0, 1_000));
    assertThat(page.bases()).as("clients get none").isEmpty();
    return page.events();
  }

  private Answer.Past stateAt(ServerId server, long seq) {
    return (Answer.Past) ask(server, new PastRequest.AtSeq(board.name(), seq));
  }

  private Answer.Past asOf(long millis) {
    return (Answer.Past) ask(D, new PastRequest.AsOf(board.name(), millis));
  }

  private Answer ask(ServerId server, Request request) {
    return answerTo(fleet.planner("ines").withAttempts(1).send(request, server));
  }
}
