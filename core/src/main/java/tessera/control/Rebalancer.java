package tessera.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.Event;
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
 * Looks for boards that should move, while this server is the directory's sequencer. It only names
 * them: the directory chooses where they go, and paces them, by its own true counts. So two
 * reviewers at once, or one with an old mirror, do no harm.
 */
public final class Rebalancer implements DirectoryMirror.Listener {
  /** A pass over the boards goes in slices, so that it never holds up this server's edits. */
  private static final int BOARDS_PER_SLICE = 256;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(20);
  private static final long PASS_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_REVIEWS = 64;

  /** A fleet that never stops making boards is evened out after so many calm periods anyway. */
  private static final int MAX_RESTLESS_PERIODS = 30;

  private final FleetSettings settings;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Map<ServerId, Long> downSinceNanos = new TreeMap<>();
  private int servers;
  private long stirredNanos;
  private long restlessSinceNanos;

  /** Whether anything has happened since the present pass began. */
  private boolean hasNews;

  private RebalanceScope mandate = new RebalanceScope(List.of(), false);
  private String cursor = "";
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
    this.timer = clock.timer(this::step);

    boards.addListener(
        board -> {
          if (board.group().id().equals(DirectoryApp.GROUP)) {
            wake();
          }
        });
  }

  @Override
  public void onSeatChanged(FleetPosition seat) {
    if (seat.isDown()) {
      downSinceNanos.putIfAbsent(seat.id(), clock.nanos());
    } else {
      downSinceNanos.remove(seat.id());
    }
    if (servers != mirror.directory().seats().size()) {
      servers = mirror.directory().seats().size();
      stir();
    }
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    if (board.founding() != null) {
      stir();
    }
  }

  @Override
  public void onAdvanced(Event event) {
    wake();
  }

  private void stir() {
    if (clock.nanos() - stirredNanos > settings.calmNanos()) {
      restlessSinceNanos = clock.nanos();
    }
    stirredNanos = clock.nanos();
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
      // The token may come here without a word to the application.
      timer.setWithin(5 * PASS_NANOS);
      return;
    }
    if (cursor.isEmpty() && !beginPass()) {
      return;
    }
    List<GroupId> wanting = scanSlice();
    if (wanting.isEmpty()) {
      timer.setWithin(cursor.isEmpty() ? PASS_NANOS : SLICE_NANOS);
      return;
    }
    isReviewing = true;
    hasNews = true;
    directory.submit(
        new DirectoryChange.Review(wanting, mandate),
        outcome -> directory.afterMirroring(outcome, this::onReviewed));
  }

  private void onReviewed() {
    isReviewing = false;
    timer.setWithin(cursor.isEmpty() ? PASS_NANOS : SLICE_NANOS);
  }

  /** False if it would find what the last pass did. */
  private boolean beginPass() {
    boolean mayReplace = !downSinceNanos.isEmpty() && !mirror.directory().hasOutage();
    var dead = new ArrayList<ServerId>();
    downSinceNanos.forEach(
        (server, sinceNanos) -> {
          if (mayReplace
              && mirror.directory().replicasOn(server) > 0
              && isPast(sinceNanos + settings.replaceAfterNanos())) {
            dead.add(server);
          }
        });
    boolean isCalm =
        isPast(
            Math.min(
                stirredNanos + settings.calmNanos(),
                restlessSinceNanos + MAX_RESTLESS_PERIODS * settings.calmNanos()));
    var next = new RebalanceScope(dead, isCalm && (mayReplace || downSinceNanos.isEmpty()));
    boolean isWorthIt = hasNews || !next.equals(mandate);
    mandate = next;
    hasNews = false;
    return isWorthIt;
  }

  /** If not, the reviewer wakes when it is. */
  private boolean isPast(long nanos) {
    if (nanos > clock.nanos()) {
      timer.setWithin(nanos - clock.nanos());
    }
    return nanos <= clock.nanos();
  }

  private List<GroupId> scanSlice() {
    Directory copy = mirror.directory();
    var wanting = new ArrayList<GroupId>();
    Iterator<BoardEntry> rest = copy.boardsAfter(cursor).iterator();
    for (int i = 0; i < BOARDS_PER_SLICE && wanting.size() < MAX_REVIEWS && rest.hasNext(); i++) {
      BoardEntry board = rest.next();
      cursor = board.name();
      if (copy.wantsReview(board, mandate)) {
        wanting.add(board.group());
      }
    }
    cursor = rest.hasNext() ? cursor : "";
    return wanting;
  }
}
