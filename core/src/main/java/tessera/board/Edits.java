package tessera.board;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.group.Group;

/**
 * The edits that clients gave to this replica, from their arrival until their answer.
 *
 * <p>Even one that is sure to be rejected goes through the group's order: this replica may be
 * behind, and a copy of the edit may be on its way through another server. Once an edit has been
 * multicast it is never refused, as "refused" promises that the attempt has no effect.
 */
final class Edits {
  /** Beyond this many edits in flight on one board, new ones are refused. */
  static final int MAX_IN_FLIGHT = 16_384;

  /**
   * An edit that awaits its delivery.
   *
   * @param again whether it was multicast before, under a ticket that is void
   */
  private record InFlight(Message.Edit edit, Consumer<Answer> answer, boolean again) {}

  private final Group group;
  private final FloorClock floorClock;
  private final Counters counters;
  private Map<Long, InFlight> byTicket = new LinkedHashMap<>();

  Edits(Group group, FloorClock floorClock, Counters counters) {
    this.group = group;
    this.floorClock = floorClock;
    this.counters = counters;
  }

  void submit(Machine machine, Request.Edit request, Consumer<Answer> answer) {
    if (request.parts().size() != 1) {
      answer.accept(malformed("an edit must name exactly one board"));
      return;
    }
    var edit =
        new Message.Edit(
            new ClientId(request.subject(), request.client()),
            request.n(),
            request.atMillis(),
            request.settled(),
            floorClock.floorMillis(group.roster()),
            request.parts().get(0).opsJson());
    Answer early = answerWithoutGroup(machine, edit);
    if (early != null) {
      answer.accept(early);
    } else {
      multicast(new InFlight(edit, answer, false));
    }
  }

  private @Nullable Answer answerWithoutGroup(Machine machine, Message.Edit edit) {
    Outcome outcome = machine.outcomes().find(edit.client(), edit.n());
    if (outcome != null) {
      return outcome.toAnswer(machine.name());
    }
    Answer invalid = validate(machine.app(), edit.opsJson());
    if (invalid != null) {
      return invalid;
    }
    if (group.status() == Group.Status.STALLED) {
      return Refusals.noMajority(group);
    }
    if (!group.hasRoom() || byTicket.size() >= MAX_IN_FLIGHT) {
      counters.overloads().increment();
      return Refusals.overloaded("too many edits await this board, or its disks are full");
    }
    if (!machine.outcomes().hasRoom(edit.floorMillis())) {
      counters.overloads().increment();
      return Refusals.overloaded("this board remembers too many outcomes; send 'settled'");
    }
    return null;
  }

  private @Nullable Answer validate(App app, byte[] opsJson) {
    try {
      app.validate(opsJson);
      return null;
    } catch (BadInputException e) {
      return malformed(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      counters.appFailures().increment();
      return malformed("the application could not read the operations: " + e);
    }
  }

  void onDelivered(long ticket, Answer answer) {
    InFlight waiting = byTicket.remove(ticket);
    if (waiting == null) {
      return;
    }
    // "Invalid" promises that this attempt had no effect, but its first copy may have had one.
    boolean inDoubt = waiting.again() && answer instanceof Answer.Invalid;
    waiting.answer().accept(inDoubt ? new Answer.Unknown("its outcome is forgotten") : answer);
  }

  /** Every ticket is void. The table says which edits are done, and stops a second copy. */
  void onRestored(Machine machine) {
    for (InFlight waiting : takeAll()) {
      Outcome outcome = machine.outcomes().find(waiting.edit().client(), waiting.edit().n());
      if (outcome != null) {
        waiting.answer().accept(outcome.toAnswer(machine.name()));
      } else {
        multicast(new InFlight(waiting.edit(), waiting.answer(), true));
      }
    }
  }

  /** Lets the clients try elsewhere. The group may still deliver what it was given. */
  void abandon(String why) {
    takeAll().forEach(waiting -> waiting.answer().accept(new Answer.Unknown(why)));
  }

  private void multicast(InFlight waiting) {
    byTicket.put(group.multicast(waiting.edit().toBytes()), waiting);
  }

  /** An answer's callback may submit another edit, so the table is swapped before any is given. */
  private List<InFlight> takeAll() {
    var all = List.copyOf(byTicket.values());
    byTicket = new LinkedHashMap<>();
    return all;
  }

  private static Answer malformed(String message) {
    return new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, message);
  }
}
