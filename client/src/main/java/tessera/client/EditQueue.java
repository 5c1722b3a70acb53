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
 * Names one user's edits, and keeps those that share a board in order.
 *
 * <p>An edit is sent only when every earlier one on any of its boards has its outcome. Sending in
 * order down one connection would not do: the first may be refused or {@code held} while the second
 * goes through, and after a failover a copy of the first may still be on its way through the old
 * server. Lanes are joined in one order, so edits of several boards can't wait for each other.
 */
final class EditQueue {
  final String client;
  final ConnectionPool pool;
  final Queries queries;
  final SeenSeqs seen;

  private final Map<String, ArrayDeque<EditSubmission>> lanes = new HashMap<>();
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
      lanes.computeIfAbsent(board, unused -> new ArrayDeque<>(2)).add(submission);
    }
    if (leadsItsLanes(submission)) {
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

  /** Tells of the outcome before any successor can have one. */
  void finish(EditSubmission submission, Runnable tell) {
    for (String board : submission.lanes()) {
      ArrayDeque<EditSubmission> lane = requireNonNull(lanes.get(board));
      lane.removeFirst();
      if (lane.isEmpty()) {
        lanes.remove(board);
      } else if (leadsItsLanes(lane.getFirst())) {
        ready.add(lane.getFirst());
      }
    }
    tell.run();
    // A loop and not recursion: in a closed session, thousands end one after the other.
    if (!starting) {
      starting = true;
      while (!ready.isEmpty()) {
        ready.removeFirst().send();
      }
      starting = false;
    }
  }

  private boolean leadsItsLanes(EditSubmission submission) {
    for (String board : submission.lanes()) {
      if (!requireNonNull(lanes.get(board)).getFirst().equals(submission)) {
        return false;
      }
    }
    return true;
  }
}
