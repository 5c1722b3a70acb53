package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.PastRequest.OPEN;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.Event;
import tessera.api.FeedEvent;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedConsumer;
import tessera.sim.fleet.SimulatedWatch;

/** Tests the readers of a board whose members have cut their histories at different edits. */
final class UnequalHistoriesTest extends HistoryScenario {
  @Test
  void readersBeginWhereTheBestMemberDoes() {
    beginWithALongHistory();
    cut(E, 2);
    cut(F, 4);

    for (ServerId via : fleet.serverIds()) {
      assertThat(((Answer.Edits) ask(firstOfFilter(), via)).events().get(0).seq()).isOne();
      var kept = (Report.Retention) ask(new PastRequest.Reach(board.name()), via);
      assertThat(kept.oldestSeq()).isOne();
      assertThat(kept.oldestStateSeq()).isZero();
      assertThat(ask(new Request.Retention(board.name(), 30), via))
          .hasFieldOrPropertyWithValue("oldestSeq", 1L);
      assertThat(new SimulatedConsumer(BoardSelection.ALL).drain(fleet, via))
          .hasSize(EDITS + 1)
          .first()
          .hasFieldOrPropertyWithValue("reason", FeedEvent.State.Reason.CREATED);
    }
  }

  @Test
  void theyAgreeOnTheBeginningIfAllHaveCut() {
    beginWithALongHistory();
    cut(D, 2);
    cut(E, 3);
    cut(F, 4);
    long oldest = ((Report.Retention) ask(new Request.Retention(board.name(), 0), D)).oldestSeq();

    for (ServerId via : fleet.serverIds()) {
      assertThat(((Answer.Edits) ask(firstOfFilter(), via)).events().get(0).seq())
          .isEqualTo(oldest);
      SimulatedWatch watch = fleet.planner("wall").via(via).watch(board, OptionalLong.of(1), false);
      fleet.runUntil(watch::isUpToDate);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyWaitForASilentMemberThatMayHaveOlderEdits(boolean isLocal) {
    beginWithALongHistory();
    cut(E, 2);
    cut(F, 4);
    network.partition(List.of(D));
    fleet.runFor(ofSeconds(2));

    SimulatedWatch watch = fleet.planner("wall").via(F).watch(board, OptionalLong.of(1), isLocal);
    assertThat(ask(firstOfFilter(), F)).isInstanceOf(Answer.Refused.class);
    assertThat(ask(new PastRequest.Reach(board.name()), F)).isInstanceOf(Answer.Refused.class);
    assertThat(ask(new PastRequest.Oldest(board.name(), 0), F)).isInstanceOf(Answer.Refused.class);
    fleet.runFor(ofSeconds(2));
    assertThat(watch.events()).singleElement().isInstanceOf(Event.Stalled.class);

    network.heal();

    fleet.runUntil(watch::isUpToDate);
    fleet.runFor(MOMENT);
    assertThat(watch.events())
        .doesNotHaveAnyElementsOfTypes(Event.Snapshot.class)
        .hasAtLeastOneElementOfType(Event.Live.class);
  }

  private void cut(ServerId server, int divisor) {
    var folder = fleet.server(server).disk().archive();
    folder.allow(folder.usedBytes() / divisor);
    fleet.runFor(ofSeconds(30));
    assertThat(fleet.server(server).metric("archive_edits_cut_total")).isPositive();
  }

  private Request firstOfFilter() {
    return new PastRequest.Filter(board.name(), OPEN, 1, OPEN, OPEN, "", "c", false, null);
  }

  private Answer ask(Request request, ServerId via) {
    return answerTo(fleet.planner("ines").withAttempts(1).send(request, via));
  }
}
