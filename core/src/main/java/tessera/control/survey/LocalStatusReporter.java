package tessera.control.survey;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Command;
import tessera.api.Command.Survey.Subject;
import tessera.api.Report;
import tessera.api.UnsureEdits;
import tessera.app.StateHash;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.HistoryCopier;
import tessera.board.UnsureEditLister;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.LocalAssignments;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Holding;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.liveness.FailureDetector;
import tessera.runtime.Clock;

/**
 * Reports this lane's state in a survey, and applies an operator's recovery orders to its replicas.
 * It contacts no other server.
 */
public final class LocalStatusReporter {
  private static final Logger LOG = LoggerFactory.getLogger(LocalStatusReporter.class);
  private static final Roster NO_ROSTER = new Roster(List.of());
  private static final long VOUCH_NANOS = MILLISECONDS.toNanos(500);
  private static final long VOUCH_AGAIN_NANOS = MILLISECONDS.toNanos(50);

  private static final int MAX_CUTS = 32;

  private final ServerId self;
  private final LocalAssignments assignments;
  private final DirectoryMirror mirror;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final Supplier<AuditCopies> auditCopies;
  private final Consumer<Runnable> afterSync;
  private final LatencyHistogram latencies;
  private final FailureDetector liveness;
  private final Clock clock;
  private final Counter viewsInstalled;

  public LocalStatusReporter(
      ServerId self,
      LocalAssignments assignments,
      DirectoryMirror mirror,
      ReplicaManager groups,
      BoardTable boards,
      Supplier<AuditCopies> auditCopies,
      Consumer<Runnable> afterSync,
      LatencyHistogram latencies,
      FailureDetector liveness,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.assignments = assignments;
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.auditCopies = auditCopies;
    this.afterSync = afterSync;
    this.latencies = latencies;
    this.liveness = liveness;
    this.clock = clock;
    metrics.gauge(
        "edit_wait_p99_microseconds",
        "Of the edits confirmed here in the last 5 to 10 s.",
        Metrics.Merge.MAX,
        latencies::p99Micros);
    this.viewsInstalled = metrics.counter("views_installed_total", "");
  }

  public Report.Findings examine(List<Subject> subjects) {
    var unsure = new UnsureEditLister();
    List<Report.Replica> replicas =
        subjects.isEmpty()
            ? troubled()
            : subjects.stream().map(it -> examine(it, unsure)).flatMap(Optional::stream).toList();
    List<Integer> tokens =
        boards.all().stream()
            .map(Board::group)
            .filter(Group::isSequencer)
            .map(group -> group.id().number())
            .toList();
    var vitals =
        new Report.Vitals(
            self,
            tokens.size(),
            latencies.editsPerSecond(),
            latencies.p99Micros(),
            viewsInstalled.value(),
            groups.lostCopies() + boards.frozen().size(),
            1,
            List.of(groups.incarnation()),
            null,
            null,
            isClosed(),
            boards.lacksRoom() ? List.of(self) : null,
            liveness.holdsOthersUp() ? List.of(new Report.SlowLane(self, tokens)) : null,
            liveness.vitals(self).busyPercent(),
            boards.historyPercent(),
            subjects.isEmpty() ? histories() : null);
    return new Report.Findings(List.of(vitals), replicas);
  }

  private Report.Histories histories() {
    return new Report.Histories(
        boards.isHistoryFull(),
        boards.all().stream()
            .flatMap(HistoryCopier::cutsOf)
            .sorted(Comparator.comparing(Report.Gap::board))
            .limit(MAX_CUTS)
            .toList(),
        boards.parkedHistories().groups().stream().map(GroupId::number).toList());
  }

  private boolean isClosed() {
    return mirror.directory().isBeingEmptied(self)
        && auditCopies.get().arePassedOn()
        && boards.parkedHistories().groups().stream().allMatch(this::hasNoBoard);
  }

  /** An excerpt lacks a board that this server has left, until the server has asked for it. */
  private boolean hasNoBoard(GroupId group) {
    Directory directory = mirror.directory();
    return directory.isWhole() ? directory.boardOf(group) == null : directory.isOrphan(group);
  }

  private List<Report.Replica> troubled() {
    // One sound replica shows that this server is not empty yet, to an asker whose directory lags.
    Stream<Board> sample =
        mirror.directory().isBeingEmptied(self)
            ? boards.all().stream().filter(board -> !isTroubled(board)).limit(1)
            : Stream.empty();
    return Stream.concat(
            Stream.concat(sample, boards.all().stream().filter(this::isTroubled))
                .map(board -> describe(board, null)),
            assignments.groups().stream()
                .filter(id -> boards.get(id) == null)
                .map(id -> missing(id, NO_ROSTER)))
        .toList();
  }

  private boolean isTroubled(Board board) {
    return !isWorking(board)
        || board.isInDoubt()
        || isUnrecorded(board)
        || !board.room().tooSmall().isEmpty()
        || !copyingIn(board.group()).isEmpty()
        || !board.group().unheard().isEmpty()
        || !HistoryCopier.gapsOf(board).isEmpty();
  }

