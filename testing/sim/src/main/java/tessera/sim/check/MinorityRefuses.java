package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Roster;

/**
 * Checks promise 5 as clients see it. A side of a partition without a board's majority decides no
 * new edit, however often it is sent, and refuses each one immediately once the partition is two
 * seconds old. A side with the majorities of only some of an edit's boards may also reject the
 * edit, either as aborted or for a reason that one of those boards gives.
 */
final class MinorityRefuses implements Observer {
  private static final String PROMISE = "promise 5, the minority side refuses edits";
  private static final long NOTICED_WITHIN_NANOS = 2_000_000_000L;

  /** A shorter timeout may end while the edit is still on its way to a replica that refuses it. */
  private static final long ASKED_WITHIN_NANOS = 10_000_000;

  private final ReferenceHistory reference;
  private final LongSupplier nanos;
  private final Predicate<Request.Edit> mayBeStale;
  private final Set<Tag> everSent = new HashSet<>();

  /**
   * The edits made during the partition. An older edit may validly have an outcome on either side,
   * and is not checked.
   */
  private final Set<Tag> newEdits = new HashSet<>();

  /** A resend may wait for an earlier attempt, so only a first one has to be refused. */
  private final Set<Integer> firstAttempts = new HashSet<>();

  private List<ServerId> side = List.of();
  private long sinceNanos;

  MinorityRefuses(
      ReferenceHistory reference, LongSupplier nanos, Predicate<Request.Edit> mayBeStale) {
    this.reference = reference;
    this.nanos = nanos;
    this.mayBeStale = mayBeStale;
  }

  @Override
  public void onIsolated(List<ServerId> side) {
    this.side = side;
    sinceNanos = nanos.getAsLong();
  }

  @Override
  public void onFault(String what) {
    side = List.of();
    newEdits.clear();
    firstAttempts.clear();
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.Edit edit
        && everSent.add(Tag.of(edit))
        && !side.isEmpty()) {
      newEdits.add(Tag.of(edit));
      firstAttempts.add(call.id());
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.Edit edit && newEdits.contains(Tag.of(edit))) {
      require(
          isAllowed(call, edit, answer),
          PROMISE,
          "%s, sent %d ms after %s was cut off, got %s",
          call,
          (call.sentNanos() - sinceNanos) / 1_000_000,
          side,
          answer);
    }
  }

  private boolean isAllowed(Call call, Request.Edit edit, Answer answer) {
    List<String> lacking =
        ReferenceHistory.boardsOf(edit).stream()
            .filter(board -> lacksMajority(call.server(), board))
            .toList();
    if (lacking.isEmpty() || answer instanceof Answer.Refused || answer instanceof Answer.Invalid) {
      return true;
    }
    boolean isAstride = lacking.size() < edit.parts().size();
    if (answer instanceof Answer.Rejected rejected) {
      return isAstride
          && (rejected.reason().equals("aborted") || !lacking.contains(rejected.board()));
    }
    return answer instanceof Answer.Unknown
        && (!firstAttempts.contains(call.id())
            || call.sentNanos() - sinceNanos < NOTICED_WITHIN_NANOS
            || (isAstride ? wasCutShort(call, edit) : ranOutOnItsWay(call, edit)));
  }

  /** A decider on this side waits for the other's vote, and the edit may not last until it ends. */
  private boolean wasCutShort(Call call, Request.Edit edit) {
    return ranOutWithin(NOTICED_WITHIN_NANOS, call) || mayBeStale.test(edit);
  }

  /**
   * Only an edit that was passed to another server, and then ran out of time, is excused. A server
   * may pass an edit on unchecked only if it reaches a majority of the roster that it goes by. On
   * this side that can only be a former roster, which the directory may still list.
   */
  private boolean ranOutOnItsWay(Call call, Request.Edit edit) {
    return ranOutWithin(ASKED_WITHIN_NANOS, call)
        && ReferenceHistory.boardsOf(edit).stream()
            .flatMap(board -> reference.rostersOf(board).stream())
            .map(Roster::servers)
            .filter(roster -> !roster.equals(List.of(call.server())))
            .anyMatch(roster -> reachesMajority(call.server(), roster));
  }

  private boolean ranOutWithin(long limitNanos, Call call) {
    long waitedNanos = nanos.getAsLong() - call.sentNanos();
    return call.timeoutNanos() < limitNanos && waitedNanos >= call.timeoutNanos() * 9 / 10;
  }

  private boolean lacksMajority(ServerId server, String board) {
    List<ServerId> roster = rosterOf(board);
    return !roster.isEmpty() && !reachesMajority(server, roster);
  }

  private boolean reachesMajority(ServerId server, List<ServerId> roster) {
    return 2 * roster.stream().filter(other -> areOnOneSide(other, server)).count() > roster.size();
  }

  private List<ServerId> rosterOf(String board) {
    return reference.roster(board).map(Roster::servers).orElse(List.of());
  }

  private boolean areOnOneSide(ServerId one, ServerId other) {
    return side.contains(one.host()) == side.contains(other.host());
  }
}
