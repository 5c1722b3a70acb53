package tessera.catalog;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogAnswer.FeedHeads.Routes;
import tessera.api.CatalogRequest;
import tessera.api.FeedCursor;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.api.SurveyMark;
import tessera.base.ClusterId;
import tessera.base.Counter;
import tessera.base.Formats;
import tessera.directory.DirectoryMirror;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Serves the consumers of the feed that have come to this lane. A request first tries the keeper's
 * last survey. Only a survey that began after the request can justify an empty page.
 */
final class FeedRequests {
  /** A page that is being filled may take a few times its size, so only some are at a time. */
  private static final long HEAP_PER_PASS = 16L * FeedPass.PAGE_BYTES;

  private static final int MAX_PASSES = 8;
  private static final long HEAP_PER_PLACE = 2_048;

  /** A request that waits looks again after this long, or with the next survey after that. */
  private static final long POLL_NANOS = MILLISECONDS.toNanos(100);

  /** A request that waits begins no look with less time than this left. */
  private static final long LAST_LOOK_NANOS = MILLISECONDS.toNanos(700);

  private final DirectoryMirror mirror;
  private final FeedReads reads;
  private final FleetCalls keeper;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final long maxPasses;
  private final FeedPlaces places;
  private final Map<Call, CatalogAnswer.FeedHeads> awaitingPass = new LinkedHashMap<>();

  /**
   * The survey that each recent page has used up, by its cursor's fingerprint. The next request
   * then waits for another, and the keeper need not send the same heads twice.
   */
  private final Map<Long, SurveyMark> usedUp = new LinkedHashMap<>();

  private int passes;

  FeedRequests(
      DirectoryMirror mirror,
      FeedReads reads,
      FleetCalls keeper,
      ServerHeap heap,
      TimeoutQueue deadlines,
      Clock clock) {
    this.mirror = mirror;
    this.reads = reads;
    this.keeper = keeper;
    this.deadlines = deadlines;
    this.clock = clock;
    long laneBytes = heap.bytes() / heap.lanes();
    this.maxPasses = Math.max(2, Math.min(MAX_PASSES, laneBytes / HEAP_PER_PASS));
    this.places = new FeedPlaces(laneBytes / HEAP_PER_PLACE, clock);
  }

  /** Answers exactly once, by the deadline. */
  void submit(CatalogRequest.Changes request, long deadlineNanos, Consumer<Answer> answer) {
    FeedCursor given = request.cursor();
    String misfit = given == null ? null : misfitOf(given, request.selection());
    if (misfit != null) {
      answer.accept(
          new Answer.Invalid(Answer.Invalid.Reason.BAD_CURSOR, "that cursor is " + misfit));
    } else {
      new Call(request, deadlineNanos, answer).begin();
    }
  }

  private static Answer tooManyFeeds() {
    return RoutingRefusals.overloaded("this server has too many feeds; try another");
  }

  private static long fingerprintOf(BoardSelection selection, FeedCursor cursor) {
    long seqs = cursor.places().values().stream().mapToLong(FeedCursor.Place::seq).sum();
    return ((long) selection.hashCode() << Integer.SIZE) + seqs;
  }

  private @Nullable String misfitOf(FeedCursor cursor, BoardSelection selection) {
    if (cursor.lineage() != lineage()) {
      return "from another cluster";
    } else if (!cursor.glob().equals(selection.glob())) {
      return "for other \"boards\"";
    }
    return selection.part().isWithin(cursor.part())
        ? null
        : "for the part [%d, %d], which does not include this one"
            .formatted(cursor.part().index(), cursor.part().count());
  }

  private boolean isFormatNew() {
    return mirror.directory().format() >= Formats.RELAYED_FEED;
  }

  private int lineage() {
    return ClusterId.lineageOf(mirror.directory().cluster());
  }

  private void startPasses() {
    while (passes < maxPasses && !awaitingPass.isEmpty()) {
      Call call =
          Collections.min(awaitingPass.keySet(), comparingLong(it -> places.shareOf(it.subject())));
      call.pass(requireNonNull(awaitingPass.remove(call)));
    }
  }

  private final class Call implements FeedPlaces.Holder {
    private final CatalogRequest.Changes request;
    private final BoardSelection selection;
    private final long deadlineNanos;
    private final long waitEndNanos;
    private final Consumer<Answer> answer;
    private TimeoutQueue.@Nullable Deadline queueTimeout;
    private @Nullable FeedCursor cursor;

    private final Presents presents = new Presents(reads);

    /** The latest empty page that a fresh survey has justified. */
    private CatalogAnswer.@Nullable Page lastEmpty;

    /** The last page, if it was empty and heads like its own leave no board to be asked. */
    private CatalogAnswer.@Nullable Page settled;

    private SurveyMark mark = SurveyMark.NONE;
    private boolean hasLooked;
    private boolean isReading;
    private boolean isOver;
    private long stageBeganNanos = clock.nanos();

    Call(CatalogRequest.Changes request, long deadlineNanos, Consumer<Answer> answer) {
      this.request = request;
      this.selection = request.selection();
      this.deadlineNanos = deadlineNanos;
      this.waitEndNanos = clock.nanos() + MILLISECONDS.toNanos(request.waitMillis());
      this.answer = answer;
    }

    void begin() {
      FeedCursor given = request.cursor();
      if (!places.tryTake(this, given == null ? 0 : given.places().size())) {
        answer.accept(tooManyFeeds());
        return;
      }
      if (given != null) {
        var own = new TreeMap<>(given.places());
        if (!given.part().equals(selection.part())) {
          own.keySet().removeIf(board -> !selection.names(board));
        }
        cursor = cursorOf(given.nextBoard(), own);
        mark = requireNonNullElse(usedUp.remove(fingerprintOf(selection, cursor)), mark);
      }
      look();
    }

