package tessera.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardHead;
import tessera.api.BoardSelection;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogAnswer.Run.End;
import tessera.api.CatalogRequest;
import tessera.api.EraMark;
import tessera.api.FeedCursor;
import tessera.api.FeedCursor.Place;
import tessera.api.FeedCursor.Stage;
import tessera.api.FeedEvent;
import tessera.api.FeedEvent.State.Reason;
import tessera.api.Report;
import tessera.board.machine.BoardRefusals;
import tessera.routing.Slices;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Fills one page of the feed from the boards whose heads show news. The boards take turns, and a
 * board's place moves only together with the events that the page gets.
 */
final class FeedPass {
  static final int PAGE_BYTES = 4 << 20;

  /** An edit is taken to have this size in a page, until it has been read. */
  private static final int USUAL_EDIT_BYTES = 400;

  private static final int MIN_EDITS_PER_TURN = 128;

  /** A member reads and sends these within one turn of its own, while its boards' edits wait. */
  private static final int MAX_EDITS_PER_TURN = 1_024;

  private static final int MAX_OPS_BYTES_PER_EDIT = 2 << 10;

  /**
   * The reads under way grow in steps, so that large answers show early and calls share datagrams.
   */
  private static final int FIRST_WINDOW = 8;

  private static final int WINDOW_GROWTH = 8;
  private static final int MAX_WINDOW = 128;

  /** A larger state is neither relayed nor given up, since it takes long to read again. */
  private static final long SMALL_STATE_BYTES = 256 << 10;

  /**
   * A page that has events waits no longer for one read. That is less than two surveys lie apart.
   */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(400);

  private static final long STATE_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** A page with events is sent after this long, even if it is not full. */
  private static final long FILL_NANOS = SECONDS.toNanos(1);

  private static final long EDITS_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long STATE_NANOS = MILLISECONDS.toNanos(3_500);

  /** More boards than this are silent because of an outage, and not because a server is late. */
  private static final int MAX_UNHEARD = 128;

  private static final int BOARDS_PER_SLICE = 2_048;

  /** No read begins this close to the deadline. */
  private static final long LAST_CALL_NANOS = MILLISECONDS.toNanos(100);

  /** One board's progress in this page. */
  private static final class Turn {
    final String board;

    /** Null if the survey did not list the board, which may then have been purged. */
    final @Nullable BoardHead head;

    final List<Report.Site> relay;

    /** The board is read up to here. Without its sequencer's head, the first read tells. */
    long endSeq;

    /** When the page stops waiting for the read that is under way. */
    long awaitedUntilNanos;

    /** How many boards were first asked before this one, or -1 until it has been. */
    int rank = -1;

    /** The state that it needs next, and why. It is null while edits can follow. */
    FeedEvent.State.@Nullable Reason stateReason;

    OptionalLong stateFrom = OptionalLong.empty();

    Turn(String board, @Nullable BoardHead head, List<Report.Site> relay) {
      this.relay = relay;
      this.board = board;
      this.head = head;
      this.endSeq = head == null ? 0 : head.seq();
    }

    boolean isUnheard() {
      return head != null && !head.isKnown();
    }

    void needState(Reason reason, OptionalLong from) {
      stateReason = reason;
      stateFrom = from;
    }
  }

  private final FeedReads reads;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final long deadlineNanos;
  private final FeedCursor cursor;
  private final boolean isFirstPage;
  private final SortedMap<String, Place> places;
  private final CatalogAnswer.Heads heads;
  private final CatalogAnswer.FeedHeads.Routes routes;
  private final long begunNanos;

  private final List<Turn> turns = new ArrayList<>();

  /** The boards that the surveys have missed. They are asked only if others are. */
  private final List<Turn> unheard = new ArrayList<>();

  private final ArrayDeque<Turn> queue = new ArrayDeque<>();
  private final Set<Turn> open = new LinkedHashSet<>();
  private final List<FeedEvent> events = new ArrayList<>();
  private final Set<String> unavailable = new TreeSet<>();

