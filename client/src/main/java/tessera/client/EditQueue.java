package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tessera.client.retry.SendWindow;

/**
 * Numbers one user's edits, and keeps those that share a board in order.
 *
 * <p>An edit is sent only when every earlier edit to any of its boards has an outcome. Sending them
 * in order on one connection would not be enough. The first may be refused or {@code held} while
 * the second succeeds, and after a failover a copy of the first may still be in flight through the
 * old server. An edit joins the queues of all its boards at once, so multi-board edits cannot
 * deadlock.
 *
 * <p>Unordered edits wait for a slot in a {@link SendWindow} instead. Each list of boards has its
 * own window, so that a move to a board that is down does not hold up edits to its other board.
 */
final class EditQueue {
  final String client;
  final ConnectionPool pool;
  final Queries queries;
  final SeenSeqs seen;

  private final Map<String, ArrayDeque<EditSubmission>> queues = new HashMap<>();
  private final Map<List<String>, SendWindow<EditSubmission>> windows = new HashMap<>();
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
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
    SendWindow<EditSubmission> window = windowOf(edit.boards());
    window.add(new EditSubmission(this, edit, List.of(), done));
    fill(edit.boards(), window);
  }

  void awaitSlotAgain(EditSubmission submission) {
    SendWindow<EditSubmission> window = windowOf(submission.boards());
    window.addAgain(submission);
    fill(submission.boards(), window);
  }

  /** Starts the edits for which the window has room, and forgets a window that is not in use. */
  void fill(List<String> boards, SendWindow<EditSubmission> window) {
    for (EditSubmission next = window.poll(); next != null; next = window.poll()) {
      EditSubmission granted = next;
      ready.add(() -> granted.onSlotGranted(window));
    }
    if (window.isIdle()) {
      windows.remove(boards);
    }
    startReady();
  }

  private SendWindow<EditSubmission> windowOf(List<String> boards) {
    return windows.computeIfAbsent(boards, unused -> new SendWindow<>());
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

  /** The edit's successors wait for {@link #startReady}, so that its outcome is reported first. */
  void leaveQueues(EditSubmission submission) {
    for (String board : submission.orderedBoards()) {
      ArrayDeque<EditSubmission> queue = requireNonNull(queues.get(board));
      queue.removeFirst();
      if (queue.isEmpty()) {
        queues.remove(board);
      } else if (isFirstInItsQueues(queue.getFirst())) {
        ready.add(queue.getFirst()::send);
      }
    }
  }

  void startReady() {
    // This is a loop instead of recursion, because thousands of edits end in a row when a session
    // closes.
    if (!starting) {
      starting = true;
      try {
        while (!ready.isEmpty()) {
          ready.removeFirst().run();
        }
      } finally {
        starting = false;
      }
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
