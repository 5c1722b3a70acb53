package tessera.board;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.api.Step;

/**
 * The messages of plain Skeen: an edit goes to all its boards at once, and each sends its vote to
 * all the others. A board that has voted yes can only wait for the rest, as nobody may abort.
 */
final class Exchange {
  private static final long STEP_NANOS = SECONDS.toNanos(1);
  private static final long OUTCOME_NANOS = SECONDS.toNanos(5);

  private final Board board;
  private final Steps steps;
  private final Courier courier;

  /** The latest attempt at each edit whose poll is open here. */
  private final TreeMap<EditId, Consumer<Answer>> waiting = new TreeMap<>();

  Exchange(Board board, Steps steps, Courier courier) {
    this.board = board;
    this.steps = steps;
    this.courier = courier;
  }

  /** At the replica that was given the edit: proposes it, and gathers what each board did. */
  void begin(Request.Edit edit, EditId id, Consumer<Answer> answer) {
    List<String> boards = edit.parts().stream().map(Request.Part::board).toList();
    var results = new TreeMap<String, Answer>();
    for (Request.Part part : edit.parts()) {
      var ask = new Step.Ask(part.board(), id, edit.atMillis(), boards, 0, part.opsJson());
      courier.send(
          new Step.Propose(ask),
          OUTCOME_NANOS,
          result -> {
            results.put(part.board(), result);
            if (results.size() == boards.size()) {
              answer.accept(outcomeOf(results));
            }
          });
    }
  }

  private static Answer outcomeOf(SortedMap<String, Answer> results) {
    var seqs = new TreeMap<String, Long>();
    Answer.Rejected objection = null;
    for (var entry : results.entrySet()) {
      if (entry.getValue() instanceof Answer.Confirmed applied) {
        seqs.put(entry.getKey(), applied.seqs().get(entry.getKey()));
      } else if (entry.getValue() instanceof Answer.Rejected no) {
        objection = Refusals.weightier(no, objection);
      } else if (!(entry.getValue() instanceof Answer.Verdict)) {
        return new Answer.Unknown("board " + entry.getKey() + " has not said what it did");
      }
    }
    if (seqs.size() == results.size()) {
      return new Answer.Confirmed(seqs);
    }
    return objection != null ? objection : new Answer.Unknown("its outcome is forgotten");
  }

  /** A board in doubt votes no, unless it has voted already. */
  void onPropose(Step.Propose propose, Consumer<Answer> answer) {
    Step.Ask ask = propose.ask();
    Step step =
        board.isInDoubt()
            ? new Step.Ballot(board.name(), ask.id(), ask.atMillis(), board.name(), 0, true)
            : propose;
    steps.multicast(
        new Message.Asked(step),
        own -> {
          if (own instanceof Answer.Unknown) {
            answer.accept(own);
            return;
          }
          for (String other : ask.boards()) {
            if (!other.equals(board.name())) {
              var ballot =
                  new Step.Ballot(
                      other, ask.id(), ask.atMillis(), board.name(), voteIn(own), false);
              courier.send(ballot, STEP_NANOS, unused -> {});
            }
          }
          Consumer<Answer> earlier = waiting.put(ask.id(), answer);
          if (earlier != null) {
            earlier.accept(new Answer.Unknown("a later attempt waits in this one's place"));
          }
          reconsider();
        });
  }

  /** Repeats this board's vote to those that it has not heard, and logs what they say to that. */
  void remind(Claim claim, boolean insists, Runnable done) {
    Polls polls = board.machine().polls();
    EditId id = claim.part().id();
    long atMillis = polls.atMillisOf(claim);
    List<String> unheard = polls.unheard(claim);
    int[] open = {unheard.size()};
    Consumer<Answer> onEnded =
        unused -> {
          if (--open[0] == 0) {
            done.run();
          }
        };
    for (String other : unheard) {
      courier.send(
          new Step.Ballot(other, id, atMillis, board.name(), claim.vote(), insists),
          STEP_NANOS,
          theirs -> {
            if (theirs instanceof Answer.Voted || theirs.equals(Answer.Verdict.RELEASE)) {
              var ballot =
                  new Step.Ballot(board.name(), id, atMillis, other, voteIn(theirs), false);
              steps.multicast(new Message.Asked(ballot), onEnded);
            } else {
              onEnded.accept(theirs);
            }
          });
    }
  }

  void reconsider() {
    if (!waiting.isEmpty()) {
      Machine machine = board.machine();
      waiting.keySet().stream()
          .filter(id -> !machine.polls().isOpen(id))
          .toList()
          .forEach(id -> answer(id, machine.polls().outcomeOf(id)));
    }
  }

  void abandon() {
    List.copyOf(waiting.keySet()).forEach(id -> answer(id, null));
  }

  private void answer(EditId id, @Nullable Answer outcome) {
    Consumer<Answer> answer = waiting.remove(id);
    if (answer != null) {
      answer.accept(outcome != null ? outcome : new Answer.Unknown("this replica cannot tell"));
    }
  }

  private static long voteIn(Answer answer) {
    return answer instanceof Answer.Voted voted ? voted.timestamp() : 0;
  }
}
