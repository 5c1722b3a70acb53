package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.Roster;

/**
 * Promise 5, seen from outside: a side without a board's majority settles no new edit, and from two
 * seconds into the partition refuses each one outright. With the majorities of only some of an
 * edit's boards, it may also reject the edit: as aborted, or for what one of those boards says.
 */
final class MinorityRefuses implements Observer {
  private static final String PROMISE = "promise 5, the minority side refuses edits";
  private static final long NOTICED_WITHIN_NANOS = 2_000_000_000L;

  /** A shorter timeout may end while the edit is still on its way to a replica that refuses it. */
  private static final long ASKED_WITHIN_NANOS = 10_000_000;

  private final Witness witness;
  private final LongSupplier nanos;
  private final Set<Tag> everSent = new HashSet<>();
  private final Set<Integer> callsToMinority = new HashSet<>();
  private final Set<Integer> callsAstride = new HashSet<>();
  private List<ServerId> side = List.of();
  private long sinceNanos;

  MinorityRefuses(Witness witness, LongSupplier nanos) {
    this.witness = witness;
    this.nanos = nanos;
  }

  @Override
  public void onIsolated(List<ServerId> side) {
    this.side = side;
    sinceNanos = nanos.getAsLong();
  }

  @Override
  public void onFault(String what) {
    side = List.of();
    callsToMinority.clear();
    callsAstride.clear();
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit) {
      // A copy that went through the majority may rightly have an outcome, so only firsts count.
      boolean first = everSent.add(Tag.of(edit));
      if (first && !side.isEmpty()) {
        long lacking =
            edit.parts().stream()
                .filter(part -> lacksMajority(call.server(), part.board()))
                .count();
        if (lacking > 0) {
          (lacking == edit.parts().size() ? callsToMinority : callsAstride).add(call.id());
        }
      }
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (callsAstride.remove(call.id())) {
      boolean judgedAcross =
          answer instanceof Answer.Confirmed
              || (answer instanceof Answer.Rejected rejected
                  && !rejected.reason().equals("aborted")
                  && lacksMajority(call.server(), rejected.board()));
      require(!judgedAcross, PROMISE, "%s got %s while %s was cut off", call, answer, side);
    } else if (callsToMinority.remove(call.id())) {
      long intoNanos = call.sentNanos() - sinceNanos;
      require(
          answer instanceof Answer.Refused
              || answer instanceof Answer.Invalid
              || (answer instanceof Answer.Unknown
                  && (intoNanos < NOTICED_WITHIN_NANOS || ranOutOnItsWay(call))),
          PROMISE,
          "%s, sent %d ms after %s was cut off, got %s",
          call,
          intoNanos / 1_000_000,
          side,
          answer);
    }
  }

  /** Only an edit that was passed to another server, and then ran out of time, is excused. */
  private boolean ranOutOnItsWay(Call call) {
    long waitedNanos = nanos.getAsLong() - call.sentNanos();
    return call.timeoutNanos() < ASKED_WITHIN_NANOS
        && waitedNanos >= call.timeoutNanos() * 9 / 10
        && ((Request.Edit) call.request())
            .parts().stream()
                .flatMap(part -> rosterOf(part.board()).stream())
                .anyMatch(
                    other -> !other.equals(call.server()) && areOnOneSide(other, call.server()));
  }

  private boolean lacksMajority(ServerId server, String board) {
    List<ServerId> roster = rosterOf(board);
    long withIt = roster.stream().filter(other -> areOnOneSide(other, server)).count();
    return !roster.isEmpty() && 2 * withIt <= roster.size();
  }

  private List<ServerId> rosterOf(String board) {
    return witness.roster(board).map(Roster::servers).orElse(List.of());
  }

  private boolean areOnOneSide(ServerId one, ServerId other) {
    return side.contains(one) == side.contains(other);
  }
}