  /** The first board whose answer came too late for this page. */
  private @Nullable Turn passedOver;

  private int editsPerTurn = MAX_EDITS_PER_TURN;
  private int window = FIRST_WINDOW;
  private int ranks;
  private int smallAnswers;
  private long bytes;
  private long expectedBytes;
  private boolean isAdvancing;
  private boolean hasDoubtfulHead;
  private TimeoutQueue.@Nullable Deadline patience;

  /** This is null once the page has been given. */
  private @Nullable Consumer<CatalogAnswer.Page> done;

  /** The cursor's map of places becomes this object's to change, until it gives the page. */
  FeedPass(
      FeedReads reads,
      TimeoutQueue deadlines,
      FeedCursor cursor,
      boolean isFirstPage,
      CatalogAnswer.FeedHeads found,
      long deadlineNanos) {
    this.reads = reads;
    this.deadlines = deadlines;
    this.clock = reads.clock();
    this.cursor = cursor;
    this.isFirstPage = isFirstPage;
    this.places = cursor.places();
    this.heads = found.heads();
    this.routes = found.routes();
    this.deadlineNanos = deadlineNanos;
    this.begunNanos = clock.nanos();
  }

  /** Whether these heads leave no board to be asked, even if a fresh survey gives them again. */
  boolean isSettled() {
    return turns.isEmpty() && !hasDoubtfulHead;
  }

  /** Whether the page has everything that the heads have shown. */
  boolean hasUsedUpHeads() {
    return passedOver == null && queue.isEmpty();
  }

  /** Begins with the heads, which must be those of this selection. */
  void begin(BoardSelection selection, Consumer<CatalogAnswer.Page> onPage) {
    done = onPage;
    Slices.takeSteps(new Comparison(selection.matcher())::step, clock, this::takeTurns);
  }

  /** Goes through the heads and the places together, in the order of their names. */
  private final class Comparison {
    private final Predicate<String> isSelected;
    private final Iterator<Map.Entry<String, Place>> known = places.entrySet().iterator();
    private Map.@Nullable Entry<String, Place> place = known.hasNext() ? known.next() : null;
    private int index;

    Comparison(Predicate<String> isSelected) {
      this.isSelected = isSelected;
    }

    boolean step() {
      for (int left = BOARDS_PER_SLICE; left > 0 && hasMore(); left--) {
        CatalogAnswer.Heads.Entry entry =
            index < heads.entries().size() ? heads.entries().get(index) : null;
        int order =
            entry == null ? -1 : place == null ? 1 : place.getKey().compareTo(entry.board());
        Map.Entry<String, Place> own = order <= 0 ? place : null;
        if (entry != null && order >= 0) {
          addListed(entry, own == null ? null : own.getValue(), routes.relayOf(index++));
        } else if (isSelected.test(requireNonNull(own).getKey())) {
          // A board that the token may no longer read keeps its place, and is not mentioned.
          turns.add(turnOf(own.getKey(), null, own.getValue(), List.of()));
        }
        if (own != null) {
          place = known.hasNext() ? known.next() : null;
        }
      }
      return hasMore();
    }

    private boolean hasMore() {
      return place != null || index < heads.entries().size();
    }
  }

  private void takeTurns() {
    turns.stream().filter(it -> it.board.compareTo(cursor.nextBoard()) >= 0).forEach(queue::add);
    turns.stream().filter(it -> it.board.compareTo(cursor.nextBoard()) < 0).forEach(queue::add);
    if (turns.stream().anyMatch(it -> editsAheadOn(it) > 0)) {
      queue.addAll(unheard);
    }
    while (editsPerTurn > MIN_EDITS_PER_TURN && !hasRoomForEveryTurn()) {
      editsPerTurn /= 2;
    }
    advance();
  }

  /** A board's turns follow one another, so the busy ones get what the quiet ones leave over. */
  private boolean hasRoomForEveryTurn() {
    long edits = turns.stream().mapToLong(it -> Math.min(editsAheadOn(it), editsPerTurn)).sum();
    return edits * USUAL_EDIT_BYTES <= PAGE_BYTES;
  }

