package tessera.torture.load;

import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One {@code client} of the API. It numbers its edits and resends them through other servers until
 * they have an outcome. It exercises every awkward behaviour that the contract allows.
 */
final class Planner {
  private static final long MINUTE_MS = 60_000;

  /** After this long an edit is sent again, though its last attempt may yet be answered. */
  private static final long RESEND_MS = 1_500;

  private static final long MAX_BACKOFF_MS = 1_000;

  /** An edit without {@code at} may be resent for only 5 minutes. */
  private static final long UNSTAMPED_LIFETIME = 4 * MINUTE_MS * Time.MILLISECOND;

  private final Clients clients;
  private final User user;
  private final String client;
  private final boolean settles;
  private final TreeSet<Long> open = new TreeSet<>();
  private long lastN;
  private long settledSent;
  private int unanswered;
  private boolean quiet;

  Planner(Clients clients, User user, String client, boolean settles) {
    this.clients = clients;
    this.user = user;
    this.client = client;
    this.settles = settles;
  }

  /** Submits an edit, and passes on its last answer, which need not be an outcome. */
  void submit(Map<Board, ArrayNode> parts, Consumer<Exchange> onEnd) {
    var submission = new Submission(++lastN, parts, onEnd);
    open.add(lastN);
    parts.keySet().forEach(board -> board.openEdits++);
    submission.attempt();
    if (!quiet && clients.chance(0.03)) {
      submission.attempt();
    }
  }

  /** From now on, sends only ordinary edits and no late copies. */
  void sendOnlyPlainEdits() {
    quiet = true;
  }

  boolean isIdle() {
    return open.isEmpty() && unanswered == 0;
  }

  private final class Submission {
    private final long n;
    private final Map<Board, ArrayNode> parts;
    private final Consumer<Exchange> onEnd;
    private final ObjectNode edit;
    private final long giveUpAt;
    private int attempts;

    Submission(long n, Map<Board, ArrayNode> parts, Consumer<Exchange> onEnd) {
      this.n = n;
      this.parts = parts;
      this.onEnd = onEnd;
      edit = Json.object().put("client", client).put("n", n);
      if (quiet || !clients.chance(0.02)) {
        edit.put("at", clients.serverClockMs() - (quiet ? 0 : ageMs()));
      }
      if (settles && n > 1) {
        settledSent = Math.max(settledSent, (open.isEmpty() ? n : open.first()) - 1);
        edit.put("settled", settledSent);
      }
      if (!quiet && clients.chance(0.02)) {
        edit.put("timeoutMs", 100 + clients.random.nextInt(900));
      }
      var boards = edit.putObject("boards");
      parts.forEach((board, ops) -> boards.set(board.id, ops));
      // Only an edit that is never resent can show that "refused" had no effect.
      boolean abandons = !quiet && clients.chance(0.2);
      giveUpAt =
          abandons
              ? 0
              : edit.has("at") ? Long.MAX_VALUE : clients.recorder.now() + UNSTAMPED_LIFETIME;
    }

    /**
     * Returns an edit's age, usually zero. Some edits expire within seconds, so that even a short
     * run sees boards forget outcomes.
     */
    private long ageMs() {
      return switch (clients.random.nextInt(400)) {
        case 0 -> 10 * MINUTE_MS;
        case 1 -> -10 * MINUTE_MS;
        case 2, 3, 4, 5, 6, 7, 8, 9 -> 5 * MINUTE_MS - clients.random.nextInt(20_000);
        // These lie on either side of the minute that an edit may be ahead.
        case 10 -> -MINUTE_MS - 10_000;
        case 11 -> -MINUTE_MS + 10_000;
        default -> 0;
      };
    }

    void attempt() {
      int attempt = ++attempts;
      send(exchange -> onAnswer(attempt, exchange));
      resendAfter(RESEND_MS, attempt);
    }

    private void resendAfter(long delayMs, int attempt) {
      clients.loop.after(
          delayMs,
          () -> {
            if (open.contains(n) && attempts == attempt) {
              attempt();
            }
          });
    }

    private void onAnswer(int attempt, Exchange exchange) {
      if (!open.contains(n)) {
        return;
      }
      if (exchange.undecided() && exchange.got() < giveUpAt) {
        resendAfter(Math.min(MAX_BACKOFF_MS, 25L << Math.min(attempt, 10)), attempt);
        return;
      }
      open.remove(n);
      parts.keySet().forEach(board -> board.openEdits--);
      if (!exchange.undecided() && clients.chance(attempts > 1 ? 0.2 : 0.05)) {
        sendLateCopy();
      }
      onEnd.accept(exchange);
    }

    /** The copy arrives at once, or after some faults, or after the board may have forgotten. */
    private void sendLateCopy() {
      long horizonMs =
          clients.chance(0.3)
              ? 50
              : clients.chance(0.9) || !edit.has("at") ? 30_000 : 7 * MINUTE_MS;
      // An edit dated ahead would become valid while it waited.
      if (Json.number(edit, "at") <= clients.serverClockMs()) {
        clients.loop.after(
            clients.random.nextLong(horizonMs),
            () -> {
              if (!quiet) {
                send(exchange -> {});
              }
            });
      }
    }

    private void send(Consumer<Exchange> reply) {
      var server = user.anyServer();
      if (server.isEmpty() || parts.keySet().stream().anyMatch(board -> board.dropped)) {
        return;
      }
      long clockMs = clients.serverClockMs();
      unanswered++;
      parts.keySet().forEach(board -> board.unanswered++);
      user.edit(
          server.get(),
          edit,
          exchange -> {
            unanswered--;
            parts.keySet().forEach(board -> board.unanswered--);
            var attempt = new Entry.Attempt(user.subject, edit, clockMs, settledSent, exchange);
            parts.keySet().forEach(board -> clients.record(board, attempt));
            reply.accept(exchange);
          });
    }
  }
}
