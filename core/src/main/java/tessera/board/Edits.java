package tessera.board;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.group.Roster;

/**
 * Takes in the edits that clients give to this replica, or turns them away.
 *
 * <p>Even one that is sure to be rejected goes through the group's order: this replica may be
 * behind, and a copy of the edit may be on its way through another server.
 */
final class Edits {
  private final Board board;
  private final Tickets tickets;
  private final Steps steps;
  private final Shared shared;
  private final TickHistory ticks;

  Edits(Board board, Tickets tickets, Steps steps, Shared shared) {
    this.board = board;
    this.tickets = tickets;
    this.steps = steps;
    this.shared = shared;
    this.ticks = new TickHistory(shared.clock());
  }

  /** The first of the edit's parts is this board's. */
  void submit(Request.Edit request, Consumer<Answer> answer) {
    var edit =
        new Message.Edit(
            new EditId(request.subject(), request.client(), request.n()),
            request.atMillis(),
            request.settled(),
            timestamps(),
            request.parts().get(0).opsJson());
    List<Request.Part> others = request.parts().subList(1, request.parts().size());
    Answer early = answerWithoutGroup(board.machine(), edit);
    if (early != null) {
      answer.accept(early);
    } else if (others.isEmpty()) {
      tickets.multicast(edit, answer);
    } else {
      new Coordination(board, steps, shared, edit, answer).begin(others);
    }
  }

  /** Only a replica that takes edits needs the history, so the others are spared it. */
  void recordTick() {
    ticks.record(board.machine().outcomes().tick());
  }

  void onStateReplaced() {
    ticks.clear();
  }

  private Timestamps timestamps() {
    recordTick();
    Outcomes outcomes = board.machine().outcomes();
    Roster roster = board.group().roster();
    // One slow clock must not be the reason for lowering the floor of format 6.
    long floorMillis =
        outcomes.hasFormat6Floor()
            ? shared.floorClock().majorityFloorMillis(roster)
            : shared.floorClock().floorMillis(roster);
    return new Timestamps(floorMillis, outcomes.tick(), ticks.agedTick());
  }

  private @Nullable Answer answerWithoutGroup(Machine machine, Message.Edit edit) {
    Answer outcome = machine.outcomeOf(edit.id());
    if (outcome != null) {
      return outcome;
    }
    Answer invalid = shared.apps().validate(board.app(), edit.opsJson());
    if (invalid != null) {
      return invalid;
    }
    if (board.isStalled()) {
      return Refusals.noMajority(board.group());
    }
    // The mark might be gone by the time that a copy is delivered, and its ticks would not tell.
    if (machine.outcomes().isSettled(edit.id()) && machine.decisions().find(edit.id()) == null) {
      return Outcomes.settled(edit.id());
    }
    if (board.isSealed() && machine.decisions().find(edit.id()) == null) {
      return Refusals.sealed();
    }
    if (!tickets.hasRoom()) {
      shared.counters().overloads().increment();
      return Refusals.overloaded("too many edits await this board, or its disks are full");
    }
    if (!machine.outcomes().hasRoom(edit.timestamps())) {
      shared.counters().overloads().increment();
      return Refusals.overloaded("this board remembers too many outcomes; send 'settled'");
    }
    return null;
  }
}
