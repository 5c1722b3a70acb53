package tessera.group;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.Submission;

/** Tests servers whose logs work, while their archives cannot be written. */
final class UnwritableHistoryTest extends GroupScenario {
  private static final String[] REWRITE = {
    book("aurora", "B1", 0, 10), annotate("aurora", 500), cancel("aurora")
  };

  @Test
  void aMajorityThatCannotArchiveRefusesEditsAndLosesNoneInACrash() {
    begin(THREE.withSmallSettings());
    setUnwritable(true, D, E, F);

    Answer refusal = editUntilRefused();
    assertThat(fleet.server(D).metric("log_disk_full")).isOne();
    fleet.restart(D, E, F);
    fleet.runFor(AGES);
    setUnwritable(false, D, E, F);
    recover();

    assertThat(refusal).asString().contains("cannot write the history");
    confirmVia(D);
    assertWholeHistory();
  }

  @Test
  void oneServerThatCannotArchiveFallsBehindAndCatchesUp() {
    begin(THREE.withSmallSettings());
    setUnwritable(true, D);
    for (int i = 0; i < 100; i++) {
      confirmVia(E, REWRITE);
    }
    assertThat(fleet.server(D).metric("archive_backlog_bytes")).isLessThan(20_000);

    setUnwritable(false, D);
    fleet.runFor(ofSeconds(30));
    for (ServerId server : List.of(E, F)) {
      var folder = fleet.server(server).disk().archive();
      folder.names().forEach(folder::remove);
    }
    fleet.runFor(ofSeconds(30));

    assertWholeHistory();
  }

  @Test
  void statusListsABoardThatRefusesEveryEdit() {
    begin(THREE.withSmallSettings());
    setUnwritable(true, fleet.serverIds().toArray(ServerId[]::new));
    editUntilRefused();
    fleet.runFor(ofSeconds(60));
    assertThat(answerTo(attemptVia(D))).asString().contains("cannot write the history");

    var status = (Report.Fleet) fleet.ask(new Command.Status(), D);

    Violation.require(!status.troubles().isEmpty(), "status lists a stuck board", "%s", status);
  }

  private void setUnwritable(boolean isUnwritable, ServerId... servers) {
    List.of(servers).forEach(it -> fleet.server(it).disk().archive().setUnwritable(isUnwritable));
  }

  /** Returns the last answer, which is a confirmation if the board has taken very many edits. */
  private Answer editUntilRefused() {
    for (int edits = 0; ; edits++) {
      Answer answer = answerTo(fleet.planner("omar").via(D).withAttempts(1).submit(board, REWRITE));
      if (answer instanceof Answer.Refused || edits == 300) {
        return answer;
      }
    }
  }

  private void assertWholeHistory() {
    for (long after = 0; after < board.seq(); ) {
      Submission page = fleet.planner("inspector").history(board, after, 1_000);
      fleet.runUntil(page::isFinal);
      assertThat(page.lastAnswer()).isInstanceOf(Answer.Edits.class);
      after += ((Answer.Edits) page.lastAnswer()).events().size();
    }
  }
}
