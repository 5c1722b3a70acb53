package tessera.sim.scale;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.sim.check.HonestErrors;
import tessera.sim.check.Violation;
import tessera.sim.world.EventQueue;

/**
 * Open-loop clients that edit the boards and retry each edit until it is confirmed. Like the real
 * client, they follow the servers' routing advice, and try the next server in the roster after a
 * timeout.
 */
final class OpenLoopClients {
  private static final long SILENCE_NANOS = 300 * MILLIS;
  private static final long BACKOFF_NANOS = 20 * MILLIS;
  private static final long ATTEMPT_MILLIS = 2_000;
  private static final int MOVES_PERCENT = 5;
  private static final int BOOKINGS_AND_CANCELLATIONS_PERCENT = 15;
  private static final int CREW = 5;
  private static final int BUSY_CREW = 100;

  // As in the Java client's Errand.
  private static final int PROMPT_ATTEMPTS = 2;
  private static final long MIN_BACKOFF_NANOS = 10 * MILLIS;
  private static final long MAX_BACKOFF_NANOS = 200 * MILLIS;

  /** The categories for which latency is reported. A far move goes to another port. */
  enum Kind {
    SINGLE,
    NEAR_MOVE,
    FAR_MOVE
  }

  /** The latencies of the edits that were confirmed during one interval. */
  static final class Latencies {
    private final Map<Kind, LongArrayList> nanos = new TreeMap<>();
    private final LongArrayList quietNanos = new LongArrayList();

    long[] ascendingOnQuietBoards() {
      return quietNanos.longStream().sorted().toArray();
    }

    long[] ascending(Predicate<Kind> wanted) {
      return nanos.entrySet().stream()
          .filter(entry -> wanted.test(entry.getKey()))
          .flatMapToLong(entry -> entry.getValue().longStream())
          .sorted()
          .toArray();
    }

    private void add(Kind kind, long waitedNanos) {
      nanos.computeIfAbsent(kind, unused -> new LongArrayList()).addLong(waitedNanos);
    }
  }

  private record Share(BoardModel board, Request.Part part) {}

  private final LockstepCluster fleet;
  private final EventQueue timeline;
  private final PeakWorkload workload;
  private final RandomGenerator random;
  private final Map<String, TreeSet<Long>> openByClient = new HashMap<>();
  private final Map<String, ArrayDeque<Edit>> lanes = new HashMap<>();
  private Latencies latencies = new Latencies();
  private long lastNumber;
  private long open;
  private boolean isOffering;
  private boolean isLifelike;
  private boolean isInOrder;
  private double share = 1;
  private long resends;

  OpenLoopClients(LockstepCluster fleet, PeakWorkload workload, RandomGenerator random) {
    this.fleet = fleet;
    this.timeline = fleet.timeline();
    this.workload = workload;
    this.random = random;
  }

  void bookFirstCalls() {
    workload.boards().forEach(board -> submit(board, board.firstCalls(), () -> {}));
  }

  void start() {
    isOffering = true;
    offer();
  }

  /**
   * Offers a share of the load, and backs off and settles just as the Java client does.
   *
   * @param isInOrder whether a planner sends an edit only when the last on that board is confirmed
   */
  void startLifelike(double share, boolean isInOrder) {
    this.isInOrder = isInOrder;
    this.share = share;
    isLifelike = true;
    start();
  }

  long waiting() {
    return open;
  }

  long resends() {
    return resends;
  }

