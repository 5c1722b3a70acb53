package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.BooleanSupplier;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/**
 * Lets members that have restarted together go on beside a dead one. Their boot marks prove their
 * disks, but not that they were not declared lost while they were down. The directory issues every
 * era of a board, so its answer after this start settles that.
 *
 * <p>Nobody can answer for the directory itself, so its members wait for a proven peer or a {@code
 * vouch}. No length of silence shows that the others have not gone on without them. {@code
 * testing/spec/restart-together.pml} checks the rule for boards.
 */
public final class EraConfirmer {
  /** By then nearly all replicas have met a proven peer, and the directory need not be asked. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final BooleanSupplier isFenced;
  private final Clock clock;
  private final Clock.Timer timer;

  public EraConfirmer(
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      BooleanSupplier isFenced,
      Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.isFenced = isFenced;
    this.clock = clock;
    this.timer = clock.timer(this::ask);
  }

  public void start() {
    timer.setAfter(PATIENCE_NANOS);
  }

  private List<Group> waiting() {
    return boards.all().stream().map(Board::group).filter(Group::hasUnusedProof).toList();
  }

  private void ask() {
    if (isFenced.getAsBoolean()) {
      timer.setAfter(PATIENCE_NANOS);
    } else if (!waiting().isEmpty()) {
      directory.catchUp(
          clock.nanos() + TIMEOUT_NANOS, this::onCaughtUp, unused -> timer.setAfter(RETRY_NANOS));
    }
  }

  private void onCaughtUp() {
    if (isFenced.getAsBoolean() || mirror.directory().whyIncomplete().isPresent()) {
      timer.setAfter(PATIENCE_NANOS);
      return;
    }
    for (Group group : waiting()) {
      BoardEntry listed = mirror.directory().boardOf(group.id());
      if (listed != null && listed.roster().isOfSameChain(group.roster())) {
        group.useProof();
      }
    }
  }
}
