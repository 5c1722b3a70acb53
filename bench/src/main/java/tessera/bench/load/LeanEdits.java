package tessera.bench.load;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.OperationMix.Part;
import tessera.client.Outcome;

/**
 * Numbers the edits of a {@link LeanPlanner}. As in the library, an ordered edit of one board is
 * sent early, and names its predecessor in {@code follows}. It waits for its turn if either of them
 * is a move, or if the predecessor is in trouble. When an edit must be resent, the early attempts
 * behind it are given up, and are made again without a backoff of their own.
 */
final class LeanEdits {
  private final LeanPlanner planner;

  /** The edits that have a number and no outcome, lowest number first. */
  private final ArrayDeque<Submission> numbered = new ArrayDeque<>(3);

  private final ArrayDeque<Submission> waiting = new ArrayDeque<>(1);
  private long lastN;

  LeanEdits(LeanPlanner planner) {
    this.planner = planner;
  }

  void submit(List<Part> parts, boolean ordered, Consumer<Outcome> done) {
    var edit = new Submission(parts, done);
    Submission previous = null;
    for (int i = 0; ordered && !numbered.isEmpty() && i < parts.size(); i++) {
      Board board = parts.get(i).board();
      Submission last = queueBehind(waiting, board, edit);
      last = last != null ? last : queueBehind(numbered, board, edit);
      if (last != null) {
        previous = last;
        edit.predecessors++;
      }
    }
    waiting.add(edit);
    if (previous == null) {
      edit.start();
    } else {
      previous.startFollowers();
    }
  }

  /** Makes {@code next} the successor of the board's last edit, and returns that if it is here. */
  private static @Nullable Submission queueBehind(
      ArrayDeque<Submission> edits, Board board, Submission next) {
    for (Iterator<Submission> latestFirst = edits.descendingIterator(); latestFirst.hasNext(); ) {
      Submission earlier = latestFirst.next();
      for (int i = 0; i < earlier.parts.size(); i++) {
        if (earlier.parts.get(i).board().equals(board) && earlier.successors[i] == null) {
          earlier.successors[i] = next;
          return earlier;
        }
      }
    }
    return null;
  }

  void abandon() {
    numbered.forEach(edit -> edit.done.accept(new Outcome.Unknown("closed")));
    waiting.forEach(edit -> edit.done.accept(new Outcome.Failed("closed", "never sent")));
  }

  /** One edit, from its submission to its outcome. */
  private final class Submission extends LeanRequest {
    final List<Part> parts;
    final Consumer<Outcome> done;

    /** For each part, the planner's next edit to that board. */
    final @Nullable Submission[] successors;

    int predecessors;
    long n;
    long atMillis;
    long follows;
    boolean isStarted;

    /** Handles an answer that came before the predecessor's outcome. */
    @Nullable Runnable earlyAnswer;

    Submission(List<Part> parts, Consumer<Outcome> done) {
      super(LeanEdits.this.planner, parts.get(0).board());
      this.parts = parts;
      this.done = done;
      this.successors = new Submission[parts.size()];
    }

    void start() {
      if (n == 0) {
        waiting.remove(this);
        takeNumber();
      }
      isStarted = true;
      send();
    }

    void startFollowers() {
      Submission previous = this;
      for (Submission next; (next = previous.follower()) != null; previous = next) {
        next.follows = previous.n;
        next.start();
      }
    }

    /** Returns the successor, if it is waiting and may be sent now. */
    private @Nullable Submission follower() {
      Submission next = successors[0];
      boolean mayLead = isStarted && parts.size() == 1 && earlyAnswer == null && !hadSetback();
      boolean mayFollow = next != null && !next.isStarted && next.parts.size() == 1;
      return mayLead && mayFollow && planner.client.maySendEarly ? next : null;
    }

    private void takeNumber() {
      n = ++lastN;
      atMillis = 0;
      numbered.add(this);
    }

    @Override
    String toJson(long ref, long serverMillis) {
      atMillis = atMillis == 0 ? serverMillis : atMillis;
      String others = "";
      for (int i = 1; i < parts.size(); i++) {
        others += ",\"" + parts.get(i).board().id() + "\":[" + parts.get(i).change().op() + ']';
      }
      return ("{\"type\":\"edit\",\"ref\":" + ref + ",\"client\":\"" + planner.id())
          + ("\",\"n\":" + n + ",\"at\":" + atMillis)
          + (",\"settled\":" + (numbered.getFirst().n - 1))
          + (predecessors == 0 ? "" : ",\"follows\":" + follows)
          + ",\"timeoutMs\":2000,\"boards\":{\""
          + (parts.get(0).board().id() + "\":[" + parts.get(0).change().op() + ']' + others + "}}");
    }

    @Override
    void onAnswer(LeanLink link, LeanMessage answer) {
      if (predecessors == 0) {
        super.onAnswer(link, answer);
      } else {
        earlyAnswer = () -> onAnswer(link, answer);
      }
    }

    @Override
    void onLost() {
      if (predecessors == 0) {
        super.onLost();
      } else {
        earlyAnswer = this::onLost;
      }
    }

    @Override
    void sendAfterBackoff(long leastMillis) {
      for (var next = successors[0]; next != null && next.isStarted; next = next.successors[0]) {
        next.isStarted = false;
        next.earlyAnswer = null;
        next.withdraw();
      }
      super.sendAfterBackoff(leastMillis);
    }

    @Override
    void onOutcome(LeanLink link, LeanMessage answer) {
      numbered.remove(this);
      if (answer.status.equals("confirmed")) {
        finish(new Outcome.Confirmed(n, answer.seqs));
      } else if (answer.reason.equals("held") || answer.reason.equals("aborted")) {
        planner.client.retries.increment();
        takeNumber();
        sendAfterBackoff(answer.retryAfterMillis);
      } else if (answer.reason.equals("expired")) {
        finish(new Outcome.Unknown(answer.message));
      } else {
        finish(new Outcome.Rejected(answer.board, answer.seq, answer.reason, answer.message));
      }
    }

    private void finish(Outcome outcome) {
      done.accept(outcome);
      for (Submission next : successors) {
        if (next != null && --next.predecessors == 0) {
          next.onTurn();
        }
      }
    }

    private void onTurn() {
      if (!isStarted) {
        start();
        startFollowers();
      } else if (earlyAnswer != null) {
        earlyAnswer.run();
      }
    }
  }
}
