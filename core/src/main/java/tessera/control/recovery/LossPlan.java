package tessera.control.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.UnsureEdits;
import tessera.base.ServerId;
import tessera.control.fleet.AppVersions;
import tessera.control.survey.StalledBoard;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.BoardEntry;
import tessera.directory.BoardEras;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryChange.IssueEras;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * What {@code accept-loss} would do to the boards that a survey has found stalled. Each board gets
 * a new era, which goes on from its best copy. A board with no copy left is written off, but only
 * if the command names it.
 */
final class LossPlan {
  private static final String LOSS_WARNING =
      "Confirmed edits that only %s held are lost, and a multi-board edit among them may be left"
          + " half applied. Make sure that those servers are off: if they are only cut off, they go"
          + " on confirming edits, which will end up in kept copies.";
  private static final String SURVIVORS = " %s goes on with %s, from seq %d or later.";
  private static final String EARLIER_ERA =
      " Only frozen copies are left of %s, so all edits since an earlier accepted loss are lost too.";

  private static final String PARTIAL_HISTORY =
      " No survivor of %s has the whole history. The edits that all of them lack leave it, unless"
          + " another server returns with them.";

  private static final String UNSAFE_VERSIONS =
      " has an app that reads seq and is no VersionedState, so a version from a lost edit could"
          + " match another edit's: add --unsafe-versions if its edits test no versions, or to take"
          + " that risk";

  private static final String UNSURE =
      " The lost servers may have rejected %d logged edit(s) of %s. The survivors"
          + " cannot tell, and apply them: check each, and undo those that you do not want.";
  private static final String NOT_SURE =
      " may have logged edits that the lost servers rejected: without --only-if-sure, a dry run lists"
          + " them and --yes applies them";
  private static final String UNLISTED =
      " A survivor of %s runs an earlier release, which does not list the logged edits that it applies.";

  private static final String LAST_COPY_WARNING =
      "No copy is left but on %s, so the board is given up, and its name is never used again.";
  private static final String MAY_RETURN =
      " If one of those servers returns with a copy, the board is listed again. Until then, or until you delete it, its requests are refused.";
  private static final String DOUBT_STAYS =
      " Until then %s will stay in doubt about it, and refuse default reads, moves and backups. To"
          + " end that, run `tessera board purge %s`: it then never returns, and a multi-board"
          + " edit that was under way may be left half applied.";
  private static final String DOUBT_ENDS =
      " Those servers all answer without a copy, and the doubt of %s must end, so it never returns,"
          + " even if their disks do. A multi-board edit that was under way may be left half"
          + " applied.";

  private final Command.AcceptLoss loss;
  private final SurveyAnalysis survey;
  private final Directory directory;
  private final AppVersions versions;
  private final List<BoardEntry> boards = new ArrayList<>();
  private final List<IssueEras.Issue> issues = new ArrayList<>();
  private final List<String> fromFrozenCopies = new ArrayList<>();
  private final List<String> withPartialHistory = new ArrayList<>();
  private final List<UnsureEdits> unsure = new ArrayList<>();
  private final List<String> withoutLists = new ArrayList<>();
  private final List<String> obstacles = new ArrayList<>();
  private @Nullable DirectoryChange writeOff;
  private String warning;

  LossPlan(
      Command.AcceptLoss loss, SurveyAnalysis survey, Directory directory, AppVersions versions) {
    this.loss = loss;
    this.survey = survey;
    this.directory = directory;
    this.versions = versions;
    this.warning = lossWarning(loss.lost());
    survey.stalls().stream()
        .filter(stall -> !stall.board().isDirectory() && stall.awaitsLossOf(loss.lost()))
        .forEach(this::add);
  }

  static String lossWarning(List<ServerId> lost) {
    return LOSS_WARNING.formatted(lost.isEmpty() ? "absent servers" : lost);
  }

  static String survivorsNote(List<ServerId> survivors, Report.Replica best) {
    return SURVIVORS.formatted(
        best.group() == DirectoryApp.GROUP.number() ? "The directory" : "It",
        survivors,
        best.seq());
  }

  /** Returns the boards that the plan changes, as the directory listed them after the survey. */
  List<BoardEntry> boards() {
    return boards;
  }

  /** Returns one change, unless there are more boards than an edit of the directory can hold. */
  List<DirectoryChange> changes() {
    return writeOff != null ? List.of(writeOff) : BoardEras.changesFor(issues);
  }

  /** Says why the plan changes no board. */
  String whyEmpty() {
    return obstacles.isEmpty()
        ? SurveyAnalysis.noneWaits(loss.board(), loss.lost())
        : "board " + obstacles.get(0);
  }

  String warning() {
    return warning + notes();
  }

  /** Returns what the operator must know beyond the usual warning. */
  String notes() {
    return (fromFrozenCopies.isEmpty() ? "" : EARLIER_ERA.formatted(inBrief(fromFrozenCopies)))
        + (withPartialHistory.isEmpty()
            ? ""
            : PARTIAL_HISTORY.formatted(inBrief(withPartialHistory)))
        + (obstacles.isEmpty()
            ? ""
            : " Left out are " + obstacles.size() + " boards; " + obstacles.get(0) + ".")
        + noteOfUnsure()
        + survey.noteOfMore(loss.board(), loss.lost());
  }

