package tessera.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardSpec;
import tessera.api.RecoveredName;
import tessera.api.Report;
import tessera.app.App;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.board.RestoreUpload;
import tessera.control.fleet.CreateBoardHandler;
import tessera.control.survey.CopyLister;
import tessera.directory.BoardEntry;
import tessera.directory.BoardSettings;
import tessera.directory.ChangeRejection;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.guard.GuardedApp;
import tessera.routing.RoutingRefusals;

/**
 * The server side of backup and restore. It lists the directory's boards, and adds entries for
 * restored ones.
 */
public final class BackupRequestHandler {
  /** The list is paged, because building it all at once would delay every edit. */
  static final int BOARDS_PER_PAGE = 512;

  private final List<String> apps;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final CopyLister copyLister;
  private final Supplier<List<ServerId>> serversDown;

  public BackupRequestHandler(
      List<App> apps,
      DirectoryMirror mirror,
      DirectoryClient directory,
      CopyLister copyLister,
      Supplier<List<ServerId>> serversDown) {
    this.apps = apps.stream().map(App::name).toList();
    this.mirror = mirror;
    this.directory = directory;
    this.copyLister = copyLister;
    this.serversDown = serversDown;
  }

  static void requireApp(String app, List<String> everywhere) {
    if (!everywhere.contains(app)) {
      throw new BackupException(adviceOn(app));
    }
  }

  public void list(BackupRequest.ListBoards list, long deadlineNanos, Consumer<Answer> answer) {
    directory.catchUp(
        deadlineNanos,
        () -> withCopies(list, deadlineNanos, copies -> answer.accept(pageOf(list, copies))),
        answer::accept);
  }

  /**
   * Finds the kept copies, if the page may reach their names and every server can export them. An
   * old command gets none while the cluster may go back to its release.
   */
  private void withCopies(
      BackupRequest.ListBoards list, long deadlineNanos, Consumer<List<Report.KeptCopy>> then) {
    Directory known = mirror.directory();
    List<Answer.Listing.Entry> boards = boardsOf(list).toList();
    String last =
        boards.size() < BOARDS_PER_PAGE ? null : boards.get(boards.size() - 1).spec().name();
    if (!list.isOfRetired() && RecoveredName.mayLieBetween(list.after(), last)) {

      copyLister.listAll(known, deadlineNanos, then);
    } else {
      then.accept(List.of());
    }
  }

  /** Answers once the directory has the board. Its founding follows. */
  public void enter(BackupRequest.Enter enter, long deadlineNanos, Consumer<Answer> answer) {
    BoardSpec spec = enter.spec();
    if (!appsEverywhere().contains(spec.app())) {
      answer.accept(impossible(adviceOn(spec.app())));
    } else if (!CreateBoardHandler.isValidRoster(spec.replicas(), spec.pinned())) {
      answer.accept(impossible("board " + spec.name() + " needs from 3 to 9 different servers"));
    } else {
      directory.submit(
          new DirectoryChange.CreateBoard(
              spec.name(),
              BoardSettings.of(spec),
              RestoreUpload.initFor(enter.origin()),
              serversDown.get(),
              enter.heapBytes() == 0 ? null : enter.heapBytes()),
          deadlineNanos,
          outcome -> answer.accept(toAnswer(spec.name(), outcome)));
    }
  }

  public void retire(BackupRequest.Retire retire, long deadlineNanos, Consumer<Answer> answer) {
    if (retire.names().isEmpty() || retire.names().size() > BOARDS_PER_PAGE) {
      answer.accept(impossible("a request retires from 1 to " + BOARDS_PER_PAGE + " names"));
    } else {
      directory.submit(
          new DirectoryChange.Retire(retire.names()),
          deadlineNanos,
          outcome -> answer.accept(toAnswer(retire.names().get(0), outcome)));
    }
  }

  public void succeed(
      BackupRequest.Succeed request, long wallMillis, long deadlineNanos, Consumer<Answer> answer) {
    directory.submit(
        new DirectoryChange.Succeed(
            request.source(),
            request.replaces(),
            request.servers(),
            request.isTrial() ? true : null,
            mirror.directory().format() >= Formats.CONTESTED_SIDES
                ? MILLISECONDS.toSeconds(wallMillis)
                : null),
        deadlineNanos,
        outcome ->
            answer.accept(
                outcome instanceof Answer.Confirmed && request.isTrial() && isFencedAfterRestore()
                    ? new Report.Accepted("this cluster is a trial, and stays fenced")
                    : toAnswer(DirectoryApp.NAME, outcome)));
  }

