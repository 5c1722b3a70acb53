package tessera.backup;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Tests the backup of a cluster in which one board cannot be copied. */
final class SpoiltBoardTest {
  @Test
  void theOtherBoardsAreSaved() {
    var fleet = SimulatedFleet.withSeed(1);
    fleet.createBoard("sound", A, B, C);
    fleet.createBoard("spoilt", A, B, C);
    var operator = new SimulatedOperator(fleet, 1);
    var tooLarge = new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, "spoilt is too large");
    var failures = new ArrayList<BackupException>();
    ClusterClient cluster =
        (request, then) ->
            operator.ask(
                request,
                answer -> {
                  try {
                    then.accept(
                        request.equals(new BackupRequest.Copy("spoilt")) ? tooLarge : answer);
                  } catch (BackupException e) {
                    failures.add(e);
                  }
                });

    var saved = new ArrayList<String>();
    new Backup(cluster, record -> 0, 1)
        .start(manifest -> manifest.boards().forEach(board -> saved.add(board.spec().name())));
    fleet.runFor(ofSeconds(30));

    assertThat(failures).allMatch(failure -> failure.toString().contains("spoilt"));
    Violation.require(saved.contains("sound"), "a sound board can be backed up", "%s", failures);
  }
}
