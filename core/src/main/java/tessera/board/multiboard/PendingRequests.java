package tessera.board.multiboard;

import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.group.api.Group;

/**
 * The messages that this replica has multicast for somebody, from then until their answer. Such an
 * answer is "refused" only if the board's order says so, as that promises that it has no effect.
 */
public final class PendingRequests {
  /** Beyond this many in flight on one board, new work is refused. */
  public static final int MAX_IN_FLIGHT = 16_384;

  /**
   * A message that awaits its delivery.
   *
   * @param again whether it was multicast before, under a ticket that is void
   */
  private record InFlight(
      long ticket, BoardMessage message, Consumer<Answer> answer, boolean again) {}

  private final Group group;

  /** In the order of their tickets, which is that of their delivery. */
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>(1);

  public PendingRequests(Group group) {
    this.group = group;
  }

  public boolean hasRoom() {
    return group.hasRoom() && !isFull();
  }

  boolean isFull() {
    return inFlight.size() >= MAX_IN_FLIGHT;
  }

  public void multicast(BoardMessage message, Consumer<Answer> answer) {
    multicast(message, answer, false);
  }

  public void onDelivered(long ticket, Answer answer) {
    if (inFlight.isEmpty() || ticket < inFlight.element().ticket()) {
      return; // It was abandoned.
    }

    InFlight waiting = inFlight.remove();
    invariant(waiting.ticket() == ticket, "a replica's messages are delivered in the order sent");

    // These promise that this attempt had no effect, but its first copy may have had one.
    boolean inDoubt =
        waiting.again() && (answer instanceof Answer.Invalid || answer instanceof Answer.Refused);

    waiting.answer().accept(inDoubt ? new Answer.Unknown("its outcome is forgotten") : answer);
  }

  /**
   * Every ticket is void. The machine knows which edits are done, and takes a copy in its stride.
   */
  public void onRestored(BoardStateMachine machine) {
    for (InFlight waiting : takeAll()) {
      Answer outcome =
          waiting.message() instanceof BoardMessage.Edit edit ? machine.outcomeOf(edit.id()) : null;
      if (outcome != null) {
        waiting.answer().accept(outcome);
      } else {
        multicast(waiting.message(), waiting.answer(), true);
      }
    }
  }

  /** Lets the askers try elsewhere. The group may still deliver what it was given. */
  public void abandon(String why) {
    takeAll().forEach(waiting -> waiting.answer().accept(new Answer.Unknown(why)));
  }

  private void multicast(BoardMessage message, Consumer<Answer> answer, boolean again) {
    inFlight.add(new InFlight(group.multicast(message.toBytes()), message, answer, again));
  }

  /** An answer's callback may multicast again, so the queue is emptied before any is given. */
  private List<InFlight> takeAll() {
    var all = List.copyOf(inFlight);
    inFlight.clear();
    return all;
  }
}