    @Override
    public String subject() {
      return request.subject();
    }

    @Override
    public boolean giveWay() {
      if (!isReading) {
        finish(tooManyFeeds());
      }
      return isOver;
    }

    private FeedCursor cursorOf(String nextBoard, SortedMap<String, FeedCursor.Place> own) {
      return new FeedCursor(lineage(), selection.glob(), selection.part(), nextBoard, own);
    }

    /** A first cursor notes which boards exist already, so it needs a fresh survey. */
    private void look() {
      if (isOver) {
        return;
      }
      Request question =
          isFormatNew()
              ? new CatalogRequest.FollowHeads(selection, cursor == null, mark, settled != null)
              : new CatalogRequest.ListHeads(selection, hasLooked || cursor == null);
      hasLooked = true;
      keeper.submit(question, deadlineNanos, this::onAnswer);
    }

    private void onAnswer(Answer given) {
      endStage(reads.metrics().headsMillis());
      if (isOver) {
        return;
      } else if (given instanceof CatalogAnswer.FeedHeads found) {
        onHeads(found);
      } else if (given instanceof CatalogAnswer.Heads heads) {
        onHeads(new CatalogAnswer.FeedHeads(heads, Routes.DIRECT, SurveyMark.NONE, false));
      } else {
        giveUp(given);
      }
    }

    private void endStage(Counter millis) {
      millis.add(NANOSECONDS.toMillis(clock.nanos()) - NANOSECONDS.toMillis(stageBeganNanos));
      stageBeganNanos = clock.nanos();
    }

    private void onHeads(CatalogAnswer.FeedHeads found) {
      CatalogAnswer.Heads heads = found.heads();
      mark = found.mark();
      if (found.isOmitted()) {
        onPage(requireNonNull(settled), heads);
      } else if (heads.entries().size() > FeedCursor.MAX_BOARDS / 2) {
        finish(
            new Answer.Invalid(
                Answer.Invalid.Reason.TOO_LARGE,
                "that is too many boards for one cursor; share them with \"part\""));
      } else if (!places.tryTake(this, heads.entries().size())) {
        giveUp(tooManyFeeds());
      } else if (cursor != null || !request.startsNow() || presents.areCompleteWith(heads)) {
        awaitingPass.put(this, found);
        queueTimeout = deadlines.at(deadlineNanos, this::onNoTurn);
        startPasses();
      } else if (deadlineNanos - clock.nanos() > LAST_LOOK_NANOS) {
        if (isFormatNew()) {
          presents.askTheRest(found);
        }
        deadlines.after(POLL_NANOS, this::look);
      } else {
        giveUp(
            RoutingRefusals.noMajority(
                "a feed cannot start \"now\" while one of its boards is unavailable; a listing"
                    + " names it"));
      }
    }

    private void onNoTurn() {
      giveUp(RoutingRefusals.overloaded("this server is reading too many feeds; try another"));
    }

    void pass(CatalogAnswer.FeedHeads found) {
      CatalogAnswer.Heads heads = found.heads();
      endStage(reads.metrics().queueMillis());
      requireNonNull(queueTimeout).cancel();
      if (cursor == null) {
        var first = new TreeMap<String, FeedCursor.Place>();
        for (CatalogAnswer.Heads.Entry entry : heads.entries()) {
          first.put(
              entry.board(), FeedCursor.Place.awaiting(presents.of(entry), request.startsNow()));
        }
        cursor = cursorOf("", first);
      }
      passes++;
      isReading = true;
      boolean isFirstPage = request.cursor() == null;
      var pass = new FeedPass(reads, deadlines, cursor, isFirstPage, found, deadlineNanos);
      pass.begin(
          selection,
          page -> {
            passes--;
            isReading = false;
            if (!page.events().isEmpty() && pass.hasUsedUpHeads()) {
              noteUsedUp(page);
            }
            endStage(reads.metrics().readMillis());
            settled = pass.isSettled() ? page : null;
            onPage(page, heads);
            if (!awaitingPass.isEmpty()) {
              deadlines.after(0, FeedRequests.this::startPasses);
            }
          });
    }

    private void noteUsedUp(CatalogAnswer.Page page) {
      usedUp.put(fingerprintOf(selection, page.cursor()), mark.forNextRequest());
      if (usedUp.size() > FeedPlaces.MAX_OPEN) {
        usedUp.remove(usedUp.keySet().iterator().next());
      }
    }

    private void onPage(CatalogAnswer.Page page, CatalogAnswer.Heads heads) {
      cursor = page.cursor();
      long leftNanos = deadlineNanos - clock.nanos();
      // A keeper that is cut off from the directory may never have heard of a new board.
      boolean isJustified = heads.isFresh() && heads.hasAllNames();
      lastEmpty = isJustified ? page : lastEmpty;
      if (!page.events().isEmpty() || (isJustified && clock.nanos() >= waitEndNanos)) {
        finish(page);
      } else if (!heads.isFresh()) {
        look();
      } else if (leftNanos > LAST_LOOK_NANOS) {
        deadlines.after(POLL_NANOS, this::look);
      } else {
        giveUp(HeadKeeper.namesUnknown());
      }
    }

    private void giveUp(Answer failure) {
      finish(lastEmpty != null ? lastEmpty : failure);
    }

    private void finish(Answer last) {
      reads.metrics().requests().increment();
      isOver = true;
      places.leave(this);
      if (awaitingPass.remove(this) != null) {
        requireNonNull(queueTimeout).cancel();
      }
      answer.accept(last);
    }
  }
}
