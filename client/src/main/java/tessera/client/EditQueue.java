package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Numbers one user's edits, and keeps those that share a board in order.
 *
 * <p>An edit is sent only when every earlier edit to any of its boards has an outcome. Sending them
 * in order on one connection would not be enough. The first may be refused or {@code held} while
 * the second succeeds, and after a failover a copy of the first may still be in flight through the
 * old server. An edit joins the queues of all its boards at once, so multi-board edits cannot
 * deadlock.
 */
final class EditQueue {
  final String client;
  final ConnectionPool pool;
  final Queries queries;
  final SeenSeqs seen;

  private final Map<String, ArrayDeque<EditSubmission>> queues = new HashMap<>();
  private final ArrayDeque<EditSubmission> ready = new ArrayDeque<>();
  private boolean starting;

  /** The numbers that may yet be resent, lowest first. */
  private final Set<Long> unsettled = new LinkedHashSet<>();

  private long lastN;

  EditQueue(String client, ConnectionPool pool, Queries queries, SeenSeqs seen) {
    this.client = client;
    this.pool = pool;
    this.queries = queries;
    this.seen = seen;
  }

  void submit(Edit edit, Consumer<Outcome> done) {
    var submission = new EditSubmission(this, edit, edit.boards(), done);
    for (String board : edit.boards()) {
      queues.computeIfAbsent(board, unused -> new ArrayDeque<>(2)).add(submission);
    }
    if (isFirstInItsQueues(submission)) {
      submission.send();
    }
  }

  void submitUnordered(Edit edit, Consumer<Outcome> done) {
    new EditSubmission(this, edit, List.of(), done).send();
  }

  long nextN() {
    unsettled.add(++lastN);
    return lastN;
  }

  void settle(long n) {
    unsettled.remove(n);
  }

  long settled() {
    return unsettled.isEmpty() ? lastN : unsettled.iterator().next() - 1;
  }

  /** Reports an edit's outcome, and only then sends its successors. */
  void finish(EditSubmission submission, Runnable report) {
    for (String board : submission.orderedBoards()) {
      ArrayDeque<EditSubmission> queue = requireNonNull(queues.get(board));
      queue.removeFirst();
      if (queue.isEmpty()) {
        queues.remove(board);
      } else if (isFirstInItsQueues(queue.getFirst())) {
        ready.add(queue.getFirst());
      }
    }
    report.run();
    // This is a loop instead of recursion, because thousands of edits end in a row when a session
    // closes.
    if (!starting) {
      starting = true;
      while (!ready.isEmpty()) {
        ready.removeFirst().send();
      }
      starting = false;
    }
  }

  private boolean isFirstInItsQueues(EditSubmission submission) {
    for (String board : submission.orderedBoards()) {
      if (!requireNonNull(queues.get(board)).getFirst().equals(submission)) {
        return false;
      }
    }
    return true;
  }
}
