package tessera.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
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
import tessera.board.machine.BoardRefusals;
import tessera.discovery.BoardResolver;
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

  /** The reads under way double with each round of answers, so that large ones show early. */
  private static final int FIRST_WINDOW = 8;

  private static final int MAX_WINDOW = 128;

  /** A page with events is sent after this long, even if it is not full. */
  private static final long FILL_NANOS = SECONDS.toNanos(1);

  private static final long EDITS_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long STATE_NANOS = MILLISECONDS.toNanos(3_500);

  /** No read begins this close to the deadline. */
  private static final long LAST_CALL_NANOS = MILLISECONDS.toNanos(100);

  /** One board's progress in this page. */
  private static final class Turn {
    final String board;

    /** Null if the survey did not list the board, which may then have been purged. */
    final @Nullable BoardHead head;

    /** How many boards were first asked before this one, or -1 until it has been. */
    int rank = -1;

    /** The state that it needs next, and why. It is null while edits can follow. */
    FeedEvent.State.@Nullable Reason stateReason;

    OptionalLong stateFrom = OptionalLong.empty();

    Turn(String board, @Nullable BoardHead head) {
      this.board = board;
      this.head = head;
    }

    void needState(Reason reason, OptionalLong from) {
      stateReason = reason;
      stateFrom = from;
    }
  }

  private final BoardResolver resolver;
  private final Clock clock;
  private final long deadlineNanos;
  private final Consumer<CatalogAnswer.Page> done;
  private final FeedCursor cursor;
  private final boolean isFirstPage;
  private final SortedMap<String, Place> places;
  private final CatalogAnswer.Heads heads;
  private final long begunNanos;

  private final List<Turn> turns = new ArrayList<>();
  private final ArrayDeque<Turn> queue = new ArrayDeque<>();
  private final List<FeedEvent> events = new ArrayList<>();
  private final Set<String> unavailable = new TreeSet<>();

  /** The first board whose answer came too late for this page. */
  private @Nullable Turn passedOver;

  private int editsPerTurn = MAX_EDITS_PER_TURN;
  private int window = FIRST_WINDOW;
  private int ranks;
  private int open;
  private long bytes;
  private long expectedBytes;
  private boolean isAdvancing;

  /** The cursor's map of places becomes this object's to change. */
  FeedPass(
      BoardResolver resolver,
      Clock clock,
      FeedCursor cursor,
      boolean isFirstPage,
      CatalogAnswer.Heads heads,
      long deadlineNanos,
      Consumer<CatalogAnswer.Page> done) {
    this.resolver = resolver;
    this.clock = clock;
    this.cursor = cursor;
    this.isFirstPage = isFirstPage;
    this.places = cursor.places();
    this.heads = heads;
    this.deadlineNanos = deadlineNanos;
    this.done = done;
    this.begunNanos = clock.nanos();
  }

  /** Begins with the heads, which must be those of this selection. */
  void begin(BoardSelection selection) {
    Iterator<Map.Entry<String, Place>> known = places.entrySet().iterator();
    Map.Entry<String, Place> next = known.hasNext() ? known.next() : null;
    for (CatalogAnswer.Heads.Entry entry : heads.entries()) {
      while (next != null && next.getKey().compareTo(entry.board()) < 0) {
        addUnlisted(next.getKey(), selection);
        next = known.hasNext() ? known.next() : null;
      }
      boolean isKnown = next != null && next.getKey().equals(entry.board());
      addListed(entry, isKnown ? requireNonNull(next).getValue() : null);
      if (isKnown) {
        next = known.hasNext() ? known.next() : null;
      }
    }
    for (; next != null; next = known.hasNext() ? known.next() : null) {
      addUnlisted(next.getKey(), selection);
    }
    turns.stream().filter(it -> it.board.compareTo(cursor.nextBoard()) >= 0).forEach(queue::add);
    turns.stream().filter(it -> it.board.compareTo(cursor.nextBoard()) < 0).forEach(queue::add);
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
    return turn.head == null ? 0 : Math.max(0, turn.head.seq() - (place == null ? 0 : place.seq()));
  }

  /** A board that the token may no longer read keeps its place, and is not mentioned. */
  private void addUnlisted(String board, BoardSelection selection) {
    if (selection.includes(board)) {
      turns.add(turnOf(board, null, places.get(board)));
    }
  }

  private void addListed(CatalogAnswer.Heads.Entry entry, @Nullable Place place) {
    BoardHead head = entry.head();
    if (!head.isKnown()) {
      unavailable.add(entry.board());
    } else if (place == null
        || !place.hasBegun()
        || showsNews(head, place)
        || mayHideNews(head, place)) {
      turns.add(turnOf(entry.board(), head, place));
    }
  }

  private static boolean showsNews(BoardHead head, Place place) {
    return head.seq() > place.seq()
        || !head.era().equals(place.era())
        || head.isDeleted() != place.isDeleted();
  }

  /** An empty page promises a fresh check, so such a board is asked itself. */
  private boolean mayHideNews(BoardHead head, Place place) {
    return heads.isFresh() && (head.trust() != BoardHead.Trust.CURRENT || head.seq() < place.seq());
  }

  /**
   * A board that is new to the cursor has lost edits if its first state is no longer kept. Once the
   * consumer has a cursor, "now" is the place in it, and no longer the present.
   */
  private Turn turnOf(String board, @Nullable BoardHead head, @Nullable Place place) {
    var turn = new Turn(board, head);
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
    while (!queue.isEmpty() && open < window && bytes + expectedBytes < PAGE_BYTES && hasTime()) {
      ask(queue.remove());
    }
    isAdvancing = false;
    if (open == 0) {
      finish();
    }
  }

  private boolean hasTime() {
    return deadlineNanos - clock.nanos() > LAST_CALL_NANOS
        && (events.isEmpty() || clock.nanos() - begunNanos < FILL_NANOS);
  }

  private void ask(Turn turn) {
    turn.rank = turn.rank < 0 ? ranks++ : turn.rank;
    CatalogRequest.ToBoard request =
        turn.stateReason != null
            ? new CatalogRequest.ReadState(turn.board, turn.stateFrom)
            : editsOf(turn);
    long expected = expectedBytesOf(request, turn.head);
    long untilNanos = clock.nanos() + (turn.stateReason != null ? STATE_NANOS : EDITS_NANOS);
    open++;
    expectedBytes += expected;
    resolver.submit(
        turn.board,
        request,
        Math.min(deadlineNanos, untilNanos),
        reply -> {
          open--;
          expectedBytes -= expected;
          onAnswer(turn, reply.answer(), expected);
          advance();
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

  private static long expectedBytesOf(CatalogRequest.ToBoard request, @Nullable BoardHead head) {
    if (head == null) {
      return USUAL_EDIT_BYTES;
    }
    return request instanceof CatalogRequest.ReadEdits page
        ? USUAL_EDIT_BYTES * Math.max(1, Math.min(page.limit(), head.seq() - page.after().seq()))
        : head.bytes();
  }

  private void onAnswer(Turn turn, Answer given, long expected) {
    long bytesBefore = bytes;
    if (bytes >= PAGE_BYTES && turn.rank > 0) {
      // The first board is never passed over, or a slow one could be in every page.
      passedOver = passedOver == null || turn.rank < passedOver.rank ? turn : passedOver;
    } else if (given instanceof CatalogAnswer.Run run) {
      onRun(turn, run);
    } else if (given instanceof CatalogAnswer.State state) {
      onState(turn, state);
    } else if (given instanceof CatalogAnswer.Jump jump) {
      turn.needState(Reason.JUMP, OptionalLong.of(jump.fromSeq()));
      queue.addFirst(turn);
    } else if (isGone(given) && (turn.stateReason == null || turn.stateFrom.isPresent())) {
      onGone(turn);
    } else if (BoardRefusals.saysDeleted(given, turn.board)) {
      onPurged(turn.board);
    } else {
      unavailable.add(turn.board);
    }
    boolean isLarge = bytes - bytesBefore > 4 * expected + (16 << 10);
    window = isLarge ? FIRST_WINDOW : Math.min(MAX_WINDOW, window + 1);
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
    if (turn.head != null && showsNews(turn.head, place)) {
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
    places.put(turn.board, new Place(isDeleted ? Stage.DELETED : Stage.PRESENT, run.era(), seq));
    if (run.edits().isEmpty() && run.end() == End.OPEN) {
      unavailable.add(turn.board); // It is being deleted, and waits for the outcome of a move.
    } else if (run.end() == End.OPEN && turn.head != null && seq < turn.head.seq()) {
      queue.add(turn);
    }
  }

  private void add(FeedEvent event) {
    events.add(event);
    bytes += event.bytes();
  }

  private void finish() {
    if (events.isEmpty()) {
      queue.forEach(turn -> unavailable.add(turn.board));
    }
    Turn next = passedOver != null ? passedOver : queue.peek();
    var advanced =
        new FeedCursor(
            cursor.lineage(), cursor.glob(), cursor.part(), next == null ? "" : next.board, places);
    done.accept(new CatalogAnswer.Page(events, advanced, behind(), List.copyOf(unavailable)));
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
