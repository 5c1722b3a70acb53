package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tessera.client.retry.SendWindow;

/**
 * Keeps those of one user's edits in order that share a board.
 *
 * <p>Each board has a {@link Pipeline}. A multi-board edit is sent only when every earlier edit to
 * any of its boards has an outcome, and later ones wait for its own. It joins the pipelines of all
 * its boards at once, so such edits cannot deadlock.
 *
 * <p>Unordered edits wait for a slot in a {@link SendWindow} instead. Each list of boards has its
 * own window, so that a move to a board that is down does not hold up edits to its other board.
 */
final class EditQueue {
  final String client;
  final ConnectionPool pool;
  final Queries queries;
  final SeenSeqs seen;
  final Numbering numbering = new Numbering();

  /** The eras that boards have named in answers to edits. Only a loss or a restore makes one. */
  private final Map<String, String> toldEras = new HashMap<>();

  private final Map<String, Pipeline> pipelines = new HashMap<>();
  private final Map<String, EditSubmission> latest = new HashMap<>();
  private final Map<List<String>, SendWindow<EditSubmission>> windows = new HashMap<>();

  /** The boards of each edit that has run out of patience, until they judge another. */
  private final Set<List<String>> givenUp = new HashSet<>();

  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
  private boolean starting;

  private long lastTicket;

  EditQueue(String client, ConnectionPool pool, Queries queries, SeenSeqs seen) {
    this.client = client;
    this.pool = pool;
    this.queries = queries;
    this.seen = seen;
  }

  void submit(Edit edit, Consumer<Outcome> done) {
    enqueue(new EditSubmission(this, edit, edit.boards(), done));
  }

  void submitLatest(String key, Edit edit, Consumer<Outcome> done) {
    EditSubmission stale = latest.get(key);
    boolean replaces = stale != null && withdraw(stale);
    var submission = new EditSubmission(this, edit, edit.boards(), done);
    submission.key = key;
    latest.put(key, submission);
    enqueue(submission);
    if (replaces) {
      requireNonNull(stale).onReplaced();
    }
  }

  private void enqueue(EditSubmission submission) {
    boolean isFirst = true;
    for (String board : submission.boards()) {
      Pipeline pipeline = pipelines.get(board);
      if (pipeline == null) {
        pipelines.put(board, new Pipeline(pool, board, submission));
      } else {
        isFirst = false;
        pipeline.add(submission);
      }
    }
    if (isFirst) {
      submission.onTurn();
    }
  }

  /**
   * Takes an edit out of its pipelines, unless it has been sent or is about to be, or a later one
   * may build on it.
   */
  private boolean withdraw(EditSubmission submission) {
    List<Pipeline> own = submission.boards().stream().map(this::pipelineOf).toList();
    if (submission.n() != 0 || own.stream().anyMatch(it -> !it.mayDoWithout(submission))) {
      return false;
    }
    own.forEach(pipeline -> pipeline.withdraw(submission));
    return true;
  }

  void rewindTo(EditSubmission submission) {
    submission.orderedBoards().forEach(board -> pipelineOf(board).rewind());
  }

  Pipeline pipelineOf(String board) {
    return requireNonNull(pipelines.get(board));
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

  /** Returns the latest era of the board that the session knows. */
  String eraOf(String board) {
    String told = toldEras.get(board);
    if (told != null) {
      return told;
    }
    SeenEra era = seen.markOf(board).era();
    return era == null ? SeenEra.FIRST : era.id;
  }

  void onEraTold(String board, String era) {
    seen.markOf(board).onEraTold(eraOf(board), era);
    if (toldEras.size() == SeenSeqs.MAX_BOARDS) {
      toldEras.clear();
    }
    toldEras.put(board, era);
  }

  void onGivenUp(List<String> boards) {
    if (givenUp.size() == SeenSeqs.MAX_BOARDS) {
      givenUp.clear();
    }
    givenUp.add(boards);
  }

  void onJudged(List<String> boards) {
    if (!givenUp.isEmpty()) {
      givenUp.remove(boards);
      boards.forEach(board -> givenUp.remove(List.of(board)));
    }
  }

  boolean hasGivenUpOn(List<String> boards) {
    return givenUp.contains(boards) || boards.stream().map(List::of).anyMatch(givenUp::contains);
  }

  long nextTicket() {
    return ++lastTicket;
  }

  /** The edit's successors wait for {@link #startReady}, so that its outcome is reported first. */
  void leaveQueues(EditSubmission submission) {
    if (submission.key != null) {
      latest.remove(submission.key, submission);
    }
    for (String board : submission.orderedBoards()) {
      Pipeline pipeline = pipelineOf(board);
      EditSubmission next = pipeline.advance();
      if (next == null) {
        pipelines.remove(board);
      } else if (isFirstInItsQueues(next)) {
        ready.add(next::onTurn);
        ready.add(pipeline::sendEarly);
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
      if (!pipelineOf(board).beginsWith(submission)) {
        return false;
      }
    }
    return true;
  }
}
