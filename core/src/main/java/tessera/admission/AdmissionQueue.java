package tessera.admission;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * The fair queue in which clients' edits wait until their board and the server have room.
 *
 * <ul>
 *   <li>Each board's open edits are limited by how long they take ({@link ConcurrencyLimit}). New
 *       edits thus start only as fast as earlier ones are replicated, and a stalled board delays
 *       only its own.
 *   <li>The subjects of access tokens take turns, and so do the boards of one subject.
 *   <li>An edit that waits too long is refused. As in Facebook's variant of CoDel, the limit is
 *       generous until a subject has exceeded it, and then short until its refusals have ended.
 * </ul>
 *
 * <p>An edit for which there is room starts within {@link #submit}, and is never queued.
 */
public final class AdmissionQueue {
  /** Starts an admitted edit, and answers it exactly once. */
  public interface Handler {
    void start(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply);
  }

  /** An edit has weight one, plus one for each this many bytes of operations. */
  private static final int BYTES_PER_WEIGHT = 1024;

  private final AdmissionSettings settings;
  private final Handler handler;
  private final Clock clock;
  private final TimeoutQueue timeouts;
  private final Clock.Timer drain;
  private final OverloadedSubjects overloaded;
  private final Counter waiting;
  private final Counter open;
  private final Counter started;
  private final Counter refused;

  /** Holds only the boards that have an open or a waiting edit. */
  private final Map<String, Board> boards = new HashMap<>();

  /** The subjects that have a flow which is not known to be blocked, in the order of service. */
  private final Map<String, Subject> ready = new LinkedHashMap<>();

  private long turnNanos = -1;
  private int leftInTurn;
  private long promptUntilNanos;

  public AdmissionQueue(AdmissionSettings settings, Handler handler, Clock clock, Metrics metrics) {
    this.settings = settings;
    this.handler = handler;
    this.clock = clock;
    this.timeouts = new TimeoutQueue(clock);
    this.drain = clock.timer(this::drain);
    this.overloaded = new OverloadedSubjects(clock, settings.burstWaitNanos());
    this.waiting = metrics.counter("edits_waiting", "Clients' edits that are not yet admitted.");
    this.open = metrics.counter("edits_admitted", "Clients' edits that await their outcome.");
    this.started = metrics.counter("edits_started_total", "Clients' edits that were admitted.");
    this.refused = metrics.counter("edits_shed_total", "Edits that admission control refused.");
    metrics.gauge(
        "overloaded",
        "1 while the excess of edits is refused.",
        () -> overloaded.isEmpty() ? 0 : 1);
  }

  /** Starts the edit now or later, or refuses it while half of its time is still left. */
  public void submit(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    Board board = boards.computeIfAbsent(edit.parts().get(0).board(), Board::new);
    if (ready.isEmpty() && board.flows.isEmpty() && board.hasRoom() && leftInTurn() > 0) {
      start(board, edit, deadlineNanos, reply);
      return;
    }
    Flow flow = board.flows.get(edit.subject());
    // A flow may hold as much as is still free, so no single flow can fill the queue.
    if (waiting.value() + (flow == null ? 0 : flow.edits.size()) >= settings.maxWaiting()) {
      board.forgetIfIdle();
      refuse(edit, reply);
      return;
    }
    if (flow == null) {
      flow = new Flow(board, edit.subject());
      board.flows.put(edit.subject(), flow);
      makeReady(flow);
    }
    flow.edits.add(new WaitingEdit(flow, edit, deadlineNanos, reply));
    waiting.increment();
  }

  /** Says that this turn has left some of the peers' datagrams unread, which take priority. */
  public void yieldToReplication() {
    leftInTurn = Math.min(leftInTurn(), settings.editsPerBackloggedTurn());
  }

  private int leftInTurn() {
    if (turnNanos != clock.nanos()) {
      turnNanos = clock.nanos();
      leftInTurn = settings.editsPerTurn();
    }
    return leftInTurn;
  }

  private void makeReady(Flow flow) {
    ready.computeIfAbsent(flow.subject, Subject::new).flows.add(flow);
    drain.setWithin(0);
  }

  private void drain() {
    while (!ready.isEmpty() && leftInTurn() > 0) {
      Subject subject = ready.values().iterator().next();
      serve(subject);
      ready.remove(subject.name);
      if (!subject.flows.isEmpty()) {
        ready.put(subject.name, subject);
      }
    }
    if (!ready.isEmpty()) {
      drain.setAfter(1); // The next turn has a later time, and so a new allowance.
    }
  }

  /** Gives one turn to the subject's next flow whose board has room. */
  private void serve(Subject subject) {
    for (Flow flow = subject.flows.poll(); flow != null; flow = subject.flows.poll()) {
      if (flow.edits.isEmpty()) {
        continue;
      }
      if (!flow.board.hasRoom()) {
        flow.board.blocked.add(flow);
        continue;
      }
      WaitingEdit next = flow.edits.iterator().next();
      if (next.expiresNanos <= clock.nanos()) {
        // After a pause, this may run before the timer that would have refused the edit.
        next.expire();
        subject.flows.add(flow);
        continue;
      }
      if (++flow.turnsSaved < weigh(next.edit)) {
        subject.flows.add(flow);
        return;
      }
      flow.turnsSaved = 0;
      next.leaveQueue();
      if (!flow.edits.isEmpty()) {
        subject.flows.add(flow);
      }
      start(flow.board, next.edit, next.deadlineNanos, next.reply);
      return;
    }
  }

  private void start(Board board, Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    long startNanos = clock.nanos();
    leftInTurn--;
    open.increment();
    started.increment();
    overloaded.onAdmitted(edit.subject());
    board.limit.onAdmitted();
    handler.start(
        edit,
        deadlineNanos,
        given -> {
          onAnswered(board, given.answer(), clock.nanos() - startNanos);
          reply.accept(given);
        });
  }

  private void onAnswered(Board board, Answer answer, long tookNanos) {
    open.add(-1);
    board.limit.onAnswered(tookNanos);
    // An instant answer came from the deduplication table, and says nothing about the followers.
    if (answer instanceof Answer.Confirmed && tookNanos > 0 && tookNanos < settings.promptNanos()) {
      promptUntilNanos = clock.nanos() + settings.promptNanos();
    }
    if (!board.blocked.isEmpty() && board.hasRoom()) {
      board.blocked.forEach(this::makeReady);
      board.blocked.clear();
    }
    board.forgetIfIdle();
  }

  private void refuse(Request.Edit edit, Consumer<Reply> reply) {
    refused.increment();
    int retryAfterMillis = overloaded.onRefused(edit.subject());
    var refusal =
        new Answer.Refused(
            Answer.Refused.Reason.OVERLOADED, "too many edits; send fewer", retryAfterMillis);
    reply.accept(new Reply(refusal, null));
  }

  /**
   * Returns whether the server as a whole is behind. Stalled boards cannot make this true while
   * another board works, because one prompt confirmation is enough to disprove it.
   */
  private boolean isCongested() {
    return open.value() >= settings.serverWindow() && clock.nanos() >= promptUntilNanos;
  }

  private static int weigh(Request.Edit edit) {
    int bytes = 0;
    for (Request.Part part : edit.parts()) {
      bytes += part.opsJson().length;
    }
    return 1 + bytes / BYTES_PER_WEIGHT;
  }

  /** A multi-board edit counts against its first board, which decides it. */
  private final class Board {
    final String name;
    final ConcurrencyLimit limit = new ConcurrencyLimit(settings);

    /** The flows that have waiting edits, by subject. */
    final Map<String, Flow> flows = new HashMap<>();

    /** The flows that wait for one of this board's open edits to end. */
    final Set<Flow> blocked = new LinkedHashSet<>();

    Board(String name) {
      this.name = name;
    }

    boolean hasRoom() {
      return limit.isIdle() || (limit.hasRoom() && !isCongested());
    }

    void forgetIfIdle() {
      if (limit.isIdle() && flows.isEmpty()) {
        boards.remove(name, this);
      }
    }
  }

  private static final class Subject {
    final String name;
    final Queue<Flow> flows = new ArrayDeque<>();

    Subject(String name) {
      this.name = name;
    }
  }

  /** One subject's waiting edits for one board, in the order of their arrival. */
  private static final class Flow {
    final Board board;
    final String subject;
    final Set<WaitingEdit> edits = new LinkedHashSet<>();

    /** As in deficit round robin, an edit needs as many turns as it weighs. */
    int turnsSaved;

    Flow(Board board, String subject) {
      this.board = board;
      this.subject = subject;
    }
  }

  private final class WaitingEdit {
    final Flow flow;
    final Request.Edit edit;
    final long deadlineNanos;
    final Consumer<Reply> reply;
    final long expiresNanos;
    final TimeoutQueue.Deadline expiry;

    WaitingEdit(Flow flow, Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
      this.flow = flow;
      this.edit = edit;
      this.deadlineNanos = deadlineNanos;
      this.reply = reply;
      long maxWaitNanos =
          overloaded.contains(flow.subject)
              ? settings.overloadedWaitNanos()
              : settings.burstWaitNanos();
      this.expiresNanos =
          clock.nanos() + Math.min(maxWaitNanos, (deadlineNanos - clock.nanos()) / 2);
      this.expiry = timeouts.at(expiresNanos, this::expire);
    }

    void expire() {
      leaveQueue();
      flow.board.forgetIfIdle();
      refuse(edit, reply);
    }

    void leaveQueue() {
      expiry.cancel();
      waiting.add(-1);
      flow.edits.remove(this);
      if (flow.edits.isEmpty()) {
        flow.board.flows.remove(flow.subject);
        flow.board.blocked.remove(flow);
      }
    }
  }
}
