package tessera.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/**
 * Tests backups that query boards one at a time, in name order, while something happens at the
 * worst moment.
 */
class BackupTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(7);
  private final SimulatedOperator operator = new SimulatedOperator(fleet, 1);
  private final SimulatedBoard a = fleet.createBoard("a", A, B, C);
  private final SimulatedBoard b = fleet.createBoard("b", B, C, A);
  private final SimulatedBoard c = fleet.createBoard("c", C, A, B);
  private final List<Runnable> heldUp = new ArrayList<>();
  private final List<BackupArchive> taken = new ArrayList<>();
  private Predicate<BackupRequest> holdsUp = request -> false;
  private boolean hasCopied;
  private boolean losesHistory;

  @Test
  void aMoveBetweenTwoCopiesIsRolledForward() {
    beginAndStopAt(BackupRequest.Copy.class, "b");
    move(a, b);

    assertThat(finish()).isEqualTo(Map.of("a", 1L, "b", 1L, "c", 0L));
  }

  @Test
  void aMoveBetweenTwoMarksBringsInThoseBeforeItAndNoLaterOne() {
    beginAndStopAt(BackupRequest.Mark.class, "c");
    move(a, b);
    move(b, c);
    move(a, b);

    assertThat(finish()).isEqualTo(Map.of("a", 1L, "b", 2L, "c", 1L));
  }

  @Test
  void aBoardThatIsMadeMeanwhileComesInWithItsMove() {
    beginAndStopAt(BackupRequest.Mark.class, "c");
    move(c, fleet.createBoard("d", A, B, C));

    assertThat(finish()).isEqualTo(Map.of("a", 0L, "b", 0L, "c", 1L, "d", 1L));
  }

  @Test
  void soDoesOneWhoseMoveIsHiddenInACopy() {
    beginAndStopAt(BackupRequest.Copy.class, "c");
    move(c, fleet.createBoard("d", A, B, C));

    assertThat(finish()).isEqualTo(Map.of("a", 0L, "b", 0L, "c", 1L, "d", 1L));
  }

  @Test
  void andOneWhoseMoveIsHiddenInALatecomersCopy() {
    beginAndStopAt(BackupRequest.Copy.class, "c");
    SimulatedBoard d = fleet.createBoard("d", A, B, C);
    goOnTo(BackupRequest.Copy.class, "d");
    move(d, fleet.createBoard("e", A, B, C));

    assertThat(finish()).containsEntry("d", 1L).containsEntry("e", 1L);
  }

  @Test
  void whatIsMovedOffABoardJustBeforeItsDeletionIsNotLostWithIt() {
    beginAndStopAt(BackupRequest.Mark.class, "c");
    move(a, c);
    fleet.runUntil(fleet.requestDeletion(c, A)::isFinal);

    assertThat(finish()).isEqualTo(Map.of("a", 1L, "b", 0L));
  }

  @Test
  void aBoardWhoseHistoryIsGoneIsCopiedAgain() {
    beginAndStopAt(BackupRequest.Copy.class, "b");
    move(a, b);
    losesHistory = true;

    assertThat(finish()).isEqualTo(Map.of("a", 1L, "b", 1L, "c", 0L));
  }

  @Test
  void itOutlastsARestartOfEveryServer() {
    beginAndStopAt(BackupRequest.Mark.class, "b");
    move(a, b);
    fleet.restart(A, B, C);

    assertThat(finish()).isEqualTo(Map.of("a", 1L, "b", 1L, "c", 0L));
  }

  private void beginAndStopAt(Class<? extends BackupRequest> kind, String board) {
    operator.backUp(
        (request, answer) -> {
          hasCopied |= request instanceof BackupRequest.Copy;
          if (holdsUp.test(request)) {
            heldUp.add(() -> operator.ask(request, answer));
          } else if (losesHistory && request instanceof BackupRequest.Tail) {
            var gone = new Answer.Invalid(Answer.Invalid.Reason.GONE, "");
            fleet.world().after(0, () -> answer.accept(gone));
          } else {
            operator.ask(request, answer);
          }
        },
        1,
        taken::add);
    goOnTo(kind, board);
  }

  /** The marks before the first copy only set the order. */
  private void goOnTo(Class<? extends BackupRequest> kind, String board) {
    holdsUp = request -> hasCopied && kind.isInstance(request) && request.board().equals(board);
    heldUp.forEach(Runnable::run);
    heldUp.clear();
    fleet.runUntil(() -> !heldUp.isEmpty());
  }

  private void move(SimulatedBoard from, SimulatedBoard to) {
    fleet.runUntil(fleet.planner("ines").submit(from.part(), to.part())::isConfirmed);
  }

  private Map<String, Long> finish() {
    holdsUp = request -> false;
    heldUp.forEach(Runnable::run);
    fleet.runUntil(() -> !taken.isEmpty());
    return taken.get(0).manifest().boards().stream()
        .collect(Collectors.toMap(board -> board.spec().name(), BackupManifest.Entry::seq));
  }
}