  private long editsAheadOn(Turn turn) {
    Place place = places.get(turn.board);
    return Math.max(0, turn.endSeq - (place == null ? 0 : place.seq()));
  }

  private void addListed(
      CatalogAnswer.Heads.Entry entry, @Nullable Place place, List<Report.Site> relay) {
    BoardHead head = entry.head();
    if (!head.isKnown()) {
      unavailable.add(entry.board());
      if (place != null
          && place.hasBegun()
          && !head.isWrittenOff()
          && unheard.size() < MAX_UNHEARD) {
        unheard.add(turnOf(entry.board(), head, place, relay));
      }
    } else if (place == null || !place.hasBegun() || showsNews(head, place)) {
      turns.add(turnOf(entry.board(), head, place, relay));
    } else if (head.trust() != BoardHead.Trust.CURRENT || head.seq() < place.seq()) {
      hasDoubtfulHead = true;
      if (mustAskItself(head, place)) {
        turns.add(turnOf(entry.board(), head, place, relay));
      }
    }
  }

  private static boolean showsNews(BoardHead head, Place place) {
    return head.seq() > place.seq()
        || !head.era().equals(place.era())
        || head.isDeleted() != place.isDeleted();
  }

  /**
   * An empty page promises a fresh check. A board that has missed a survey need not wait for the
   * next one either, unless it has been read since.
   */
  private boolean mustAskItself(BoardHead head, Place place) {
    return heads.isFresh() || (!head.isOfSequencer() && head.seq() == place.seq());
  }

  /**
   * A board that is new to the cursor has lost edits if its first state is no longer kept. Once the
   * consumer has a cursor, "now" is the place in it, and no longer the present.
   */
  private Turn turnOf(
      String board, @Nullable BoardHead head, @Nullable Place place, List<Report.Site> relay) {
    var turn = new Turn(board, head, relay);
    if (place == null) {
      turn.needState(Reason.GONE, OptionalLong.of(0));
    } else if (!place.hasBegun()) {
      turn.needState(
          Reason.START,
          startsAtPresent(place) ? OptionalLong.empty() : OptionalLong.of(place.seq()));
    }
    return turn;
  }

  private boolean startsAtPresent(Place place) {
    return isFirstPage && place.stage() == Stage.AWAITS_PRESENT;
  }

  /** This does not recurse, since a read may be answered within its call. */
  private void advance() {
    if (isAdvancing) {
      return;
    }
    isAdvancing = true;
    while (!queue.isEmpty()
        && open.size() < window
        && bytes + expectedBytes < PAGE_BYTES
        && hasTime()) {
      ask(queue.remove());
    }
    isAdvancing = false;
    if (open.isEmpty()) {
      finish();
    } else if (!events.isEmpty() && patience == null) {
      finishUnlessAwaiting();
    }
  }

  private void finishUnlessAwaiting() {
    long untilNanos = open.stream().mapToLong(turn -> turn.awaitedUntilNanos).max().orElseThrow();
    if (untilNanos > clock.nanos()) {
      // The read that is awaited longest may be answered before then.
      long checkNanos = Math.min(untilNanos, clock.nanos() + PATIENCE_NANOS / 8);
      patience = deadlines.at(checkNanos, this::finishUnlessAwaiting);
    } else {
      reads.metrics().lateReads().add(open.size());
      open.forEach(this::passOver);
      finish();
    }
  }

  private void passOver(Turn turn) {
    if (!turn.isUnheard() && (passedOver == null || turn.rank < passedOver.rank)) {
      passedOver = turn;
    }
  }

  private boolean hasTime() {
    return deadlineNanos - clock.nanos() > LAST_CALL_NANOS
        && (events.isEmpty() || clock.nanos() - begunNanos < FILL_NANOS);
  }