  /** A guest may be on the roster by the time that the report is read. */
  private static List<ServerId> copyingIn(Group group) {
    return group.rosterAndGuests().stream()
        .filter(server -> group.holdingOf(server) == Holding.LACKING)
        .toList();
  }

  /** Whether the directory, as far as this server knows, has yet to hear that it is a member. */
  private boolean isUnrecorded(Board board) {
    BoardEntry entry = mirror.directory().boardOf(board.group().id());
    return entry == null || !entry.roster().contains(self);
  }

  private Optional<Report.Replica> examine(Subject subject, UnsureEditLister unsure) {
    var id = new GroupId(subject.group());
    Board board = boards.get(id);
    if (board != null) {
      return Optional.of(describe(board, isWorking(board) ? null : unsure.listOf(board)));
    }
    BoardEntry entry = mirror.directory().boardOf(id);
    Roster known =
        (entry == null ? NO_ROSTER : entry.roster())
            .orLater(groups.rosterInTombstone(id).orElse(NO_ROSTER));
    if (known.epoch() > subject.epoch()) {
      return Optional.of(missing(id, known));
    }
    return assignments.groups().contains(id)
        ? Optional.of(missing(id, NO_ROSTER))
        : Optional.empty();
  }

  /**
   * Applies a {@code vouch}. A replica that has resumed work or changed its roster since the survey
   * is skipped, and the answer lists only the others. The answer waits for a sync, so that a crash
   * cannot undo what was reported as done.
   */
  public void rescue(Command.Rescue rescue, Consumer<List<Command.Rescue.Order>> done) {
    List<Command.Rescue.Order> rescued = vouchFor(rescue.orders());
    if (!rescued.isEmpty()) {
      LOG.info("{} takes an operator's word for {} stalled boards", self, rescued.size());
    }
    repeat(
        rescued, clock.nanos() + VOUCH_NANOS, () -> afterSync.accept(() -> done.accept(rescued)));
  }

  /**
   * A vouch excuses only the admissions that peers show to be past, and they show none during a
   * view change, which the vouch itself may start. So it is repeated while the board waits. That
   * ends before the answer, after which the operator may start this server elsewhere.
   */
  private void repeat(List<Command.Rescue.Order> orders, long endNanos, Runnable then) {
    if (orders.isEmpty()) {
      then.run();
    } else {
      clock
          .timer(
              () -> repeat(clock.nanos() < endNanos ? vouchFor(orders) : List.of(), endNanos, then))
          .setAfter(VOUCH_AGAIN_NANOS);
    }
  }

  private List<Command.Rescue.Order> vouchFor(List<Command.Rescue.Order> orders) {
    var taken = new ArrayList<Command.Rescue.Order>();
    for (Command.Rescue.Order order : orders) {
      Board board = boards.get(new GroupId(order.group()));
      if (board != null
          && !isWorking(board)
          && board.group().roster().epoch() <= order.epoch()
          && board.group().vouch()) {
        taken.add(order);
      }
    }
    return taken;
  }

  public static boolean isWorking(Board board) {
    Group.Status status = board.group().status();
    return status == Group.Status.MEMBER || status == Group.Status.CHANGING_VIEW;
  }

  /**
   * Describes a replica that should be here but is not. A wiped server learns of a group from its
   * other members, unless they are gone too.
   */
  private Report.Replica missing(GroupId id, Roster known) {
    return new Report.Replica(
        self,
        "",
        id.number(),
        "catching_up",
        0,
        List.of(),
        null,
        0,
        StateHash.ZERO.toString(),
        known.epoch(),
        known.servers(),
        List.of(self),
        List.of(),
        List.of(),
        0,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** Such a replica is no copy. To go on from it would be to go on without the board. */
  private boolean hasNeverArrived(Group group) {
    return group.hasOnlyViews()
        && !group.lacksMemoryAt(self)
        && !group.id().equals(DirectoryApp.GROUP);
  }

  private String statusOf(Group group) {
    if (group.isFrozen()) {
      return Report.Replica.FROZEN;
    } else if (group.hasGivenUpWrite() && !group.lacksMemoryAt(self)) {
      return Report.Replica.WRITE_GIVEN_UP;
    }
    return group.lacksMemoryAt(self)
        ? Report.Replica.SHORT_OF_MEMORY
        : group.status().name().toLowerCase(Locale.ROOT);
  }

  private Report.Replica describe(Board board, @Nullable UnsureEdits unsure) {
    Group group = board.group();
    group.deliverDeferred();
    if (!isWorking(board) && hasNeverArrived(group)) {
      return missing(group.id(), group.roster());
    }
    return new Report.Replica(
        self,
        board.name(),
        group.id().number(),
        statusOf(group),
        group.view().number(),
        group.view().members().stream().map(Member::server).toList(),
        group.sequencer(),
        board.storedSeq(),
        board.hash().toString(),
        group.roster().epoch(),
        group.roster().servers(),
        isWorking(board) ? List.of() : group.waitingFor(),
        isWorking(board) ? List.of() : group.supplanted(),
        board.doubts(),
        group.logEra(),
        copyingIn(group),
        group.unheard(),
        HistoryCopier.gapsOf(board),
        board.room().tooSmall(),
        unsure,
        (!isWorking(board) && group.hasOldDisk()) ? true : null);
  }
}
