package tessera.kept;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.app.App;
import tessera.base.CopyRoom;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.history.HistoryPage;
import tessera.board.history.KeptHistory;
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
 * <p>A frozen replica counts as one too, under another name, and is read from its own log. Its
 * state in memory would not do: that lacks the entries which it has logged but not delivered, and a
 * restarted replica may not show it at all.
 */
public final class KeptCopies {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCopies.class);

  /** A request is refused after this long, but its replay goes on for the client's next try. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final class Kept {
    final String name;
    final SetAsideCopy copy;
    final KeptHistory history;
    @Nullable CopySummary summary;

    Kept(String name, SetAsideCopy copy) {
      this.history = histories.of(copy);
      this.name = name;
      this.copy = copy;
    }

    long historyAfter(CopySummary known) {
      return history.after(known.jumps(), known.checkpointSeq());
    }

    /** A replica that restarted before it knew its first message to be safe had no name. */
    String original() {
      return copy.name().isEmpty() && summary != null ? summary.board() : copy.name();
    }
  }

  private final ServerId self;
  private final SetAsideCopies setAside;
  private final FrozenLogs frozen;
  private final RedundancyCheck redundancy;
  private final RedoOffers offers;
  private final CoveredCopies covered;
  private final CopyHistories histories;
  private final Consumer<Runnable> afterSync;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final CopyReader reader;
  private final Clock.Timer examinationTimer;
  private final Map<String, Kept> byName = new LinkedHashMap<>();
  private Runnable listener = () -> {};

  /** They are examined one by one, so that a client's read waits behind one of them at most. */
  private final ArrayDeque<Kept> unexamined = new ArrayDeque<>();

  /**
   * Finds the copies in the log, and follows those that are made later.
   *
   * @param roomBytes gives the heap that a replay may take
   */
  public KeptCopies(
      ServerId self,
      SetAsideCopies setAside,
      FrozenLogs frozen,
      List<App> apps,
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
    this.offers =
        new RedoOffers(
            self, redundancy.resolver(), redundancy.router(), deadlines, frozen.log()::format);
    this.covered = new CoveredCopies(setAside, redundancy, clock);
    this.histories = new CopyHistories(setAside, frozen.boards(), frozen.log());
    this.afterSync = afterSync;
    this.deadlines = deadlines;
    this.clock = clock;
    this.reader =
        new CopyReader(setAside, apps, roomBytes, copyRoom, this::onReadThrough, clock, metrics);
    this.examinationTimer = clock.timer(this::examineFirst);
    setAside.followLost(this::onSetAside);
    frozen.follow(() -> listener.run());
  }

  /** Replaces the deterministic worker. */
  public void useWorker(Worker worker) {
    reader.useWorker(worker);
  }

  public Report.Copies list() {
    updateFrozen("");
    return new Report.Copies(byName.values().stream().map(this::describe).toList());
  }

  /** Leaves out the replicas that count as copies only for as long as a fence lasts. */
  List<Report.KeptCopy> listLasting() {
    updateFrozen("");
    return byName.values().stream()
        .filter(kept -> !kept.copy.isInPlace() || frozen.isSuperseded(kept.copy.group()))
        .map(this::describe)
        .toList();
  }

  /** Sets what runs whenever {@link #listLasting} may have changed. */
  void useListener(Runnable other) {
    listener = other;
  }

  boolean has(String name) {
    return find(name) != null;
  }

  private @Nullable Kept find(String name) {
    Kept known = byName.get(name);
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
            add(new Kept(name, frozen.describe(group)));
          }
        });
  }

  /** Serves a read, a request for history or a deletion. It answers exactly once. */
  void serve(String name, Request request, Consumer<Answer> answer) {
    Kept kept = find(name);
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
      readHistory(kept, history, new PatientAnswer(name, answer));
    } else {
      submit(kept, request, new PatientAnswer(name, answer));
    }
  }

  static Answer deleted(String name) {
    return new Report.Accepted(name + " is deleted");
  }

  private void readHistory(Kept kept, Request.History request, Consumer<Answer> answer) {
    CopySummary summary = kept.summary;
    if (summary == null) {
      submit(
          kept,
          new Request.Barrier(kept.name),
          given -> {
            if (kept.summary == null) {
              answer.accept(given);
            } else {
              readHistory(kept, request, answer);
            }
          });
    } else if (request.after() < kept.historyAfter(summary)) {
      answer.accept(
          new Answer.Invalid(
              Answer.Invalid.Reason.GONE,
              "the history of " + kept.name + " begins after seq " + kept.historyAfter(summary)));
    } else if (summary.hasCheckpointedEditsAfter(request.after())) {
      kept.history.read(
          kept.name,
          summary.jumps(),
          request.after(),
          summary.checkpointSeq(),
          request.limit(),
          page -> answer.accept(answerOf(page, kept.name)));
    } else {
      submit(kept, request, answer);
    }
  }

  private static Answer answerOf(HistoryPage page, String name) {
    return switch (page.outcome()) {
      case FOUND -> new Answer.Edits(page.events());
      case UNREADABLE ->
          BoardRefusals.overloaded("the history of " + name + " cannot be read just now");
      case GONE, MISSING ->
          new Answer.Invalid(
              Answer.Invalid.Reason.GONE, "that part of the history of " + name + " is damaged");
    };
  }

  private void submit(Kept kept, Request request, Consumer<Answer> answer) {
    LongUnaryOperator renumbering =
        kept.summary == null ? LongUnaryOperator.identity() : kept.summary.renumbering();
    reader.submit(new CopyReader.Job(kept.name, kept.copy, renumbering, request, answer));
  }

  private void onSetAside(SetAsideCopy copy) {
    String identity = copy.number() + "/" + copy.group().number() + "/" + copy.wallMillis();
    add(new Kept(KeptCopyName.of(self, identity, copy.name()), copy));
    listener.run();
  }

  private void add(Kept kept) {
    if (!isOfDirectory(kept.copy)) {
      byName.put(kept.name, kept);
      LOG.info("A superseded replica of {} can be read as {}", kept.copy.name(), kept.name);
    }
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
    Kept kept = unexamined.getFirst();
    if (isOfDirectory(kept.copy)) {
      setAside.release(kept.copy, SetAsideCopy.Cause.REDUNDANT, 0);
    }
    if (byName.containsKey(kept.name) && kept.summary == null) {
      submit(kept, new Request.Barrier(kept.name), unused -> onExamined());
    } else {
      onExamined();
    }
  }

  private void onExamined() {
    unexamined.removeFirst();
    if (!unexamined.isEmpty()) {
      examinationTimer.setAfter(0);
    }
  }

  private void onReadThrough(String name, CopySummary summary) {
    Kept kept = byName.get(name);
    if (kept != null && kept.summary == null) {
      kept.summary = summary.withoutEdits();
      listener.run();
      HistoryCoverage.Source own = (request, answer) -> serve(name, request, answer);
      offers.begin(kept.copy.group(), summary, own, () -> kept.equals(find(name)));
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
  private void release(Kept kept, SetAsideCopy.Cause cause, int coveringEra) {
    if (byName.remove(kept.name, kept)) {
      setAside.release(kept.copy.named(kept.original()), cause, coveringEra);
      listener.run();
    }
  }

  private Report.KeptCopy describe(Kept kept) {
    CopySummary summary = kept.summary;
    return new Report.KeptCopy(
        kept.name,
        kept.original(),
        self,
        summary == null ? "" : summary.app(),
        summary == null ? null : summary.seq(),
        summary == null ? null : kept.historyAfter(summary),
        kept.copy.bytes(),
        kept.copy.isInPlace() ? null : kept.copy.wallMillis());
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