  private void ask(Turn turn) {
    boolean isFirstOfPage = ranks == 0;
    turn.rank = turn.rank < 0 ? ranks++ : turn.rank;
    CatalogRequest.ToBoard request =
        turn.stateReason != null
            ? new CatalogRequest.ReadState(turn.board, turn.stateFrom)
            : editsOf(turn);
    long expected = expectedBytesOf(request, turn);
    boolean isState = turn.stateReason != null;
    boolean isLarge = isState && expected > SMALL_STATE_BYTES;
    long untilNanos =
        Math.min(deadlineNanos, clock.nanos() + (isState ? STATE_NANOS : EDITS_NANOS));
    // The next page begins with a board that was late, and waits for it.
    turn.awaitedUntilNanos =
        isFirstOfPage || isLarge
            ? untilNanos
            : clock.nanos() + (isState ? STATE_PATIENCE_NANOS : PATIENCE_NANOS);
    open.add(turn);
    expectedBytes += expected;
    reads.read(
        request,
        isLarge ? List.of() : turn.relay,
        !turn.isUnheard(),
        untilNanos,
        given -> {
          if (done != null) {
            open.remove(turn);
            expectedBytes -= expected;
            onAnswer(turn, given, expected);
            advance();
          }
        });
  }

  private CatalogRequest.ReadEdits editsOf(Turn turn) {
    Place place = requireNonNull(places.get(turn.board));
    BoardHead head = turn.head;
    long ahead = editsAheadOn(turn);
    boolean needsEnd = head == null || ahead == 0 || head.isDeleted() || place.isDeleted();
    int limit = (int) Math.min(Math.max(ahead, needsEnd ? MIN_EDITS_PER_TURN : 0), editsPerTurn);
    var after = new EraMark(place.era(), place.seq());
    return new CatalogRequest.ReadEdits(
        turn.board, after, limit, limit * MAX_OPS_BYTES_PER_EDIT, needsEnd);
  }

  private static long expectedBytesOf(CatalogRequest.ToBoard request, Turn turn) {
    if (request instanceof CatalogRequest.ReadEdits page) {
      return USUAL_EDIT_BYTES
          * Math.max(1, Math.min(page.limit(), turn.endSeq - page.after().seq()));
    }
    return turn.head == null ? USUAL_EDIT_BYTES : turn.head.bytes();
  }

  private void onAnswer(Turn turn, Answer given, long expected) {
    long bytesBefore = bytes;
    if (bytes >= PAGE_BYTES && turn.rank > 0) {
      // The first board is never passed over, or a slow one could be in every page.
      passOver(turn);
    } else if (given instanceof CatalogAnswer.Run run) {
      onRun(turn, run);
    } else if (given instanceof CatalogAnswer.State state) {
      onState(turn, state);
    } else if (given instanceof CatalogAnswer.Jump jump) {
      turn.needState(Reason.JUMP, OptionalLong.of(jump.fromSeq()));
      queue.addFirst(turn);
    } else if (isGone(given) && (turn.stateReason == null || turn.stateFrom.isPresent())) {
      onGone(turn);
    } else if (BoardRefusals.saysPurged(given)) {
      onPurged(turn.board);
    } else {
      unavailable.add(turn.board);
    }
    if (bytes - bytesBefore > 4 * expected + (16 << 10)) {
      window = FIRST_WINDOW;
      smallAnswers = 0;
    } else if (++smallAnswers >= window / 2) {
      window =
          Math.min(WINDOW_GROWTH * window, MAX_WINDOW * Math.max(1, routes.relays().size() / 4));
    }
  }

  private static boolean isGone(Answer given) {
    return given instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.GONE;
  }

  /** If not even a past state can be rebuilt, the present stands in for it. */
  private void onGone(Turn turn) {
    if (turn.stateReason == null) {
      turn.needState(
          Reason.GONE, OptionalLong.of(requireNonNull(places.get(turn.board)).seq() + 1));
    } else {
      turn.stateFrom = OptionalLong.empty();
    }
    queue.addFirst(turn);
  }

