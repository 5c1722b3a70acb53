package tessera.bench.load;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.bench.load.OperationMix.Part;
import tessera.client.Outcome;

/**
 * Numbers the edits of a {@link LeanPlanner}. As in the library, an ordered edit is sent only when
 * the earlier ones on its boards have their outcomes.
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
    for (int i = 0; ordered && !numbered.isEmpty() && i < parts.size(); i++) {
      Board board = parts.get(i).board();
      if (queueBehind(waiting, board, edit) || queueBehind(numbered, board, edit)) {
        edit.predecessors++;
      }
    }
    if (edit.predecessors > 0) {
      waiting.add(edit);
    } else {
      edit.takeNumber();
      edit.send();
    }
  }

  /** Makes {@code next} the successor of the board's last edit, if that is among these. */
  private static boolean queueBehind(ArrayDeque<Submission> edits, Board board, Submission next) {
    for (Iterator<Submission> latestFirst = edits.descendingIterator(); latestFirst.hasNext(); ) {
      Submission earlier = latestFirst.next();
      for (int i = 0; i < earlier.parts.size(); i++) {
        if (earlier.parts.get(i).board().equals(board) && earlier.successors[i] == null) {
          earlier.successors[i] = next;
          return true;
        }
      }
    }
    return false;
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

    Submission(List<Part> parts, Consumer<Outcome> done) {
      super(LeanEdits.this.planner, parts.get(0).board());
      this.parts = parts;
      this.done = done;
      this.successors = new Submission[parts.size()];
    }

    void takeNumber() {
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
          + (",\"settled\":" + (numbered.getFirst().n - 1) + ",\"timeoutMs\":2000,\"boards\":{\"")
          + (parts.get(0).board().id() + "\":[" + parts.get(0).change().op() + ']' + others + "}}");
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
          waiting.remove(next);
          next.takeNumber();
          next.send();
        }
      }
    }
  }
}
