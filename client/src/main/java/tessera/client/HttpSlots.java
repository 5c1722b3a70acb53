package tessera.client;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;

/** Bounds a session's open HTTP requests, since each of them takes a connection. */
final class HttpSlots {
  private static final int MAX_OPEN = 32;

  private final Set<Query> open = new HashSet<>(0);
  private final ArrayDeque<Query> waiting = new ArrayDeque<>(0);
  private boolean isStarting;

  void await(Query query) {
    waiting.add(query);
    start();
  }

  /** A query that backs off gives up its slot, so a board that is down holds up no others. */
  void release(Query query) {
    if (open.remove(query)) {
      start();
    }
  }

  /** This does not recurse, because thousands of queries end at once when a session closes. */
  private void start() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      while (open.size() < MAX_OPEN && !waiting.isEmpty()) {
        Query next = waiting.remove();
        open.add(next);
        next.onSlotGranted();
      }
    } finally {
      isStarting = false;
    }
  }
}
