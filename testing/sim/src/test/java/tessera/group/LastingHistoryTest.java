package tessera.group;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.StallDetector;
import tessera.base.ServerId;
import tessera.sim.world.SimulatedArchive;

/** Tests for how long a board's history lasts, and the times of its edits. */
final class LastingHistoryTest extends GroupScenario {
  /** Is enough for a survey, the scrub after it, and the survey that this may lead to. */
  private static final Duration UPKEEP = ofSeconds(35);

  private Duration passed = Duration.ZERO;

  @BeforeEach
  void beginWithASmallLog() {
    begin(THREE.withSmallSettings());
  }

  @Test
  void historyOutlivesTheLogAndEveryPowerLoss() {
    for (int round = 0; round < 6; round++) {
      confirmManyVia(D, 97);
      fleet.restart(D, E, F);
      recover();
    }

    assertThat(fleet.counts().get("log_segments_reclaimed_total")).isGreaterThan(10);
    List.of(D, E, F).forEach(server -> historyOf(server, 0));
  }

  @Test
  void damageOnOneServerAfterAnotherIsMendedWithoutAnyRead() {
    confirmManyVia(D, 100);
    fleet.runFor(ofSeconds(3));

    for (ServerId server : List.of(D, E, F)) {
      SimulatedArchive folder = fleet.server(server).disk().archive();
      folder.names().forEach(name -> folder.damage(name, fleet.world().newRandom()));
      fleet.runFor(UPKEEP);
      assertThat(fleet.server(server).metric("archive_damaged_files_total")).isPositive();
    }

    List.of(D, E, F).forEach(server -> historyOf(server, 0));
  }

  @Test
  void aReplicaWithDamagedFilesHasAPeerAnswerItsClient() {
    confirmManyVia(D, 10);
    fleet.runFor(ofSeconds(3));
    SimulatedArchive folder = fleet.server(E).disk().archive();
    folder.names().forEach(name -> folder.damage(name, fleet.world().newRandom()));

    assertThat(ask(E, new Request.History(board.name(), 0, 10))).isInstanceOf(Answer.Edits.class);
  }

  @Test
  void editsAreKeptForSevenDays() {
    confirmManyVia(D, 20);
    fleet.runFor(UPKEEP); // A replica counts the days from when it has applied an edit.
    pass(ofDays(7).minusHours(1));
    fleet.runFor(UPKEEP);
    assertThat(retain(0)).isEqualTo(new Report.Retention(board.name(), 7, 1));

    pass(ofHours(2));
    fleet.runFor(UPKEEP);

    assertThat(retain(0)).isEqualTo(new Report.Retention(board.name(), 7, 21));
    assertThat(ask(A, new Request.History(board.name(), 19, 1)))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.GONE);
    assertThat(fleet.server(E).disk().archive().names()).isEmpty();
  }

  @Test
  void aBoardsOwnRetentionOutlivesAWipe() {
    retain(30);
    confirmManyVia(D, 60);
    fleet.wipe(F);
    recover();

    pass(ofDays(29));
    fleet.runFor(UPKEEP);
    historyOf(F, 0);

    retain(28);
    fleet.runFor(UPKEEP);
    assertThat(retain(0)).isEqualTo(new Report.Retention(board.name(), 28, board.seq() + 1));
  }

  @Test
  void makingABoardAgainCannotShortenItsHistory() {
    confirmVia(D);

    assertThat(ask(A, new Request.Retention(board.name(), 1).asFirstWish()))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.CONFLICT);
    retain(30);
    assertThat(ask(A, new Request.Retention(board.name(), 10).asFirstWish()))
        .hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.CONFLICT);
  }

  @Test
  void oneFastClockExpiresNothing() {
    confirmManyVia(D, 20);

    setClocks(ofDays(400), E);
    fleet.restart(E);
    fleet.runFor(UPKEEP);

    historyOf(E, 0);
  }

  @Test
  void aLeapOfAllClocksExpiresNothing() {
    confirmManyVia(D, 20);

    setClocks(ofDays(400), D, E, F);
    fleet.runFor(UPKEEP);

    historyOf(E, 0);
  }

  @Test
  void aRestartUnderClocksThatAreAheadExpiresNothing() {
    confirmManyVia(D, 20);
    fleet.runFor(UPKEEP);

    setClocks(ofDays(400), D, E, F);
    fleet.restart(D, E, F);
    fleet.runFor(UPKEEP);

    historyOf(E, 0);
  }

  @Test
  void editsThatSlowClocksHaveDatedAreKeptAsLongAsOthers() {
    pass(ofDays(30));
    setClocks(Duration.ZERO, E, F);
    confirmManyVia(D, 20);

    pass(ofHours(1));
    fleet.runFor(UPKEEP);

    assertThat(historyOf(D, 0).get(0).timeMillis())
        .isLessThan(fleet.server(D).wallMillis() - ofDays(29).toMillis());
  }

  @Test
  void theDaysAddUpOverRestarts() {
    confirmManyVia(D, 200);
    fleet.runFor(UPKEEP);
    for (int day = 0; day < 8; day++) {
      pass(ofDays(1));
      fleet.runFor(ofSeconds(5));
      fleet.restart(D, E, F);
      fleet.runFor(ofSeconds(5));
    }
    fleet.runFor(UPKEEP);

    assertThat(retain(0)).isEqualTo(new Report.Retention(board.name(), 7, 201));
  }

  @Test
  void anEditThroughAServerWithAWrongClockHasTheRightTime() {
    for (Duration error : List.of(ofDays(400), ofDays(-400), Duration.ZERO)) {
      setClocks(error, D);
      confirmVia(D);
      long now = fleet.server(E).wallMillis();
      fleet.runFor(ofSeconds(3));

      assertThat(historyOf(F, board.seq() - 1).get(0).timeMillis()).isCloseTo(now, within(100L));
    }
  }

  private void setClocks(Duration error, ServerId... servers) {
    List.of(servers).forEach(server -> fleet.server(server).setClock(error.toMillis()));
    fleet.runFor(ofMillis(StallDetector.RECOVERY_MILLIS));
  }

  private void pass(Duration time) {
    passed = passed.plus(time);
    fleet.lapse(time.toNanos());
    setClocks(passed, fleet.serverIds().toArray(ServerId[]::new));
  }

  private Answer retain(int days) {
    return ask(A, new Request.Retention(board.name(), days));
  }

  private Answer ask(ServerId server, Request request) {
    var answers = new ArrayList<Answer>();
    fleet.server(server).service().submit(request, 3_000, reply -> answers.add(reply.answer()));
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }

  /** Reads all later edits from a server that is cut off meanwhile, and fails if it lacks any. */
  private List<Event.Edit> historyOf(ServerId server, long after) {
    network.partition(List.of(server));
    var events = new ArrayList<Event.Edit>();
    for (long next = after; next < board.seq(); next = after + events.size()) {
      Answer page =
          ask(server, new Request.History(board.name(), next, (int) (board.seq() - next)));
      assertThat(page).as("%s after %d", server, next).isInstanceOf(Answer.Edits.class);
      events.addAll(((Answer.Edits) page).events());
    }
    network.heal();
    return events;
  }
}