  List<UnsureEdits> unsure() {
    return unsure;
  }

  String noteOfUnsure() {
    int count = unsure.stream().mapToInt(UnsureEdits::count).sum();
    List<String> names = unsure.stream().map(UnsureEdits::board).toList();
    return (unsure.isEmpty() ? "" : UNSURE.formatted(count, inBrief(names)))
        + (withoutLists.isEmpty() ? "" : UNLISTED.formatted(inBrief(withoutLists)));
  }

  static String inBrief(List<String> names) {
    return names.get(0) + (names.size() > 1 ? " and " + (names.size() - 1) + " more boards" : "");
  }

  private void add(StalledBoard stall) {
    String name = stall.board().name();
    Optional<String> obstacle = survey.obstacleTo(stall, loss.lost());
    Optional<Report.Replica> best = stall.bestCopy();
    if (obstacle.isPresent()) {
      obstacles.add(name + obstacle.get());
    } else if (best.isPresent()
        && !loss.allowsUnsafeVersions()
        && versions.mayHaveUndeclaredVersions(stall.board())) {
      obstacles.add(name + UNSAFE_VERSIONS);
    } else if (best.isPresent()) {
      goOnFrom(best.get(), stall);
    } else if (name.equals(loss.board())
        && loss.lost().containsAll(ServerId.hostsOf(stall.roster()))) {
      writeOff(stall);
    } else {
      obstacles.add(
          "%s has no copy left: to delete it, name it, and all of %s as lost"
              .formatted(name, stall.roster()));
    }
  }

  private void goOnFrom(Report.Replica best, StalledBoard stall) {
    BoardEntry board = stall.board();
    List<ServerId> survivors = survey.survivorsOf(stall, loss.lost(), best);
    var issue =
        new IssueEras.Issue(
            board.group(),
            board.roster().epoch(),
            stall.highestEra(),
            survivors,
            stall.leftOutBy(survivors, best),
            survey.incarnationOf(best.server()),
            best.logEra());
    Optional<String> obstacle = new BoardEras(directory).obstacleTo(board, issue);
    if (obstacle.isPresent()) {
      obstacles.add(board.name() + obstacle.get());
      return;
    }
    if (stall.hasGivenUpWrite() && isIssuedAlready(board.roster(), issue)) {
      obstacles.add(board.name() + " is about to begin its new era");
      return;
    }
    List<Report.Replica> sources = stall.sourcesAmong(survivors, best);
    var logged =
        UnsureEdits.ofAll(
            board.name(), sources.stream().flatMap(it -> Stream.ofNullable(it.unsure())).toList());
    boolean isListed = sources.stream().allMatch(it -> it.unsure() != null);
    if (loss.isOnlyIfSure() && (logged.count() > 0 || !isListed)) {
      obstacles.add(board.name() + NOT_SURE);
      return;
    }
    if (logged.count() > 0) {
      unsure.add(logged);
    }
    if (!isListed) {
      withoutLists.add(board.name());
    }
    if (sources.stream().allMatch(it -> isCopying(it) || it.seq() < best.seq())) {
      withPartialHistory.add(board.name());
    }
    boards.add(board);
    issues.add(issue);
    if (!stall.isEraPending() && stall.frozen().contains(best.server())) {
      fromFrozenCopies.add(board.name());
    }
    if (board.name().equals(loss.board())) {
      warning += survivorsNote(survivors, best);
    }
  }

  /** Several servers ask for such an era, and a second one would freeze the first as it begins. */
  private static boolean isIssuedAlready(Roster listed, IssueEras.Issue issue) {
    return listed.isDecreed()
        && listed.isStartedBy(issue.starter())
        && listed.continues(issue.sourceEra())
        && listed.servers().equals(issue.survivors());
  }

  private static boolean isCopying(Report.Replica replica) {
    return replica.copying() != null && replica.copying().contains(replica.server());
  }

  private void writeOff(StalledBoard stall) {
    List<String> voters = survey.inDoubtAbout(loss.board());
    // A server that is silent may be at work behind a partition, even if it has been removed.
    boolean isFinal = !voters.isEmpty() && survey.silentPossibleHolders(stall).isEmpty();
    warning =
        LAST_COPY_WARNING.formatted(loss.lost())
            + (isFinal
                ? DOUBT_ENDS.formatted(voters)
                : MAY_RETURN
                    + (voters.isEmpty() ? "" : DOUBT_STAYS.formatted(voters, loss.board())));
    GroupId group = stall.board().group();
    // The target of a move need not be named, if it has just answered that it has no copy.
    List<ServerId> involved = stall.board().involved();
    Stream<ServerId> lostLanes = involved.stream().filter(it -> loss.lost().contains(it.host()));
    List<ServerId> without =
        Stream.of(loss.lost().stream(), lostLanes, survey.answeredAmong(involved))
            .flatMap(it -> it)
            .distinct()
            .toList();
    boards.add(stall.board());
    writeOff =
        isFinal
            ? new DirectoryChange.Abandon(group, without)
            : new DirectoryChange.WriteOff(group, without);
  }
}
