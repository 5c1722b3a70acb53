package tessera.board;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Step;

/** Takes other boards' {@link Step}s into this board's order, and answers them when it can. */
final class Steps {
  /** Resends of one edit that may wait for its turn here. Any more push out the oldest. */
  private static final int MAX_WAITERS_PER_CLAIM = 8;

  private final Board board;
  private final Tickets tickets;
  private final Reads reads;
  private final Apps apps;
  private final TreeMap<Long, ArrayDeque<Consumer<Answer>>> awaitingTurn = new TreeMap<>();

  Steps(Board board, Tickets tickets, Reads reads, Apps apps) {
    this.board = board;
    this.tickets = tickets;
    this.reads = reads;
    this.apps = apps;
  }

  void serve(Step step, Consumer<Answer> answer) {
    Answer early = answerWithoutGroup(step);
    if (early != null) {
      answer.accept(early);
    } else if (step instanceof Step.Fence) {
      // The fence must come after any move whose other half a read may have shown elsewhere.
      reads.whenCurrent(answer, current -> multicast(new Message.Asked(step), current));
    } else if (step instanceof Step.Commit commit) {
      onCommit(commit, answer);
    } else {
      multicast(new Message.Asked(step), answer);
    }
  }

  /** Multicasts a message, unless the replica can no longer see it through. */
  void multicast(Message message, Consumer<Answer> answer) {
    if (board.canTakeEdits()) {
      tickets.multicast(message, answer);
    } else {
      answer.accept(new Answer.Unknown("this replica lost touch with its group"));
    }
  }

  /**
   * Answers with the claim's {@code seq} once it is applied, or with the board as a fence sees it.
   */
  void awaitTurn(long vote, Consumer<Answer> answer) {
    var waiters = awaitingTurn.computeIfAbsent(vote, unused -> new ArrayDeque<>(1));
    waiters.add(answer);
    if (waiters.size() > MAX_WAITERS_PER_CLAIM) {
      waiters.remove().accept(new Answer.Unknown("a later attempt waits in this one's place"));
    }
  }

  boolean awaitsTurns() {
    return !awaitingTurn.isEmpty();
  }

  void onTurn(Claim claim) {
    if (awaitingTurn.containsKey(claim.vote())) {
      answer(claim.vote(), claim.isFence() ? board.show() : new Answer.Reached(claim.seq()));
    }
  }

  /** For when the replica stalls, or jumps to a snapshot and so may have missed a turn. */
  void abandon(String why) {
    List.copyOf(awaitingTurn.keySet()).forEach(vote -> answer(vote, new Answer.Unknown(why)));
  }

  /** Steps that end a claim are taken even without room, since they are what makes room. */
  private @Nullable Answer answerWithoutGroup(Step step) {
    if (board.isStalled()) {
      return Refusals.noMajority(board.group());
    }
    if (step instanceof Step.Remind remind) {

      return isBeingDecided(remind) ? Answer.Verdict.WAIT : roomFor(false);
    }
    if (step instanceof Step.Ask ask) {
      Answer invalid = apps.validate(board.app(), ask.opsJson());
      return invalid != null
          ? invalid
          : board.isInDoubt() ? Refusals.inDoubt(board.name()) : roomFor(true);
    }
    return roomFor(step instanceof Step.Fence);
  }

  private @Nullable Answer roomFor(boolean isNewWork) {
    boolean hasRoom = isNewWork ? tickets.hasRoom() : !tickets.isFull();
    return hasRoom
        ? null
        : Refusals.overloaded("too many edits await this board, or its disks are full");
  }

  /**
   * While the view stands, whoever asked for the vote is probably just waiting for the others. Not
   * so if its client has settled the edit: that ask was a late copy, from a server that slept.
   */
  private boolean isBeingDecided(Step.Remind remind) {
    Machine machine = board.machine();
    return remind.seq() == 0
        && remind.patientInView() >= board.group().view().number()
        && machine.decisions().find(remind.id()) == null
        && machine.outcomeOf(remind.id()) == null
        && !machine.outcomes().isSettled(remind.id());
  }

  /** Waits first, since the turn may come in the very delivery of the commit. */
  private void onCommit(Step.Commit commit, Consumer<Answer> answer) {
    awaitTurn(commit.vote(), answer);
    multicast(
        new Message.Asked(commit),
        delivered -> {
          Claim claim =
              delivered instanceof Answer.Unknown
                  ? null
                  : board.machine().claims().find(commit.vote());
          if (claim == null) {
            answer(commit.vote(), new Answer.Unknown("the hold is no longer here"));
          } else if (claim.seq() != 0) {
            onTurn(claim);
          }
        });
  }

  private void answer(long vote, Answer answer) {
    var waiters = awaitingTurn.remove(vote);
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.accept(answer));
    }
  }
}
