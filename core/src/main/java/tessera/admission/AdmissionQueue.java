package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * The fair queue in which clients' edits wait until the server has room.
 *
 * <ul>
 *   <li>A turn admits a bounded amount of work ({@link TurnAllowance}). The subjects of access
 *       tokens take turns, and each subject's edits start in the order of their arrival.
 *   <li>Open edits share one window, of which no board or subject can take all ({@link
 *       AdmissionWindow}).
 *   <li>Multi-board edits also share a small window of their own ({@link MoveWindow}). A subject's
 *       moves queue as if they were another subject's, so that its other edits pass them.
 *   <li>An edit may wait for half of its timeout. Only a subject that keeps offering too much
 *       ({@link OverloadDetector}) has its excess refused at once.
 * </ul>
 *
 * <p>An edit for which there is room starts within {@link #submit}, and is never queued.
 */
public final class AdmissionQueue {
  /** Starts an admitted edit, and answers it exactly once. */
  public interface Handler {
    void start(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply);
  }

  /** A subject in overload, whose excess the gateway may refuse on this queue's behalf. */
  public interface OverloadedSubject {
    String name();

    /** Whether this is about the subject's multi-board edits, and not about its other ones. */
    default boolean isOfMoves() {
      return false;
    }

    /** Returns how many more of its edits could wait now. */
    int room();

    Reply refusal();

    void onTurnedAway(int edits);
  }

  /** An edit has weight one, plus one for each this many bytes of operations. */
  private static final int BYTES_PER_WEIGHT = 1024;

  /** A few very large edits that wait for a cut-off peer must not fill their board's share. */
  private static final int MAX_WINDOW_WEIGHT = 64;

  /** How often blocked flows look for the room that other boards' edits have freed. */
  private static final long RECHECK_NANOS = MILLISECONDS.toNanos(50);

  private final AdmissionSettings settings;
  private final AdmissionWindow window;
  private final MoveWindow moveWindow;
  private final TurnAllowance turn;
  private final Handler handler;
  private final Clock clock;
  private final TimeoutQueue timeouts;
  private final Clock.Timer drain;
  private final Clock.Timer recheck;
  private final Counter waiting;
  private final Counter open;
  private final Counter started;
  private final Counter refused;

  // These hold only the boards and subjects that have an open or a waiting edit.
  private final Map<String, Board> boards = new LinkedHashMap<>();
  private final Map<String, Subject> subjects = new HashMap<>();
  private final Map<String, Subject> movers = new HashMap<>();

  /** The subjects that have a flow which is not known to be blocked, in the order of service. */
  private final Set<Subject> ready = new LinkedHashSet<>();

  /** The subjects that would be ready if the window for moves had room, in the order of service. */
  private final Set<Subject> awaitingMoveWindow = new LinkedHashSet<>();

  private final Set<Subject> overloaded = new LinkedHashSet<>();

  private long arrivals;

  public AdmissionQueue(AdmissionSettings settings, Handler handler, Clock clock, Metrics metrics) {
    this.settings = settings;
    this.window = new AdmissionWindow(settings.window());
    this.turn = new TurnAllowance(settings.editsPerTurn(), clock);
    this.handler = handler;
    this.clock = clock;
    this.timeouts = new TimeoutQueue(clock);
    this.moveWindow = new MoveWindow(timeouts, clock, this::onRoomForMove);
    this.drain = clock.timer(this::drain);
    this.recheck = clock.timer(this::recheck);
    this.waiting = metrics.counter("edits_waiting", "Clients' edits that are not yet admitted.");
    this.open = metrics.counter("edits_admitted", "Clients' edits that await their outcome.");
    this.started = metrics.counter("edits_started_total", "Clients' edits that were admitted.");
    this.refused = metrics.counter("edits_shed_total", "Edits that admission control refused.");
    metrics.gauge(
        "overloaded",
        "1 while the excess of edits is refused.",
        Metrics.Merge.MAX,
        () -> overloaded.isEmpty() ? 0 : 1);
  }

  /** Starts the edit now or later, or refuses it while half of its time is still left. */
  public void submit(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    Subject subject = subjectOf(edit);
    Board board = boards.computeIfAbsent(edit.parts().get(0).board(), Board::new);
    subject.detector.onOffered(clock.nanos(), deadlineNanos);
    boolean hasBecomeOverloaded = subject.detector.isOverloaded() && overloaded.add(subject);
    if (!subject.detector.isOverloaded() && !overloaded.isEmpty()) {
      overloaded.remove(subject);
    }
    if (ready.isEmpty()
        && (board.waiting == 0 || !subject.flows.containsKey(board))
        && window.hasRoom(board, subject)
        && (!subject.isOfMoves || (awaitingMoveWindow.isEmpty() && moveWindow.hasRoom()))
        && turn.hasRoom()) {
      start(board, subject, edit, 0, deadlineNanos, reply);
    } else if (mayWait(board, subject)) {
      enqueue(board, subject, edit, deadlineNanos, reply);
    } else {
      refuse(board, subject, reply);
    }
    if (hasBecomeOverloaded) {
      List.copyOf(subject.flows.values()).forEach(Flow::refuseAll);
    }
  }

  private Subject subjectOf(Request.Edit edit) {
    boolean isMove = edit.parts().size() > 1;
    Map<String, Subject> known = isMove ? movers : subjects;
    Subject subject = known.get(edit.subject());
    if (subject == null) {
      subject = new Subject(edit.subject(), isMove);
      known.put(subject.name, subject);
    }
    return subject;
  }

  public Set<? extends OverloadedSubject> overloadedSubjects() {
    return overloaded;
  }

  /** Says that this turn has left some of the peers' datagrams unread, which take priority. */
  public void yieldToReplication() {
    turn.limitTo(settings.editsPerBackloggedTurn());
  }

  /** A subject may hold as much of the queue as is still free, so it cannot fill the queue. */
  private boolean mayWait(Board board, Subject subject) {
    if (subject.waiting >= settings.maxWaiting() - waiting.value()) {
      return false;
    }
    return !subject.detector.isOverloaded()
        || (subject.room() > 0 && window.hasRoom(board, subject));
  }

  private void enqueue(
      Board board, Subject subject, Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    Flow flow = subject.flows.computeIfAbsent(board, unused -> new Flow(board, subject));
    var waitingEdit = new WaitingEdit(flow, edit, deadlineNanos, reply);
    timeouts.schedule(waitingEdit, waitingEdit.expiresNanos);
    flow.edits.add(waitingEdit);
    waiting.increment();
    subject.waiting++;
    board.waiting++;
    // Other boards' edits may have freed the window since the flow was blocked.
    if (flow.edits.size() == 1 || (window.hasRoom(board, subject) && board.blocked.remove(flow))) {
      makeReady(flow);
    }
  }

  private void recheck() {
    for (Board board : boards.values()) {
      if (board.blocked.stream().anyMatch(flow -> window.hasRoom(board, flow.subject))) {
        unblock(board);
      } else if (!board.blocked.isEmpty()) {
        recheck.setWithin(RECHECK_NANOS);
      }
    }
  }

  private void unblock(Board board) {
    if (!board.blocked.isEmpty()) {
      board.blocked.forEach(this::makeReady);
      board.blocked.clear();
    }
  }

  private void makeReady(Flow flow) {
    flow.subject.schedule(flow);
    if (!awaitingMoveWindow.contains(flow.subject)) {
      ready.add(flow.subject);
      drain.setWithin(0);
    }
  }

  private void onRoomForMove() {
    if (!awaitingMoveWindow.isEmpty()) {
      ready.addAll(awaitingMoveWindow);
      awaitingMoveWindow.clear();
      drain.setWithin(0);
    }
  }

  private void drain() {
    while (!ready.isEmpty() && turn.hasRoom()) {
      Subject subject = ready.iterator().next();
      boolean mayStart = !subject.isOfMoves || moveWindow.hasRoom();
      if (mayStart) {
        serve(subject);
      }
      ready.remove(subject);
      if (!subject.oldestFirst.isEmpty()) {
        (mayStart ? ready : awaitingMoveWindow).add(subject);
      }
    }
    if (!ready.isEmpty()) {
      drain.setAfter(1); // The next turn has a later time, and so a new allowance.
    }
  }

  /** Gives one turn to the subject's oldest edit for which there is room. */
  private void serve(Subject subject) {
    while (!subject.oldestFirst.isEmpty()) {
      Flow flow = subject.oldestFirst.remove();
      if (flow.edits.isEmpty()) {
        continue;
      }
      if (!window.hasRoom(flow.board, subject)) {
        if (subject.detector.isOverloaded()) {
          flow.refuseAll();
        } else {
          flow.board.blocked.add(flow);
          recheck.setWithin(RECHECK_NANOS);
        }
        continue;
      }
      WaitingEdit next = flow.oldest();
      if (next.expiresNanos <= clock.nanos()) {
        // After a pause, this may run before the timer that would have refused the edit.
        next.refuse();
        subject.schedule(flow);
        continue;
      }
      if (++subject.turnsSaved < weigh(next.edit)) {
        subject.schedule(flow);
        return;
      }
      subject.turnsSaved = 0;
      next.leaveQueue();
      subject.schedule(flow);
      long waitedNanos = clock.nanos() - next.arrivedNanos;
      start(flow.board, subject, next.edit, waitedNanos, next.deadlineNanos, next.reply);
      return;
    }
  }

  private void start(
      Board board,
      Subject subject,
      Request.Edit edit,
      long waitedNanos,
      long deadlineNanos,
      Consumer<Reply> reply) {
    int weight = Math.min(weigh(edit), MAX_WINDOW_WEIGHT);
    turn.take();
    open.increment();
    started.increment();
    subject.detector.onAdmitted(waitedNanos);
    boolean isExcess = window.open(board, subject, weight);
    long beganNanos = weight > 1 ? clock.stopwatchNanos() : 0;
    handler.start(edit, deadlineNanos, new OpenEdit(board, subject, weight, isExcess, reply));
    if (weight > 1) {
      turn.spend(clock.stopwatchNanos() - beganNanos);
    }
  }

  private void refuse(Board board, Subject subject, Consumer<Reply> reply) {
    refused.increment();
    forgetIfIdle(board, subject);
    reply.accept(subject.refusal());
  }

  private void forgetIfIdle(Board board, Subject subject) {
    if (board.openWeight == 0 && board.waiting == 0) {
      boards.remove(board.name);
    }
    if (subject.openWeight == 0 && subject.waiting == 0) {
      (subject.isOfMoves ? movers : subjects).remove(subject.name);
      overloaded.remove(subject);
    }
  }

  private static int weigh(Request.Edit edit) {
    return 1 + edit.opsBytes() / BYTES_PER_WEIGHT;
  }

  /** An admitted edit, which gives back its share of the window when it is answered. */
  private final class OpenEdit implements Consumer<Reply> {
    final Board board;
    final Subject subject;
    final int weight;
    final boolean isExcess;
    final long startedNanos = clock.nanos();
    final MoveWindow.@Nullable Place place;
    final Consumer<Reply> reply;

    OpenEdit(Board board, Subject subject, int weight, boolean isExcess, Consumer<Reply> reply) {
      this.board = board;
      this.subject = subject;
      this.weight = weight;
      this.isExcess = isExcess;
      this.reply = reply;
      this.place = subject.isOfMoves ? moveWindow.take() : null;
      if (place == null) {
        moveWindow.onSingleEditBegun();
      }
    }

    @Override
    public void accept(Reply given) {
      open.add(-1);
      if (place == null) {
        moveWindow.onSingleEditEnded(clock.nanos() - startedNanos);
      } else {
        place.onMoveEnded();
      }
      window.close(board, subject, weight, isExcess, clock.nanos() - startedNanos);
      unblock(board);
      forgetIfIdle(board, subject);
      reply.accept(given);
    }
  }

  /** A multi-board edit counts against its first board, which decides it. */
  private static final class Board extends AdmissionWindow.BoardShare {
    final String name;

    /** The flows that wait for one of this board's open edits to end. */
    final Set<Flow> blocked = new LinkedHashSet<>();

    int waiting;

    Board(String name) {
      this.name = name;
    }
  }

  private final class Subject extends AdmissionWindow.SubjectShare implements OverloadedSubject {
    final String name;
    final boolean isOfMoves;
    final OverloadDetector detector = new OverloadDetector(settings.longWaitNanos(), clock.nanos());

    /** The flows that have waiting edits. */
    final Map<Board, Flow> flows = new LinkedHashMap<>();

    /**
     * The flows that are not known to be blocked. If they took turns instead, a busy board would
     * get no more than a quiet one, and would bear all of the waiting.
     */
    final Queue<Flow> oldestFirst = new PriorityQueue<>(Flow.OLDEST_FIRST);

    int waiting;

    /** As in deficit round robin, an edit needs as many turns as it weighs. */
    int turnsSaved;

    Subject(String name, boolean isOfMoves) {
      this.name = name;
      this.isOfMoves = isOfMoves;
    }

    @Override
    public boolean isOfMoves() {
      return isOfMoves;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public int room() {
      return settings.maxWaitingInOverload() - waiting;
    }

    @Override
    public Reply refusal() {
      var reason = Answer.Refused.Reason.OVERLOADED;
      return new Reply(
          new Answer.Refused(reason, "too many edits; send fewer", detector.retryAfterMillis()),
          null);
    }

    @Override
    public void onTurnedAway(int edits) {
      refused.add(edits);
      detector.onTurnedAway(edits);
    }

    void schedule(Flow flow) {
      if (!flow.edits.isEmpty()) {
        flow.rank = flow.oldest().arrival;
        oldestFirst.add(flow);
      }
    }
  }

  /** One subject's waiting edits for one board. A flow that has become empty is not used again. */
  private static final class Flow {
    static final Comparator<Flow> OLDEST_FIRST = Comparator.comparingLong(flow -> flow.rank);

    final Board board;
    final Subject subject;
    final Set<WaitingEdit> edits = new LinkedHashSet<>();
    long rank;

    Flow(Board board, Subject subject) {
      this.board = board;
      this.subject = subject;
    }

    WaitingEdit oldest() {
      return edits.iterator().next();
    }

    void refuseAll() {
      while (!edits.isEmpty()) {
        oldest().refuse();
      }
    }
  }

  private final class WaitingEdit extends TimeoutQueue.Deadline {
    final Flow flow;
    final Request.Edit edit;
    final long deadlineNanos;
    final Consumer<Reply> reply;
    final long arrival = arrivals++;
    final long arrivedNanos = clock.nanos();
    final long expiresNanos;

    WaitingEdit(Flow flow, Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
      this.flow = flow;
      this.edit = edit;
      this.deadlineNanos = deadlineNanos;
      this.reply = reply;
      this.expiresNanos = arrivedNanos + (deadlineNanos - arrivedNanos) / 2;
    }

    @Override
    protected void onDue() {
      refuse();
    }

    void refuse() {
      leaveQueue();
      AdmissionQueue.this.refuse(flow.board, flow.subject, reply);
    }

    void leaveQueue() {
      cancel();
      waiting.add(-1);
      flow.subject.waiting--;
      flow.board.waiting--;
      flow.edits.remove(this);
      if (flow.edits.isEmpty()) {
        flow.subject.flows.remove(flow.board);
        flow.board.blocked.remove(flow);
      }
    }
  }
}
