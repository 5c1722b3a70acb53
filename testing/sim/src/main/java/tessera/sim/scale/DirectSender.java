package tessera.sim.scale;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.List;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.sim.check.HonestErrors;
import tessera.sim.check.Violation;
import tessera.sim.world.EventQueue;

/**
 * A minimal client for {@link FleetTrial}, which needs no connections and so scales to thousands of
 * servers. It follows the servers' routing advice, and tries the next server in the roster after a
 * timeout.
 */
final class DirectSender implements EditSender {
  private static final long SILENCE_NANOS = 300 * MILLIS;
  private static final long BACKOFF_NANOS = 20 * MILLIS;
  private static final long ATTEMPT_MILLIS = 2_000;
  private static final int CREW = 5;

  private final LockstepCluster fleet;
  private final EventQueue timeline;
  private final RandomGenerator random;
  private final TreeSet<Long> openNumbers = new TreeSet<>();
  private long lastNumber;

  DirectSender(LockstepCluster fleet, RandomGenerator random) {
    this.fleet = fleet;
    this.timeline = fleet.timeline();
    this.random = random;
  }

  @Override
  public void send(List<Share> shares, Runnable onConfirmed) {
    new Edit(shares, onConfirmed).sendAnew();
  }

  private final class Edit {
    private final List<Share> shares;
    private final BoardModel decider;
    private final Runnable onConfirmed;
    private final long dueNanos = timeline.nanos();
    private final String client;

    /**
     * This is 0 between a retryable rejection and the next attempt, and after the edit completes.
     */
    private long n;

    private int attempts;

    Edit(List<Share> shares, Runnable onConfirmed) {
      this.shares = shares;
      this.decider = shares.get(0).board();
      this.onConfirmed = onConfirmed;
      this.client = decider.name + "-" + random.nextInt(CREW);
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
      // A running server would answer the client's pings, so the client keeps waiting.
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
          shares.forEach(share -> share.board().onConfirmedAgain(seqOn(share, confirmed)));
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
      shares.forEach(share -> share.board().onConfirmed(seqOn(share, confirmed), n));
      if (reply.sooner() != null && fleet.machine(reply.sooner()).isRunning()) {
        decider.prefer(fleet.machine(reply.sooner()));
      }
      settle();
      onConfirmed.run();
    }

    private void settle() {
      openNumbers.remove(n);
      n = 0;
    }
  }

  private static long seqOn(Share share, Answer.Confirmed confirmed) {
    return requireNonNull(confirmed.seqs().get(share.board().name));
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