  /** How long the Java client waits after so many setbacks. */
  static long backoffNanos(int setbacks, Answer answer, RandomGenerator random) {
    boolean moves = movesOn(answer);
    if (moves && setbacks < PROMPT_ATTEMPTS) {
      return 0;
    }
    long spreadNanos = Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(setbacks, 8));
    return (moves ? 0 : ((Answer.Refused) answer).retryAfterMillis() * MILLIS)
        + MILLIS
        + random.nextLong(spreadNanos);
  }

  static boolean movesOn(Answer answer) {
    return !(answer instanceof Answer.Refused refused)
        || (refused.reason() != Answer.Refused.Reason.OVERLOADED
            && refused.reason() != Answer.Refused.Reason.IN_DOUBT);
  }

  void stop() {
    isOffering = false;
  }

  boolean areAnswered() {
    return open == 0;
  }

  /** Starts collecting the latencies of edits that are confirmed between now and the next call. */
  Latencies newLatencies() {
    latencies = new Latencies();
    return latencies;
  }

  private void offer() {
    if (isOffering) {
      edit(workload.nextEdited());
      double rate = workload.rate() * share;
      timeline.after(Math.round(random.nextExponential() * 1e9 / rate), this::offer);
    }
  }

  private void edit(BoardModel board) {
    int kind = random.nextInt(100);
    if (kind < MOVES_PERCENT && move(board, workload.partnerOf(board))) {
      return;
    }
    if (kind < 100 - BOOKINGS_AND_CANCELLATIONS_PERCENT) {
      submit(board, board.amend(random.nextInt(Integer.MAX_VALUE)), () -> {});
    } else if (board.surplus() > 0) {
      submit(board, board.cancel(), () -> {});
    } else {
      int call = board.newCall();
      submit(board, board.book(call), () -> board.onBooked(call));
    }
  }

  /**
   * Moves a call from the fuller board to the emptier, so that busy boards never run out of calls.
   */
  private boolean move(BoardModel one, BoardModel other) {
    BoardModel from = one.surplus() >= other.surplus() ? one : other;
    BoardModel to = from.equals(one) ? other : one;
    if (one.equals(other) || !from.canCancel()) {
      return false;
    }
    int call = to.newCall();
    List<Share> shares =
        Stream.of(new Share(from, from.cancel()), new Share(to, to.book(call)))
            .sorted(Comparator.comparing(share -> share.board.name))
            .toList();
    new Edit(shares, () -> to.onBooked(call)).begin();
    return true;
  }

  private void submit(BoardModel board, Request.Part part, Runnable onConfirmed) {
    new Edit(List.of(new Share(board, part)), onConfirmed).begin();
  }

  private final class Edit {
    private final List<Share> shares;
    private final BoardModel decider;
    private final Runnable onConfirmed;
    private final long dueNanos = timeline.nanos();
    private final String client;
    private final TreeSet<Long> openNumbers;

    /**
     * This is 0 between a retryable rejection and the next attempt, and after the edit completes.
     */
    private long n;

    private int attempts;
    private int setbacks;

    Edit(List<Share> shares, Runnable onConfirmed) {
      this.shares = shares;
      this.decider = shares.get(0).board;
      this.onConfirmed = onConfirmed;
      this.client = decider.name + "-" + random.nextInt(decider.isBusy ? BUSY_CREW : CREW);
      this.openNumbers =
          openByClient.computeIfAbsent(isLifelike ? client : "", unused -> new TreeSet<>());
    }

    void begin() {
      open++;
      if (isInOrder) {
        ArrayDeque<Edit> lane = lanes.computeIfAbsent(client, unused -> new ArrayDeque<>());
        lane.add(this);
        if (lane.size() > 1) {
          return;
        }
      }
      sendAnew();
    }

    private void sendAnew() {
      n = ++lastNumber;
      openNumbers.add(n);
      send();
    }

    private void send() {
      SimulatedMachine server = decider.preferred();
      int attempt = ++attempts;
      var request =
          new Request.Edit(
              "planner",
              client,
              n,
              HonestErrors.EPOCH_MILLIS + dueNanos / MILLIS,
              openNumbers.first() - 1,
              shares.stream().map(Share::part).toList());
      server.submit(request, ATTEMPT_MILLIS, reply -> onReply(server, request.n(), attempt, reply));
      // A server that runs would answer the client's pings, and so be waited for.
      if (isLifelike && !server.servesClients()) {
        timeline.after(
            SILENCE_NANOS, () -> tryElsewhere(server, attempt)); // It may be back by then.
      } else {
        awaitSilence(server, attempt);
      }
    }

    private void awaitSilence(SimulatedMachine server, int attempt) {
      timeline.after(
          SILENCE_NANOS,
          () -> {
            if (!server.servesClients()) {
              tryElsewhere(server, attempt);
            } else if (isLatest(attempt)) {
              awaitSilence(server, attempt);
            }
          });
    }

    private boolean isLatest(int attempt) {
      return n != 0 && attempt == attempts;
    }

    private void tryElsewhere(SimulatedMachine failed, int attempt) {
      if (isLatest(attempt)) {
        decider.moveOnFrom(failed);
        resends++;
        send();
      }
    }

    private void onSetback(SimulatedMachine server, int attempt, Answer answer) {
      if (!isLatest(attempt)) {
        return;
      }
      if (movesOn(answer)) {
        decider.moveOnFrom(server);
      }
      resends++;
      int resting = ++attempts;
      timeline.after(
          backoffNanos(setbacks++, answer, random),
          () -> {
            if (isLatest(resting)) {
              send();
            }
          });
    }

    private void onReply(SimulatedMachine server, long answered, int attempt, Reply reply) {
      Answer answer = reply.answer();
      if (answer instanceof Answer.Confirmed confirmed) {
        if (answered == n) {
          confirm(confirmed, reply);
        } else {
          shares.forEach(share -> share.board.onConfirmedAgain(seqOn(share, confirmed)));
        }
      } else if (answer instanceof Answer.Rejected rejected && rejected.isWorthRetrying()) {
        if (answered == n) {
          settle();
          long pauseNanos =
              isLifelike
                  ? backoffNanos(Math.max(PROMPT_ATTEMPTS, setbacks++), answer, random)
                  : random.nextLong(BACKOFF_NANOS);
          timeline.after(pauseNanos, this::sendAnew);
        }
      } else if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
        if (isLifelike) {
          onSetback(server, attempt, answer);
        } else {
          timeline.after(random.nextLong(BACKOFF_NANOS), () -> tryElsewhere(server, attempt));
        }
      } else if (answered == n || !isSettled(answer)) {
        throw new Violation("true answers", "an edit of " + decider.name + " got " + answer);
      }
    }

    private void confirm(Answer.Confirmed confirmed, Reply reply) {
      shares.forEach(share -> share.board.onConfirmed(seqOn(share, confirmed), n));
      if (reply.sooner() != null && fleet.machine(reply.sooner()).servesClients()) {
        decider.prefer(fleet.machine(reply.sooner()));
      }
      settle();
      open--;
      latencies.add(kind(), timeline.nanos() - dueNanos);
      if (shares.size() == 1 && !decider.isBusy) {
        latencies.quietNanos.addLong(timeline.nanos() - dueNanos);
      }
      ArrayDeque<Edit> lane = lanes.get(client);
      if (lane != null && lane.remove(this) && !lane.isEmpty()) {
        lane.element().sendAnew();
      }
      onConfirmed.run();
    }

    private Kind kind() {
      if (shares.size() == 1) {
        return Kind.SINGLE;
      }
      return shares.get(1).board.port == decider.port ? Kind.NEAR_MOVE : Kind.FAR_MOVE;
    }

    private void settle() {
      openNumbers.remove(n);
      n = 0;
    }
  }

  private static long seqOn(Share share, Answer.Confirmed confirmed) {
    return requireNonNull(confirmed.seqs().get(share.board.name));
  }

  /**
   * Recognises the answer that an attempt gets if it waited in a paused server until long after
   * another attempt was answered.
   */
  private static boolean isSettled(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.SETTLED;
  }
}
