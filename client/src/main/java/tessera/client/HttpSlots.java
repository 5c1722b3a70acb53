package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Bounds a session's open HTTP requests, since each of them takes a connection. The others wait in
 * one queue for each board that must answer them, and the queues take turns.
 */
final class HttpSlots {
  private static final int MAX_OPEN = 32;

  private final Set<Query> open = new HashSet<>(0);
  private final Map<String, ArrayDeque<Query>> waiting = new LinkedHashMap<>(0);

  /** When each queue that has waiting queries last got a final answer. */
  private final Map<String, Long> answeredNanos = new HashMap<>(0);

  private boolean isStarting;

  void await(Query query) {
    waiting.computeIfAbsent(query.queue(), unused -> new ArrayDeque<>()).add(query);
    start();
  }

  void onAnswered(Query query, long nowNanos) {
    if (waiting.containsKey(query.queue())) {
      answeredNanos.put(query.queue(), nowNanos);
    }
  }

  /** A query that backs off gives up its slot, so a board that is down holds up no others. */
  void release(Query query) {
    if (open.remove(query)) {
      start();
    }
  }

  /**
   * Frees the slot of a query that was refused until its patience ended. Those that have waited as
   * long behind it end too, or each would add the time of one more attempt.
   */
  void onGivenUp(Query query, String reason, String message) {
    if (!open.remove(query)) {
      return;
    }
    var overdue = new ArrayList<Query>();
    waiting.computeIfPresent(
        query.queue(),
        (unused, queue) -> {
          while (!queue.isEmpty() && queue.element().isOverdue()) {
            overdue.add(queue.remove());
          }
          return queue.isEmpty() ? null : queue;
        });
    answeredNanos.keySet().retainAll(waiting.keySet());
    overdue.forEach(other -> other.giveUp(reason, message));
    start();
  }

  private Query takeNext() {
    String name = waiting.keySet().iterator().next();
    ArrayDeque<Query> queue = requireNonNull(waiting.remove(name));
    Query next = queue.remove();
    Long answered = queue.isEmpty() ? answeredNanos.remove(name) : answeredNanos.get(name);
    if (!queue.isEmpty()) {
      waiting.put(name, queue);
    }
    if (answered != null && next.setbacks() == 0) {
      next.beginPatienceAt(answered);
    }
    return next;
  }

  /** This does not recurse, because thousands of queries end at once when a session closes. */
  private void start() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      while (open.size() < MAX_OPEN && !waiting.isEmpty()) {
        Query next = takeNext();
        open.add(next);
        next.onSlotGranted();
      }
    } finally {
      isStarting = false;
    }
  }
}