  private void onPurged(String board) {
    unavailable.remove(board);
    Place last = places.remove(board);
    if (last != null && last.hasBegun()) {
      add(new FeedEvent.Fate(board, FeedEvent.Fate.Type.PURGED));
    }
  }

  private void onState(Turn turn, CatalogAnswer.State state) {
    Place former = places.get(turn.board);
    if (former != null
        && former.stage() != Stage.AWAITS_OLDEST
        && state.era().isOfBoardMadeAfter(former.era())) {
      onPurged(turn.board);
      turn.needState(Reason.GONE, OptionalLong.of(0));
      queue.addFirst(turn);
      return;
    }
    add(new FeedEvent.State(reasonFor(state, former, requireNonNull(turn.stateReason)), state));
    Stage stage = former != null && former.isDeleted() ? Stage.DELETED : Stage.PRESENT;
    var place = new Place(stage, state.era(), state.seq());
    places.put(turn.board, place);
    turn.stateReason = null;
    if (turn.head != null && (turn.isUnheard() || showsNews(turn.head, place))) {
      queue.add(turn);
    }
  }

  /**
   * A board that was restored without its history has no record of the jump, and only its era shows
   * that the consumer's edits may have been undone.
   */
  private Reason reasonFor(CatalogAnswer.State state, @Nullable Place former, Reason asked) {
    if (former == null || former.stage() == Stage.AWAITS_OLDEST) {
      return state.isFirst() ? Reason.CREATED : asked;
    } else if (startsAtPresent(former)) {
      return asked;
    } else if (Math.max(state.seq(), former.seq()) > former.era().sharedThrough(state.era())) {
      return Reason.JUMP;
    }
    return asked == Reason.START && state.seq() != former.seq() ? Reason.GONE : asked;
  }

  private void onRun(Turn turn, CatalogAnswer.Run run) {
    Place former = requireNonNull(places.get(turn.board));
    run.edits().forEach(edit -> add(new FeedEvent.Edit(edit)));
    boolean isDeleted = run.end() == End.OPEN ? former.isDeleted() : run.end() == End.DELETED;
    if (isDeleted != former.isDeleted()) {
      add(
          new FeedEvent.Fate(
              turn.board, isDeleted ? FeedEvent.Fate.Type.DELETED : FeedEvent.Fate.Type.UNDELETED));
    }
    long seq = former.seq() + run.edits().size();
    if (turn.head != null && !turn.head.isOfSequencer() && turn.endSeq <= former.seq()) {
      turn.endSeq = run.lastSeq();
    }
    unavailable.remove(turn.board);
    places.put(turn.board, new Place(isDeleted ? Stage.DELETED : Stage.PRESENT, run.era(), seq));
    if (run.edits().isEmpty() && run.end() == End.OPEN) {
      unavailable.add(turn.board); // It is being deleted, and waits for the outcome of a move.
    } else if (run.end() == End.OPEN && seq < turn.endSeq) {
      queue.add(turn);
    }
  }

  private void add(FeedEvent event) {
    events.add(event);
    bytes += event.bytes();
  }

  private void finish() {
    Consumer<CatalogAnswer.Page> onPage = requireNonNull(done);
    done = null;
    if (patience != null) {
      patience.cancel();
    }
    if (events.isEmpty()) {
      queue.forEach(turn -> unavailable.add(turn.board));
    }
    Turn next = passedOver != null ? passedOver : queue.peek();
    var advanced =
        new FeedCursor(
            cursor.lineage(), cursor.glob(), cursor.part(), next == null ? "" : next.board, places);
    onPage.accept(new CatalogAnswer.Page(events, advanced, behind(), List.copyOf(unavailable)));
  }

  private long behind() {
    long edits = 0;
    for (Turn turn : turns) {
      Place place = places.get(turn.board);
      if (turn.head != null) {
        edits += turn.head.editsAfter(place == null ? 0 : place.seq());
      }
    }
    return edits;
  }
}
