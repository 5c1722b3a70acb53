package tessera.sim.scale;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.Comparator;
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
 * Edits the boards in an open loop, and sends each edit until it is confirmed. Like the real
 * client, it follows the servers' advice, and tries the next of the roster after a silence.
 */
final class OpenLoopClients {
  private static final long SILENCE_NANOS = 300 * MILLIS;
  private static final long BACKOFF_NANOS = 20 * MILLIS;
  private static final long ATTEMPT_MILLIS = 2_000;
  private static final int MOVES_PERCENT = 5;
  private static final int BOOKINGS_AND_CANCELLATIONS_PERCENT = 15;
  private static final int CREW = 5;

  /** What an edit is, for its wait. A far move is to another port. */
  enum Kind {
    SINGLE,
    NEAR_MOVE,
    FAR_MOVE
  }

  /** The waits of the edits that were confirmed in one stretch of time. */
  static final class Waits {
    private final Map<Kind, LongArrayList> nanos = new TreeMap<>();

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

  private record Share(BoardModel quay, Request.Part part) {}

  private final LockstepCluster fleet;
  private final EventQueue timeline;
  private final PeakWorkload harbour;
  private final RandomGenerator random;
  private final TreeSet<Long> openNumbers = new TreeSet<>();
  private Waits waits = new Waits();
  private long lastNumber;
  private long open;
  private boolean isOffering;

  OpenLoopClients(LockstepCluster fleet, PeakWorkload harbour, RandomGenerator random) {
    this.fleet = fleet;
    this.timeline = fleet.timeline();
    this.harbour = harbour;
    this.random = random;
  }

  void bookFirstCalls() {
    harbour.quays().forEach(quay -> submit(quay, quay.firstCalls(), () -> {}));
  }

  void start() {
    isOffering = true;
    offer();
  }

  void stop() {
    isOffering = false;
  }

  boolean areAnswered() {
    return open == 0;
  }

  /** Collects the waits of the edits that are confirmed from now until the next call. */
  Waits newWaits() {
    waits = new Waits();
    return waits;
  }

  private void offer() {
    if (isOffering) {
      edit(harbour.nextEdited());
      timeline.after(Math.round(random.nextExponential() * 1e9 / harbour.rate()), this::offer);
    }
  }

  private void edit(BoardModel quay) {
    int kind = random.nextInt(100);
    if (kind < MOVES_PERCENT && move(quay, harbour.partnerOf(quay))) {
      return;
    }
    if (kind < 100 - BOOKINGS_AND_CANCELLATIONS_PERCENT) {
      submit(quay, quay.amend(random.nextInt(Integer.MAX_VALUE)), () -> {});
    } else if (quay.surplus() > 0) {
      submit(quay, quay.cancel(), () -> {});
    } else {
      int call = quay.newCall();
      submit(quay, quay.book(call), () -> quay.onBooked(call));
    }
  }

  /** From the fuller board to the emptier, or busy boards would soon have no calls left. */
  private boolean move(BoardModel one, BoardModel other) {
    BoardModel from = one.surplus() >= other.surplus() ? one : other;
    BoardModel to = from.equals(one) ? other : one;
    if (one.equals(other) || !from.canCancel()) {
      return false;
    }
    int call = to.newCall();
    List<Share> shares =
        Stream.of(new Share(from, from.cancel()), new Share(to, to.book(call)))
            .sorted(Comparator.comparing(share -> share.quay.name))
            .toList();
    new Edit(shares, () -> to.onBooked(call)).begin();
    return true;
  }

  private void submit(BoardModel quay, Request.Part part, Runnable onConfirmed) {
    new Edit(List.of(new Share(quay, part)), onConfirmed).begin();
  }

  private final class Edit {
    private final List<Share> shares;
    private final BoardModel decider;
    private final Runnable onConfirmed;
    private final long dueNanos = timeline.nanos();
    private final String client;

    /** 0 between a rejection that is worth retrying and the next try, and after the end. */
    private long n;

    private int attempts;

    Edit(List<Share> shares, Runnable onConfirmed) {
      this.shares = shares;
      this.decider = shares.get(0).quay;
      this.onConfirmed = onConfirmed;
      this.client = decider.name + "-" + random.nextInt(CREW);
    }

    void begin() {
      open++;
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
      server.post(
          service ->
              service.submit(
                  request,
                  ATTEMPT_MILLIS,
                  server.toClient(reply -> onReply(server, request.n(), attempt, reply))));
      // A server that runs would answer the client's pings, and so be waited for.
      awaitSilence(server, attempt);
    }

    private void awaitSilence(SimulatedMachine server, int attempt) {
      timeline.after(
          SILENCE_NANOS,
          () -> {
            if (!server.isRunning()) {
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
        send();
      }
    }

    private void onReply(SimulatedMachine server, long answered, int attempt, Reply reply) {
      Answer answer = reply.answer();
      if (answer instanceof Answer.Confirmed confirmed) {
        if (answered == n) {
          confirm(confirmed, reply);
        } else {
          shares.forEach(share -> share.quay.onConfirmedAgain(seqOn(share, confirmed)));
        }
      } else if (answer instanceof Answer.Rejected rejected && rejected.isWorthRetrying()) {
        if (answered == n) {
          settle();
          timeline.after(random.nextLong(BACKOFF_NANOS), this::sendAnew);
        }
      } else if (answer instanceof Answer.Refused || answer instanceof Answer.Unknown) {
        timeline.after(random.nextLong(BACKOFF_NANOS), () -> tryElsewhere(server, attempt));
      } else if (answered == n || !isSettled(answer)) {
        throw new Violation("true answers", "an edit of " + decider.name + " got " + answer);
      }
    }

    private void confirm(Answer.Confirmed confirmed, Reply reply) {
      shares.forEach(share -> share.quay.onConfirmed(seqOn(share, confirmed), n));
      if (reply.sooner() != null && fleet.machine(reply.sooner()).isRunning()) {
        decider.prefer(fleet.machine(reply.sooner()));
      }
      settle();
      open--;
      waits.add(kind(), timeline.nanos() - dueNanos);
      onConfirmed.run();
    }

    private Kind kind() {
      if (shares.size() == 1) {
        return Kind.SINGLE;
      }
      return shares.get(1).quay.port == decider.port ? Kind.NEAR_MOVE : Kind.FAR_MOVE;
    }

    private void settle() {
      openNumbers.remove(n);
      n = 0;
    }
  }

  private static long seqOn(Share share, Answer.Confirmed confirmed) {
    return requireNonNull(confirmed.seqs().get(share.quay.name));
  }

  /** What an attempt that lay in a paused server is told, long after another was answered. */
  private static boolean isSettled(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.SETTLED;
  }
}
