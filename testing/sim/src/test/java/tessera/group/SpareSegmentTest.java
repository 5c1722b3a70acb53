package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.TOKENS_PASSED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;

/** Tests a server whose log grows faster than its disk creates spare segments. */
final class SpareSegmentTest extends GroupScenario {
  @Test
  void aShortWaitForASpareDelaysEditsButRefusesNoneAndMovesNoToken() {
    outrun(D, E, F);

    Submission edit = attemptVia(D);
    fleet.runFor(ofMillis(300));
    assertThat(edit.answers()).isEmpty();
    stallCreation(false, D, E, F);

    assertThat(answerTo(edit)).isInstanceOf(Answer.Confirmed.class);
    assertThat(count(TOKENS_PASSED) + count(VIEWS_PROPOSED)).isZero();
    recover();
  }

  @Test
  void aFollowerThatWaitsForASpareKeepsTheRestOfItsReserve() {
    outrun(F);
    long written = fleet.server(F).metric("log_written_bytes_total");

    for (int edit = 0; edit < 5; edit++) {
      confirmNotes(10);
    }
    fleet.runFor(LAZY_MOMENT);

    assertThat(fleet.server(F).metric("log_written_bytes_total")).isLessThan(written + 4_000);
    assertThat(fleet.server(F).metric("log_backlog_bytes")).isLessThan(4_000);
    stallCreation(false, F);
    fleet.runUntil(board::isCaughtUp);
    recover();
  }

  @Test
  void aSequencerWhoseSpareNeverComesIsReplaced() {
    outrun(D);

    Submission edit = submitVia(E);
    fleet.runFor(ofSeconds(2));

    assertThat(edit.isConfirmed()).isTrue();
    stallCreation(false, D);
    recover();
  }

  /** Takes these servers' logs into the second of their three spare segments of 128 KiB. */
  private void outrun(ServerId... servers) {
    begin(THREE);
    stallCreation(true, servers);
    confirmNotes(30);
    confirmNotes(35);
    fleet.runFor(ofMillis(200));
  }

  private void stallCreation(boolean isStalled, ServerId... servers) {
    for (ServerId server : servers) {
      fleet.server(server).disk().stallDirectory(isStalled);
    }
  }

  private void confirmNotes(int notes) {
    var ops = new ArrayList<>(List.of(book("aurora", "B1", 0, 10)));
    ops.addAll(Collections.nCopies(notes, annotate("aurora", 4_000)));
    ops.add(cancel("aurora"));
    confirmVia(D, ops.toArray(String[]::new));
  }
}
