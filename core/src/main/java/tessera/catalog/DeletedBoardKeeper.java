package tessera.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.ActionLog;
import tessera.api.Answer;
import tessera.api.BoardMarks;
import tessera.api.CatalogRequest;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.runtime.Clock;

/**
 * Looks after the deleted boards of one lane. For those that it sequences, it keeps the directory's
 * note true, and purges each once a majority of its servers have run for its retention since the
 * deletion.
 *
 * <p>The expiry is a change of the board's marks, so it and an undeletion exclude each other. The
 * directory is asked to purge only a board that has expired.
 */
final class DeletedBoardKeeper implements DirectoryMirror.Listener {
  private static final long SWEEP_NANOS = MINUTES.toNanos(10);

  /** The client's server normally makes a note first. This also paces the retries. */
  private static final long REPORT_NANOS = SECONDS.toNanos(2);

  private static final long CALL_NANOS = SECONDS.toNanos(5);
  private static final int MAX_REPORTS_AT_ONCE = 64;

  private final BoardTable boards;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Router router;
  private final DeletionAges ages;
  private final ActionLog actions;
  private final Clock clock;
  private final Clock.Timer sweepTimer;
  private final Clock.Timer reportTimer;
  private final Map<GroupId, Board> deleted = new LinkedHashMap<>();

  /** The boards of which the directory may have to be told something. */
  private final Set<GroupId> unreported = new LinkedHashSet<>();

  DeletedBoardKeeper(
      BoardTable boards,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Router router,
      DeletionAges ages,
      ActionLog actions,
      Clock clock) {
    this.boards = boards;
    this.mirror = mirror;
    this.directory = directory;
    this.router = router;
    this.ages = ages;
    this.actions = actions;
    this.clock = clock;
    this.sweepTimer = clock.timer(this::sweep);
    this.reportTimer = clock.timer(this::report);
  }

  void start() {
    boards.addListener(this::onReplicaChanged);
    boards.addCloseListener(deleted::remove);
    mirror.addListener(this);
  }

  @Override
  public void onBoardChanged(BoardEntry entry) {
    Board board = boards.get(entry.group());
    if (board != null) {
      onReplicaChanged(board);
    }
  }

  private void onReplicaChanged(Board board) {
    GroupId group = board.group().id();
    if (!board.isDeleted()) {
      deleted.remove(group);
    } else if (deleted.put(group, board) == null) {
      sweepTimer.setWithin(SWEEP_NANOS);
    }
    if (newsOf(board) != null && unreported.add(group)) {
      reportTimer.setWithin(REPORT_NANOS);
    }
  }

  /** Returns what the directory has yet to learn from this replica, if anything. */
  private @Nullable DirectoryChange newsOf(Board board) {
    BoardEntry entry = mirror.directory().boardOf(board.group().id());
    if (entry == null
        || !(board.isDeleted() || entry.isNotedDeleted())
        || entry.isClosing()
        || entry.isDisplaced()
        || !leads(board)
        || entry.roster().era() != board.group().roster().era()) {
      return null;
    } else if (board.marks().condition() == BoardMarks.Condition.EXPIRED) {
      return new DirectoryChange.Delete(entry.name(), List.of());
    }
    return entry.isNotedDeleted() == board.isDeleted()
        ? null
        : new DirectoryChange.NoteDeleted(entry.name(), board.isDeleted());
  }

  private static boolean leads(Board board) {
    return board.isCreated()
        && board.group().status() == Group.Status.MEMBER
        && board.group().isSequencer();
  }

  private void report() {
    unreported.removeIf(group -> newsOf(group) == null);
    for (GroupId group : unreported.stream().limit(MAX_REPORTS_AT_ONCE).toList()) {
      unreported.remove(group);
      unreported.add(group);
      // A deposed sequencer passes no barrier, and an era that was given up is not the listed one.
      Runnable tell = () -> directory.catchUp(callDeadline(), () -> tell(group), refused -> {});
      requireNonNull(boards.get(group)).group().afterBarrier(tell, () -> {});
    }
    if (!unreported.isEmpty()) {
      reportTimer.setWithin(REPORT_NANOS);
    }
  }

  private @Nullable DirectoryChange newsOf(GroupId group) {
    Board board = boards.get(group);
    return board == null ? null : newsOf(board);
  }

  private void tell(GroupId group) {
    DirectoryChange news = newsOf(group);
    if (news != null) {
      directory.submit(news, callDeadline(), outcome -> {});
    }
  }

  private void sweep() {
    ages.follow(deleted.values());
    for (Board board : List.copyOf(deleted.values())) {
      long ownMillis = ages.millisOf(board.group().id().number(), board.marks().revision());
      // A sequencer that is new to the board must not keep it for a whole retention more.
      if (leads(board)
          && board.marks().condition() == BoardMarks.Condition.DELETED
          && (ownMillis >= retentionMillisOf(board) || isTurnOf(board, ownMillis))) {
        new Poll(board).begin();
      }
    }
    if (!deleted.isEmpty()) {
      sweepTimer.setWithin(SWEEP_NANOS);
    }
  }

  /** Is true in one sweep for each sixteenth of the retention. */
  private static boolean isTurnOf(Board board, long ownMillis) {
    return ownMillis % (retentionMillisOf(board) / 16) < NANOSECONDS.toMillis(SWEEP_NANOS);
  }

  private static long retentionMillisOf(Board board) {
    return DAYS.toMillis(board.machine().retainDays());
  }

  private long callDeadline() {
    return clock.nanos() + CALL_NANOS;
  }

  /** Asks a board's servers how long it has been deleted, and lets it expire if most say enough. */
  private final class Poll {
    private final Board board;
    private final String name;
    private final BoardMarks marks;
    private final long retentionMillis;
    private int missing;

    Poll(Board board) {
      this.board = board;
      this.name = board.name();
      this.marks = board.marks();
      this.retentionMillis = retentionMillisOf(board);
      this.missing = board.group().roster().majority();
    }

    void begin() {
      var question =
          new CatalogRequest.AskDeletionAge(board.group().id().number(), marks.revision());
      for (ServerId member : board.group().roster().servers()) {
        var route =
            new Route("the server", ServerRequestHandler.GROUP, new Roster(List.of(member)));
        router.submit(route, question, callDeadline(), reply -> onAnswer(reply.answer()));
      }
    }

    private void onAnswer(Answer given) {
      if (given instanceof Answer.Reached age && age.seq() >= retentionMillis && --missing == 0) {
        var expiry = new CatalogRequest.SetMarks(name, marks.then(BoardMarks.Condition.EXPIRED));
        actions.record(
            ActionLog.EXPIRE, name, outcome -> {}, ended -> board.queries().serve(expiry, ended));
      }
    }
  }
}
