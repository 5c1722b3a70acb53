package tessera.board.multiboard;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.base.ActiveFormat;
import tessera.base.Encoder;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.BoardStateMachine;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/**
 * Multicasts this replica's messages to its group, and answers the request behind each when it is
 * delivered. The answer is "refused" only if the delivery itself says so, because a refusal
 * promises that the request has no effect.
 */
public final class BoardSender {
  /** Beyond this many in flight on one board, new work is refused. */
  public static final int MAX_IN_FLIGHT = 16_384;

  /** The answer of a replica that can no longer send. An earlier try may still be delivered. */
  public static final Answer OUT_OF_TOUCH =
      new Answer.Unknown("this replica lost touch with its group");

  /** A message that awaits its delivery. */
  private static final class InFlight {
    final BoardMessage message;
    final Consumer<Answer> answer;
    long ticket;
    List<LazySteps.Step> carried = List.of();

    /** Whether it was multicast before, under a ticket that is no longer valid. */
    boolean again;

    @Nullable InFlight next;

    InFlight(BoardMessage message, Consumer<Answer> answer) {
      this.message = message;
      this.answer = answer;
    }
  }

  private final Group group;
  private final ActiveFormat format;
  private final Encoder scratch;
  private final Clock clock;

  // The queue is in ticket order, which is also the order of delivery. It is linked, because a
  // collection's own objects would cost each edit two cache misses.
  private @Nullable InFlight first;
  private @Nullable InFlight last;
  private int count;

  /** It does not exist until this replica has a part in a multi-board edit. */
  private @Nullable LazySteps lazySteps;

  /** The lane's boards share the encoder. */
  public BoardSender(Group group, ActiveFormat format, Encoder scratch, Clock clock) {
    this.scratch = scratch;
    this.format = format;
    this.group = group;
    this.clock = clock;
  }

  public boolean hasRoom() {
    return group.hasRoom() && !isFull();
  }

  boolean isFull() {
    return count >= MAX_IN_FLIGHT;
  }

  public void multicast(BoardMessage message, Consumer<Answer> answer) {
    multicast(new InFlight(message, answer));
  }

  /** See {@link LazySteps}. */
  void multicastLazily(BoardMessage.Asked step, Runnable onDelivered) {
    if (lazySteps == null) {
      lazySteps = new LazySteps(clock, this::multicastOverdue);
    }
    lazySteps.add(step, onDelivered);
  }

  private void multicastOverdue(LazySteps.Step step) {
    multicast(
        step.asked(),
        given -> {
          if (!(given instanceof Answer.Unknown)) {
            step.onDelivered().run();
          }
        });
  }

  public void onDelivered(long ticket, Answer answer) {
    InFlight waiting = first;
    if (waiting == null || ticket < waiting.ticket) {
      return; // It was abandoned.
    }

    removeFirst(waiting);
    invariant(waiting.ticket == ticket, "a replica's messages are delivered in the order sent");

    // These promise that this attempt had no effect, but its first copy may have had one.
    boolean inDoubt =
        waiting.again && (answer instanceof Answer.Invalid || answer instanceof Answer.Refused);

    waiting.answer.accept(inDoubt ? new Answer.Unknown("its outcome is forgotten") : answer);
    for (int i = 0; i < waiting.carried.size(); i++) {
      waiting.carried.get(i).onDelivered().run();
    }
  }

  /**
   * Answers or resends every message after a snapshot is installed, which invalidates all tickets.
   * The state machine knows which edits are done, and ignores duplicates.
   */
  public void onRestored(BoardStateMachine machine) {
    for (InFlight waiting : takeAll()) {
      Answer outcome =
          waiting.message instanceof BoardMessage.Edit edit
              ? machine.outcomeOf(edit.id(), edit.fingerprint())
              : null;
      // The first copy may have been applied and forgotten before another edit took its name.
      if (outcome != null && !BoardRefusals.saysReused(outcome)) {
        waiting.answer.accept(outcome);
      } else {
        waiting.again = true;
        multicast(waiting);
      }
    }
  }

  /**
   * Answers "unknown", so that the callers can retry elsewhere. The group may still deliver the
   * messages.
   */
  public void abandon(String why) {
    if (lazySteps != null) {
      lazySteps.clear();
    }
    takeAll().forEach(waiting -> waiting.answer.accept(new Answer.Unknown(why)));
  }

  private void multicast(InFlight waiting) {
    List<LazySteps.Step> carried = lazySteps == null ? List.of() : lazySteps.take();
    BoardMessage entry = waiting.message;
    if (!carried.isEmpty()) {
      var steps = new ArrayList<BoardMessage.Asked>(carried.size());
      for (LazySteps.Step step : carried) {
        steps.add(step.asked());
      }
      entry = new BoardMessage.Carrier(steps, waiting.message);
    }
    waiting.carried = carried;
    entry.write(scratch.clear(), format.number());
    waiting.ticket = group.multicast(scratch.toBytes());
    if (last == null) {
      first = waiting;
    } else {
      last.next = waiting;
    }
    last = waiting;
    count++;
  }

  private void removeFirst(InFlight waiting) {
    first = waiting.next;
    waiting.next = null;
    if (--count == 0) {
      last = null;
    }
  }

  /** An answer's callback may multicast again, so the queue is emptied before any is given. */
  private List<InFlight> takeAll() {
    var all = new ArrayList<InFlight>(count);
    while (first != null) {
      all.add(first);
      removeFirst(first);
    }
    return all;
  }
}
