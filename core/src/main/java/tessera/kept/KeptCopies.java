package tessera.kept;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.HistoryGaps;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.CopyRoom;
import tessera.base.Formats;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.history.HistoryPage;
import tessera.board.history.KeptHistory;
import tessera.board.history.Replayer;
import tessera.board.machine.BoardRefusals;
import tessera.directory.DirectoryApp;
import tessera.discovery.BoardResolver;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCopies;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * This server's kept copies: it lists them, reads them and deletes them, and asks nobody for that.
 *
 * <p>A replica that was declared lost is a kept copy from the moment when it is set aside. Each is
 * then read through once, which tells its {@code seq} and lets a {@link RedundancyCheck} begin.
 * Only a release is stored, so a restart repeats both for the copies that are left.
 *
 * <p>A frozen replica counts as one too, and is read from its own log. Its state in memory would
 * not do: that lacks the entries which it has logged but not delivered, and a restarted replica may
 * not show it at all.
 */
public final class KeptCopies {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCopies.class);

  /** A request is refused after this long, but its replay goes on for the client's next try. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private static final long REEXAMINATION_NANOS = MINUTES.toNanos(1);
  private static final long FIRST_RETRY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_RETRY_NANOS = MINUTES.toNanos(10);

  private final ServerId self;
  private final SetAsideCopies setAside;
  private final FrozenLogs frozen;
  private final RedundancyCheck redundancy;
  private final CoveredCopies covered;
  private final CopyHistories histories;
  private final Consumer<Runnable> afterSync;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final CopyReader reader;
  private final Clock.Timer examinationTimer;
  private final Map<String, LocalCopy> byName = new LinkedHashMap<>();
  private Consumer<Runnable> afterRecorded = Runnable::run;
  private final List<Runnable> listeners = new ArrayList<>();

  /** The copies that were deleted or found redundant, by name, until they expire. */
  private final Map<String, SetAsideCopy> released = new LinkedHashMap<>();

  /** They are examined one by one, so that a client's read waits behind one of them at most. */
  private final ArrayDeque<LocalCopy> unexamined = new ArrayDeque<>();

  /**
   * Finds the copies in the log, and follows those that are made later.
   *
   * @param roomBytes gives the heap that a replay may take
   */
  public KeptCopies(
      ServerId self,
      SetAsideCopies setAside,
      FrozenLogs frozen,
      Replayer replayer,
      RedundancyCheck redundancy,
      LongSupplier roomBytes,
      CopyRoom copyRoom,
      Consumer<Runnable> afterSync,
      TimeoutQueue deadlines,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.setAside = setAside;
    this.frozen = frozen;
    this.redundancy = redundancy;
    this.covered = new CoveredCopies(setAside, redundancy, clock);
    List<SetAsideCopy> expiring = setAside.followExpiring(this::onDropped);
    expiring.forEach(this::noteRelease);
    this.histories = new CopyHistories(expiring, frozen.boards(), frozen.log());
    this.afterSync = afterSync;
    this.deadlines = deadlines;
    this.clock = clock;
    this.reader =
        new CopyReader(
            setAside, replayer, roomBytes, copyRoom, this::onReadThrough, clock, metrics);
    this.examinationTimer = clock.timer(this::examineFirst);
    setAside.useLabels(this::labelOf);
    setAside.followLost(this::onSetAside);
    frozen.follow(this::onChanged);
  }

  /** Sets what runs an action once the directory knows this lane's copies, or has not answered. */
  void useRecord(Consumer<Runnable> other) {
    afterRecorded = other;
  }

  /** Lists the copies once they are on record, so that one which was shown stays listed. */
  void list(Consumer<Report.Copies> done) {
    afterRecorded.accept(() -> done.accept(listNow()));
  }

  private Report.Copies listNow() {
    updateFrozen("");
    return new Report.Copies(byName.values().stream().map(this::describe).toList());
  }

  private Report.KeptCopy describe(LocalCopy kept) {
    return kept.describe(self)
        .withNote(frozen.log().format() >= Formats.COPY_NOTES ? kept.note(reader.isStuck()) : null);
  }

  /**
   * Has the deleted copies too, but no replica that is a copy only for as long as a fence lasts.
   */
  List<Report.KeptCopy> listLasting() {
    updateFrozen("");
    return Stream.concat(
            byName.values().stream()
                .filter(kept -> !kept.copy.isInPlace() || frozen.isSuperseded(kept.copy.group()))
                .map(this::describe),
            released.keySet().stream()
                .filter(this::hasDeleted)
                .map(name -> Report.KeptCopy.deleted(name, self)))
        .toList();
  }

  /** Names the copies that should be on several servers. */
  List<String> namesToSpread() {
    updateFrozen("");
    boolean spreadsFrozen = frozen.log().format() >= Formats.DUPLICATED_FROZEN;
    return byName.values().stream()
        .filter(
            it -> !it.copy.isInPlace() || (spreadsFrozen && frozen.isSuperseded(it.copy.group())))
        .map(it -> it.name)
        .toList();
  }

  /** Returns an empty history for a copy that is about to arrive. */
  KeptHistory newHistoryOf(SetAsideCopy copy) {
    KeptHistory history = histories.of(copy);
    history.release();
    return history;
  }

  boolean hasDeleted(String name) {
    SetAsideCopy copy = released.get(name);
    return copy != null && copy.cause() == SetAsideCopy.Cause.DELETED;
  }

  /** Whether this lane has the copy, or has a reason of its own not to want it. */
  boolean knows(String name) {
    return has(name) || released.containsKey(name);
  }

  /** Answers a {@link Command.CheckCopy}, once what it says is on the disk. */
  void check(String name, boolean isStaying, Consumer<Answer> answer) {
    LocalCopy kept = find(name);
    Answer held =
        kept != null && isStaying
            ? kept.atLeast()
            : knows(name)
                ? Report.CopyHeld.nothing(kept == null && !hasDeleted(name))
                : BoardResolver.noSuchBoard(name);
    afterSync.accept(() -> answer.accept(held));
  }

  /** Reads a copy through again, and compares it with its board, unless that was done just now. */
  void reexamine(LocalCopy kept) {
    if (!kept.isUnexamined && clock.nanos() - kept.examinedNanos > REEXAMINATION_NANOS) {
      examine(kept);
    }
  }

  /** Adds an action that runs whenever {@link #listLasting} may have changed. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void onChanged() {
    listeners.forEach(Runnable::run);
  }

  boolean has(String name) {
    return find(name) != null;
  }

  @Nullable LocalCopy find(String name) {
    LocalCopy known = byName.get(name);
    if (known == null ? KeptCopyName.mayBeOn(name, self) : known.copy.isInPlace()) {
      updateFrozen(KeptCopyName.originalIn(name));
    }
    return byName.get(name);
  }

  /** Looks at the replicas of the boards whose names begin so. */
  private void updateFrozen(String prefix) {
    Map<String, GroupId> now = frozen.byName(prefix);
    byName
        .values()
        .removeIf(
            kept ->
                kept.copy.isInPlace()
                    && kept.copy.name().startsWith(prefix)
                    && !now.containsKey(kept.name));
    now.forEach(
        (name, group) -> {
          if (!byName.containsKey(name)) {
            add(name, frozen.describe(group));
          }
        });
  }

  /** Serves a read, a request for history or a deletion. It answers exactly once. */
  void serve(String name, Request request, Consumer<Answer> answer) {
    LocalCopy kept = find(name);
    if (kept == null) {
      // Until its release is on disk, a crash would bring the copy back.
      afterSync.accept(() -> answer.accept(BoardResolver.noSuchBoard(name)));
    } else if (request instanceof Command.Delete && kept.copy.isInPlace()) {
      answer.accept(
          new Answer.Invalid(
              Answer.Invalid.Reason.NOT_POSSIBLE,
              name + " is a frozen replica, from which its board may yet have to go on"));
    } else if (request instanceof Command.Delete) {
      release(kept, SetAsideCopy.Cause.DELETED, 0);
      afterSync.accept(() -> answer.accept(deleted(name)));
    } else if (request instanceof Request.History history) {
      readHistory(kept, history, false, new PatientAnswer(name, answer));
    } else if (request instanceof Command.BorrowEdits borrow) {
      Request.History page = kept.pageFor(borrow);
      if (page == null) {
        // Another of the copy's servers may have more of it.
        answer.accept(RoutingRefusals.catchingUp(name + " has none of those edits on " + self));
      } else {
        readHistory(kept, page, true, new PatientAnswer(name, answer));
      }
    } else {
      submit(kept, request, new PatientAnswer(name, answer));
    }
  }

  static Answer deleted(String name) {
    return new Report.Accepted(name + " is deleted");
  }

  private void readHistory(
      LocalCopy kept, Request.History request, boolean withBases, Consumer<Answer> answer) {
    CopySummary summary = kept.summary;
    if (summary == null) {
      submit(
          kept,
          new Request.Barrier(kept.name),
          given -> {
            if (kept.summary == null) {
              answer.accept(given);
            } else {
              readHistory(kept, request, withBases, answer);
            }
          });
    } else if (request.after() > summary.seq()) {
      answer.accept(Answer.Invalid.aheadOf(summary.seq()));
    } else if (summary.jumps().skipGapsAfter(request.after()) < kept.historyAfter(summary)) {
      answer.accept(HistoryGaps.ofCopy(kept.name, kept.historyAfter(summary)));
    } else if (summary.hasCheckpointedEditsAfter(request.after())) {
      kept.history.read(
          kept.name,
          summary.jumps(),
          request.after(),
          summary.checkpointSeq(),
          request.limit(),
          page -> answer.accept(answerOf(page, kept.name, withBases)));
    } else {
      submit(kept, request, answer);
    }
  }

  private static Answer answerOf(HistoryPage page, String name, boolean withBases) {
    return switch (page.outcome()) {
      case FOUND ->
          new Answer.Edits(page.events(), withBases ? page.bases() : Map.of(), Answer.Edits.END);
      case UNREADABLE ->
          BoardRefusals.overloaded("the history of " + name + " cannot be read just now");
      case GONE, MISSING ->
          new Answer.Invalid(
              Answer.Invalid.Reason.GONE, "that part of the history of " + name + " is damaged");
    };
  }

  private void submit(LocalCopy kept, Request request, Consumer<Answer> answer) {
    LongUnaryOperator renumbering =
        kept.summary == null ? LongUnaryOperator.identity() : kept.summary.renumbering();
    // The log of a replica that was set aside meanwhile may already be its successor's.
    Consumer<Answer> unlessMoved =
        given ->
            answer.accept(
                kept.copy.isInPlace() && !kept.equals(find(kept.name))
                    ? RoutingRefusals.catchingUp(kept.name + " has just been set aside")
                    : given);
    reader.submit(new CopyReader.Job(kept.name, kept.copy, renumbering, request, unlessMoved));
  }

  /** A frozen replica keeps its name when it is set aside, since its duplicates have that name. */
  private String labelOf(GroupId group) {
    LocalCopy listed = byName.get(frozen.nameOf(group));
    return listed != null
            && listed.copy.isInPlace()
            && frozen.log().format() >= Formats.DUPLICATED_FROZEN
        ? listed.name
        : "";
  }

  private void onSetAside(SetAsideCopy copy) {
    String identity = copy.number() + "/" + copy.group().number() + "/" + copy.wallMillis();
    // Sectors that recover can bring back a copy of which this lane has since got a duplicate.
    LocalCopy namesake = byName.get(copy.label());
    boolean isNamed = !copy.label().isEmpty() && (namesake == null || namesake.copy.isInPlace());
    add(isNamed ? copy.label() : KeptCopyName.of(self, identity, copy.name()), copy);
    onChanged();
  }

  private void add(String name, SetAsideCopy copy) {
    var kept = new LocalCopy(name, copy, histories.of(copy));
    released.remove(name);
    if (!isOfDirectory(kept.copy)) {
      byName.put(kept.name, kept);
      LOG.info("A superseded replica of {} can be read as {}", kept.copy.name(), kept.name);
    }
    examine(kept);
  }

  private void examine(LocalCopy kept) {
    kept.isUnexamined = true;
    kept.examinedNanos = clock.nanos();
    unexamined.add(kept);
    if (unexamined.size() == 1) {
      examinationTimer.setAfter(0);
    }
  }

  /** Such a copy has no edits of users. Its boards are adopted from their own replicas. */
  private static boolean isOfDirectory(SetAsideCopy copy) {
    return copy.group().equals(DirectoryApp.GROUP);
  }

  private void examineFirst() {
    LocalCopy kept = unexamined.getFirst();
    if (isOfDirectory(kept.copy)) {
      setAside.release(kept.copy, SetAsideCopy.Cause.REDUNDANT, 0);
    }
    if (kept.equals(byName.get(kept.name)) && kept.isUnexamined) {
      submit(
          kept,
          new Request.Barrier(kept.name),
          unused -> {
            retryIfUnread(kept);
            onExamined();
          });
    } else {
      onExamined();
    }
  }

  /** A full disk may have moved its frames, or the server may have lacked the memory. */
  private void retryIfUnread(LocalCopy kept) {
    if (kept.isUnexamined) {
      long pauseNanos =
          Math.min(FIRST_RETRY_NANOS << Math.min(kept.failures++, 16), MAX_RETRY_NANOS);
      deadlines.after(
          pauseNanos,
          () -> {
            if (kept.isUnexamined && kept.equals(byName.get(kept.name))) {
              examine(kept);
            }
          });
      onChanged();
    }
  }

  private void onExamined() {
    unexamined.removeFirst();
    if (!unexamined.isEmpty()) {
      examinationTimer.setAfter(0);
    }
  }

  private void onReadThrough(CopyReader.Job job, CopySummary summary) {
    String name = job.name();
    LocalCopy kept = find(name);
    if (kept != null
        && kept.copy.equals(job.copy())
        && (kept.isUnexamined || requireNonNull(kept.summary).logBytes() != summary.logBytes())) {
      kept.isUnexamined = false;
      kept.failures = 0;
      kept.summary = summary.withoutEdits();
      onChanged();
      HistoryCoverage.Source own = (request, answer) -> serve(name, request, answer);
      if (!kept.copy.isInPlace()) {
        redundancy.begin(
            summary,
            new HistoryCoverage(summary, kept.historyAfter(summary), own, clock),
            era -> {
              release(kept, SetAsideCopy.Cause.REDUNDANT, era);
              covered.watch();
            });
      }
    }
  }

  /** Even a deletion only lets the copy expire, since no command destroys a last copy at once. */
  void release(LocalCopy kept, SetAsideCopy.Cause cause, int coveringEra) {
    if (byName.remove(kept.name, kept)) {

      noteRelease(
          setAside.release(kept.copy.named(kept.original(), kept.name), cause, coveringEra));
      onChanged();
    }
  }

  private void onDropped(SetAsideCopy copy) {
    histories.onDropped(copy);
    SetAsideCopy known = released.get(copy.label());
    if (known != null && known.number() == copy.number()) {
      released.remove(copy.label());
      onChanged();
    }
  }

  private void noteRelease(SetAsideCopy copy) {
    if (!copy.label().isEmpty() && copy.cause() != SetAsideCopy.Cause.REPLACED) {
      released.put(copy.label(), copy);
    }
  }

  /** Passes on the reader's answer or, if that takes too long, a refusal. */
  private final class PatientAnswer implements Consumer<Answer> {
    private final TimeoutQueue.Deadline deadline;
    private @Nullable Consumer<Answer> answer;

    PatientAnswer(String name, Consumer<Answer> answer) {
      this.answer = answer;
      this.deadline =
          deadlines.after(
              PATIENCE_NANOS,
              () -> accept(RoutingRefusals.catchingUp(self + " is still reading " + name)));
    }

    @Override
    public void accept(Answer given) {
      Consumer<Answer> waiting = answer;
      answer = null;
      deadline.cancel();
      if (waiting != null) {
        waiting.accept(given);
      }
    }
  }
}
