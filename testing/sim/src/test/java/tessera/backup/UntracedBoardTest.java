package tessera.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogRequest;
import tessera.api.Report;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Tests that a backup never holds a deleted board as a live one, whatever befalls its trace. */
final class UntracedBoardTest {
  private static final BackupRequest TRACE = new BackupRequest.Trace("old");

  private enum Pass {
    BEFORE_THE_CUT,
    AFTER_THE_CUT
  }

  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1);
  private final SimulatedOperator operator = new SimulatedOperator(fleet, 1);
  private final SimulatedBoard old = fleet.createBoard("old", A, B, C);
  private final List<BackupManifest> taken = new ArrayList<>();
  private Pass present = Pass.BEFORE_THE_CUT;

  @ParameterizedTest
  @EnumSource(Pass.class)
  void aBoardWhoseTraceGetsNoAnswerIsNamedAsMissing(Pass pass) {
    BackupManifest manifest = backUpWithTraces(pass, new Answer.Unknown("no answer"));

    assertThat(manifest.boards()).map(it -> it.spec().name()).containsExactly("sound");
    assertThat(manifest.missing()).containsOnlyKeys("old");
    assertThat(manifest.describeMissing()).contains("gave up waiting for board old");
  }

  @ParameterizedTest
  @EnumSource(Pass.class)
  void aServerThatHasNotHeardOfTheFormatIsAskedAgain(Pass pass) {
    BackupManifest manifest = backUpWithTraces(pass, Report.Provenance.UNKNOWN);

    assertThat(manifest.missing()).isEmpty();
    assertThat(manifest.origin().marksOf("old").isDeleted()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Pass.class)
  void andTheBoardIsMissingIfThatDoesNotHelp(Pass pass) {
    BackupManifest manifest =
        backUpWithTraces(pass, Report.Provenance.UNKNOWN, Report.Provenance.UNKNOWN);

    assertThat(manifest.missing()).containsOnlyKeys("old");
  }

  @Test
  void aDeletedBoardThatIsPurgedAfterTheCutIsSavedAsDeleted() {
    BackupManifest manifest = backUpAndPurgeBefore(new BackupRequest.ListServers());

    assertThat(manifest.missing()).isEmpty();
    assertThat(manifest.origin().marksOf("old").isDeleted()).isTrue();
    assertThat(manifest.origin().marksOf("sound").isDeleted()).isFalse();
  }

  @Test
  void oneThatIsPurgedBeforeItsFirstTraceIsNotSavedAsLive() {
    BackupManifest manifest = backUpAndPurgeBefore(TRACE);

    assertThat(manifest.missing()).isEmpty();
    assertThat(manifest.boards())
        .map(it -> it.spec().name())
        .filteredOn(name -> !manifest.origin().marksOf(name).isDeleted())
        .containsExactly("sound");
  }

  private BackupManifest backUpAndPurgeBefore(BackupRequest step) {
    var heldUp = new ArrayList<Runnable>();
    begin(
        (request, then) -> {
          if (request.equals(step) && heldUp.isEmpty()) {
            heldUp.add(() -> operator.ask(request, then));
          } else {
            operator.ask(request, then);
          }
        });
    fleet.runUntil(() -> !heldUp.isEmpty());
    fleet.runUntil(fleet.requestDeletion(old, A)::isFinal);
    heldUp.forEach(Runnable::run);
    return finish();
  }

  private BackupManifest backUpWithTraces(Pass pass, Answer... first) {
    var answers = new ArrayDeque<>(List.of(first));
    begin(
        (request, then) -> {
          present = request instanceof BackupRequest.ListServers ? Pass.AFTER_THE_CUT : present;
          boolean isSpoilt = request.equals(TRACE) && present == pass && !answers.isEmpty();
          operator.ask(request, given -> then.accept(isSpoilt ? answers.remove() : given));
        });
    return finish();
  }

  private void begin(ClusterClient cluster) {
    fleet.createBoard("sound", A, B, C);
    var deletion = new CatalogRequest.SetDeleted("old", true, false);
    fleet.runUntil(fleet.planner("admin").send(deletion, A)::isFinal);
    new Backup(cluster, record -> 0, 1).start(taken::add);
  }

  private BackupManifest finish() {
    fleet.runUntil(() -> !taken.isEmpty());
    return BackupManifest.fromBytes(taken.get(0).toBytes());
  }
}