  private boolean isFencedAfterRestore() {
    return !mirror.directory().isRestoring() && !mirror.directory().fence().rivals().isEmpty();
  }

  private Answer toAnswer(String board, Answer outcome) {
    if (!(outcome instanceof Answer.Rejected rejected)) {
      return outcome instanceof Answer.Confirmed
          ? new Answer.Created(true)
          : new Answer.Unknown(directory.outOfReach(outcome).message());
    }
    return switch (ChangeRejection.valueOf(rejected.reason())) {
      // The board itself will check whether it belongs to this restore.
      case STALE, CONFLICT -> new Answer.Created(false);
      case BUSY, UNFOUNDED -> RoutingRefusals.overloaded(rejected.message());
      default -> impossible("board " + board + " cannot be restored: " + rejected.message());
    };
  }

  /** Omits the boards that are still being founded, which have accepted no edit. */
  private Stream<Answer.Listing.Entry> boardsOf(BackupRequest.ListBoards list) {
    return mirror.directory().boardsAfter(list.after()).stream()
        .filter(board -> !board.isDirectory() && board.founding() == null)
        .limit(list.isOfRetired() ? 0 : BOARDS_PER_PAGE)
        .map(BackupRequestHandler::describe);
  }

  private Answer pageOf(BackupRequest.ListBoards list, List<Report.KeptCopy> copies) {

    if (!mirror.isWhole()) {
      return RoutingRefusals.catchingUp("this server has just given up the whole directory");
    } else if (mirror.directory().whyIncomplete().isPresent()
        && !mirror.directory().awaitsOnlyConfirmation()) {
      return RoutingRefusals.catchingUp(mirror.directory().whyIncomplete().orElseThrow());
    }
    // A copy that has not been read is listed without an app.
    Stream<Answer.Listing.Entry> kept =
        copies.stream()
            .filter(copy -> copy.seq() == null || !copy.app().isEmpty())
            .filter(copy -> copy.board().compareTo(list.after()) > 0)
            .map(BackupRequestHandler::describe);
    List<String> retired =
        mirror
            .directory()
            .retiredAfter(list.after())
            .limit(list.isOfRetired() ? BOARDS_PER_PAGE : 0)
            .toList();
    Stream<Answer.Listing.Entry> writtenOff =
        retired.stream()
            .filter(mirror.directory()::isWrittenOff)
            .map(name -> new Answer.Listing.Entry(SalvagedBoard.specOf(name, ""), List.of()));
    return new Answer.Listing(
        (list.isOfRetired() ? writtenOff : Stream.concat(boardsOf(list), kept))
            .sorted(Comparator.comparing(entry -> entry.spec().name()))
            .limit(BOARDS_PER_PAGE)
            .toList(),
        mirror.directory().positions().stream()
            .filter(FleetPosition::isActive)
            .map(FleetPosition::id)
            .toList(),
        appsEverywhere(),
        mirror.directory().cluster(),
        mirror.directory().isRestoring(),
        retired);
  }

  private static Answer.Listing.Entry describe(Report.KeptCopy copy) {
    return new Answer.Listing.Entry(
        SalvagedBoard.specOf(copy.board(), copy.app()), List.of(copy.server().host()));
  }

  private static Answer.Listing.Entry describe(BoardEntry board) {
    BoardSettings made = board.settings();
    BoardSpec spec = made.specOf(board.name()).placedAs(board.replicas(), made.pinned());
    return new Answer.Listing.Entry(spec, ServerId.hostsOf(board.roster().servers()));
  }

  /**
   * Returns the apps that every server has. A server would stop if a board used an app that it
   * lacks.
   */
  private List<String> appsEverywhere() {
    return apps.stream()
        .filter(app -> GuardedApp.withoutVersion(app).equals(app) || isOnEveryServer(app))
        .toList();
  }

  private boolean isOnEveryServer(String app) {
    return mirror.directory().positions().stream()
        .allMatch(
            position ->
                position.duty() == FleetPosition.Duty.REMOVED
                    || position.server().apps().contains(app));
  }

  private static String adviceOn(String app) {
    return "every server needs the app " + app + " first; start them with its jar";
  }

  private static Answer impossible(String message) {
    return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, message);
  }
}
