package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import tessera.api.Event;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.directory.RebalanceScope;
import tessera.discovery.DirectoryClient;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Scans for boards that should move, while this server is the directory's sequencer. It only
 * nominates them. The directory chooses their targets and limits the rate of moves from its own
 * current counts, so two concurrent rebalancers, or one with a stale mirror, do no harm.
 */
public final class Rebalancer implements DirectoryMirror.Listener {
  /** Boards are scanned in slices, so that a pass never delays this server's edits. */
  private static final int BOARDS_PER_SLICE = 32;

  /** The boards that should move are nominated together after this many slices. */
  private static final int SLICES_PER_REVIEW = 8;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);
  private static final long PASS_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_REVIEWS = 64;

  /**
   * If boards are created continuously, load is balanced anyway after this many multiples of the
   * quiet period.
   */
  private static final int MAX_GROWTH_PERIODS = 30;

  private final FleetSettings settings;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock clock;
  private final Clock.Timer timer;
  private final AbsenceTracker absences;
  private int servers;
  private long lastGrowthNanos;
  private long growingSinceNanos;

  /** When the mirror first showed a seed that has not registered, or {@link Clock#NEVER}. */
  private long awaitingSeedsSinceNanos = Clock.NEVER;

  private boolean awaitsSeeds;

  /** Whether anything has happened since the present pass began. */
  private boolean hasNews;

  private RebalanceScope scope = new RebalanceScope(List.of(), false);
  private String cursor = "";
  private final List<GroupId> wanting = new ArrayList<>();
  private int slices;
  private boolean isReviewing;

  public Rebalancer(
      FleetSettings settings,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      Clock clock) {
    this.settings = settings;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.clock = clock;
    this.absences = new AbsenceTracker(settings.standInAfterNanos());
    this.timer = clock.timer(this::step);

    boards.addListener(
        board -> {
          if (board.group().id().equals(DirectoryApp.GROUP)) {
            wake();
          }
        });
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    absences.onPositionChanged(position, clock.nanos());
    if (servers != mirror.directory().positions().size()) {
      servers = mirror.directory().positions().size();
      noteGrowth();
    }
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.founding() != null) {
      noteGrowth();
    }
  }

  @Override
  public void onAdvanced(Event event) {
    wake();
  }

  private void noteGrowth() {
    if (clock.nanos() - lastGrowthNanos > settings.calmNanos()) {
      growingSinceNanos = clock.nanos();
    }
    lastGrowthNanos = clock.nanos();
  }

  private void wake() {
    hasNews = true;
    if (boards.get(DirectoryApp.GROUP) != null) {
      timer.setWithin(PASS_NANOS);
    }
  }

  private void step() {
    Board own = boards.get(DirectoryApp.GROUP);
    if (own == null || isReviewing) {
      return;
    }
    if (!own.group().isSequencer() || mirror.needsSnapshot() || !mirror.isWhole()) {
      // Keep polling, because the application is not notified when the ordering token arrives.
      timer.setWithin(5 * PASS_NANOS);
      return;
    }
    if (cursor.isEmpty() && !beginPass()) {
      return;
    }
    scanSlice();
    boolean isReviewDue =
        ++slices % SLICES_PER_REVIEW == 0 || wanting.size() == MAX_REVIEWS || cursor.isEmpty();
    if (wanting.isEmpty() || !isReviewDue) {
      timer.setWithin(cursor.isEmpty() ? PASS_NANOS : SLICE_NANOS);
      return;
    }
    isReviewing = true;
    hasNews = true;
    var review = new DirectoryChange.Review(List.copyOf(wanting), scope);
    wanting.clear();
    directory.submit(review, outcome -> directory.afterMirroring(outcome, this::onReviewed));
  }

  private void onReviewed() {
    isReviewing = false;
    timer.setWithin(cursor.isEmpty() ? PASS_NANOS : SLICE_NANOS);
  }

  /** Prepares a pass. Returns false if nothing has changed since the previous one. */
  private boolean beginPass() {
    Directory copy = mirror.directory();
    boolean isAnyDown = absences.isAnyDown();
    boolean mayReplace = isAnyDown && !copy.hasOutage() && !copy.isReplacementPaused();
    List<ServerId> dead =
        mayReplace
            ? absences.downFor(settings.replaceAfterNanos(), this::isPast).stream()
                .filter(server -> copy.replicasOn(server) > 0)
                .toList()
            : List.of();
    boolean isCalm =
        isPast(
            Math.min(
                lastGrowthNanos + settings.calmNanos(),
                growingSinceNanos + MAX_GROWTH_PERIODS * settings.calmNanos()));
    var next =
        new RebalanceScope(
            dead,
            isCalm && (mayReplace || !isAnyDown),
            copy.format() >= Formats.STAND_INS
                ? absences.absences(!copy.isReplacementPaused(), this::isPast)
                : null);
    boolean awaitedSeeds = awaitsSeeds;
    awaitsSeeds = isSeedAwaited();
    boolean isWorthIt = hasNews || !next.equals(scope) || awaitsSeeds != awaitedSeeds;
    scope = next;
    hasNews = false;
    return isWorthIt;
  }

  /**
   * Whether a member of the directory has yet to register, as a slow seed has just after the
   * founding. It has no cell until then, so a review would take it for drained. It is given as long
   * as a server that is down.
   */
  private boolean isSeedAwaited() {
    Directory copy = mirror.directory();
    if (copy.roster().servers().stream().allMatch(seed -> copy.position(seed) != null)) {
      awaitingSeedsSinceNanos = Clock.NEVER;
      return false;
    }
    awaitingSeedsSinceNanos = Math.min(awaitingSeedsSinceNanos, clock.nanos());
    return !isPast(awaitingSeedsSinceNanos + settings.replaceAfterNanos());
  }

  /** Whether this time has passed. If not, sets the timer for it. */
  private boolean isPast(long nanos) {
    if (nanos > clock.nanos()) {
      timer.setWithin(nanos - clock.nanos());
    }
    return nanos <= clock.nanos();
  }

  private void scanSlice() {
    Directory copy = mirror.directory();
    Iterator<BoardEntry> rest = copy.boardsAfter(cursor).iterator();
    for (int i = 0; i < BOARDS_PER_SLICE && wanting.size() < MAX_REVIEWS && rest.hasNext(); i++) {
      BoardEntry board = rest.next();
      cursor = board.name();
      if (!(awaitsSeeds && board.isDirectory()) && copy.wantsReview(board, scope)) {
        wanting.add(board.group());
      }
    }
    cursor = rest.hasNext() ? cursor : "";
  }
}
