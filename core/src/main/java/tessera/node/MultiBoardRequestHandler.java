package tessera.node;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.base.Member;
import tessera.board.machine.AppRegistry;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.Obstacle;
import tessera.board.multiboard.StepSender;
import tessera.directory.BoardEntry;
import tessera.discovery.BoardResolver;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/** The entry point for clients' edits and reads that involve several boards. */
final class MultiBoardRequestHandler {
  private static final Comparator<Request.Part> BY_NAME = Comparator.comparing(Request.Part::board);

  private final Member self;
  private final BoardResolver resolver;

  private final StepSender stepSender;
  private final AppRegistry apps;
  private final TimeoutQueue deadlines;
  private final CutRoom cutRoom;
  private long reads;

  MultiBoardRequestHandler(
      Member self,
      BoardResolver resolver,
      StepSender stepSender,
      AppRegistry apps,
      ServerHeap heap,
      TimeoutQueue deadlines) {
    this.cutRoom = new CutRoom(heap);
    this.self = self;
    this.resolver = resolver;

    this.stepSender = stepSender;
    this.apps = apps;
    this.deadlines = deadlines;
  }

  /**
   * Sends an edit to its decider, which is the first of its boards by name. The decider depends
   * only on the set of boards, so a resend finds the same outcome, and competing moves reach the
   * same board first.
   */
  void edit(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    Request.Part[] byName = edit.parts().toArray(new Request.Part[0]);
    Arrays.sort(byName, BY_NAME);
    List<Request.Part> parts = List.of(byName);
    Request.Edit sorted = edit.withParts(parts);
    Consumer<Reply> answer = given -> onAnswered(sorted, given, deadlineNanos, reply);
    vet(sorted, parts.size() - 1, deadlineNanos, answer);
  }

  private void onAnswered(
      Request.Edit edit, Reply given, long deadlineNanos, Consumer<Reply> reply) {
    if (given.answer() instanceof Answer.Rejected no && Obstacle.mayBeOfPurged(no)) {
      // This server sends the voters nothing, so it would never learn that one was purged.
      resolver.recheck(no.board());
    }
    if (mayHideOutcome(given.answer())) {
      new OutcomeLookup(given, reply).ask(edit, 0, deadlineNanos);
    } else {
      reply.accept(given);
    }
  }

  /** An earlier attempt may have been spelled otherwise, or have come before a deletion. */
  private static boolean mayHideOutcome(Answer answer) {
    return answer.forClients() instanceof Answer.Invalid invalid
        && (invalid.reason() == Answer.Invalid.Reason.MALFORMED
            || invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD);
  }

  /**
   * Asks the decider for an outcome or, if that is deleted, the other boards in turn. It has its
   * own timer, as a step may outlast its deadline.
   */
  private final class OutcomeLookup {
    private final Reply invalid;
    private final Consumer<Reply> reply;
    private boolean isAnswered;

    OutcomeLookup(Reply invalid, Consumer<Reply> reply) {
      this.invalid = invalid;
      this.reply = reply;
    }

    void ask(Request.Edit edit, int index, long deadlineNanos) {
      String board = edit.parts().get(index).board();
      var id = new EditId(edit.subject(), edit.client(), edit.n());
      Answer silent = RoutingRefusals.noMajority("board " + board + " did not answer in time");
      var timeout = deadlines.at(deadlineNanos, () -> finish(new Reply(silent, null)));
      resolver.submit(
          board,
          new MultiBoardStep.LookUp(board, id, edit.fingerprint()),
          deadlineNanos,
          found -> {
            timeout.cancel();
            boolean isDeleted = BoardRefusals.saysPurged(found.answer());
            if (!isDeleted && !found.answer().equals(Answer.Verdict.RELEASE)) {
              finish(found);
            } else if ((isDeleted || index > 0) && index + 1 < edit.parts().size() && !isAnswered) {
              ask(edit, index + 1, deadlineNanos);
            } else {
              finish(invalid);
            }
          });
    }

    private void finish(Reply last) {
      if (!isAnswered) {
        isAnswered = true;
        reply.accept(last);
      }
    }
  }

  void read(Request.ReadCut read, long deadlineNanos, Consumer<Answer> answer) {
    // No token has an empty subject, so this id cannot collide with a client's edit.
    var id = new EditId("", Long.toHexString(self.incarnation()), ++reads);
    new MultiBoardRead(id, read.boards(), stepSender, deadlines, deadlineNanos, cutRoom, answer)
        .begin();
  }

  /**
   * Validates each part, the decider's last. A missing or read-only board, or a malformed part must
   * be reported here, while the edit can still be called invalid. Once the boards have been asked,
   * it could only be aborted.
   */
  private void vet(Request.Edit edit, int index, long deadlineNanos, Consumer<Reply> reply) {
    Request.Part part = edit.parts().get(index);
    if (index == 0) {
      resolver.submit(part.board(), edit, deadlineNanos, reply);
      return;
    }
    Consumer<Answer> fail = answer -> reply.accept(new Reply(answer, null));
    resolver.resolve(
        part.board(),
        deadlineNanos,
        route -> {
          Answer invalid =
              BoardEntry.isDisplaced(route.board(), route.group())
                  ? BoardRefusals.displaced(route.board())
                  : apps.validate(resolver.appOf(route), part.opsJson());
          if (invalid != null) {
            fail.accept(invalid);
          } else {
            vet(edit, index - 1, deadlineNanos, reply);
          }
        },
        fail);
  }
}
