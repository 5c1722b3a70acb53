package tessera.sim.check;

import static java.util.Objects.requireNonNull;
import static tessera.sim.check.Violation.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.group.api.GroupId;

/**
 * Checks that edits and default reads are ordered after everything that was confirmed, or shown by
 * a default read, before they were sent. An {@code atLeast} read must never be older than it asked
 * for.
 */
final class RealTimeOrder implements Observer {
  private static final String PROMISE = "edits and default reads are linearizable";

  private final Map<String, Long> known = new HashMap<>();
  private final Map<Integer, Map<String, Long>> knownAtCall = new HashMap<>();

  /** Of each edit, the attempts that may have caused its outcome, oldest first. */
  private final Map<Tag, List<Call>> attempts = new HashMap<>();

  private final ReferenceHistory reference;

  RealTimeOrder(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    String board = reference.boardOf(group).orElse("");
    Stream.concat(Stream.of(known), knownAtCall.values().stream())
        .forEach(seqs -> seqs.computeIfPresent(board, (unused, seen) -> Math.min(seen, seq)));
  }

  @Override
  public void onSent(Call call) {
    knownAtCall.put(call.id(), new HashMap<>(known));
    if (call.request() instanceof Request.Edit edit) {
      attemptsAt(edit).add(call);
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.Edit edit) {
      onEditAnswered(call, edit, reference.asApplied(answer));
    }
    for (Event.Snapshot snapshot : ReferenceHistory.snapshotsIn(answer)) {
      long seq = snapshot.seq();
      if (call.request() instanceof Request.Read read && read.atLeast().isPresent()) {
        require(
            seq >= read.atLeast().getAsLong(),
            "a read is as new as it asked for",
            "%s got seq %d",
            call,
            seq);
      } else {
        requireAfter(call, snapshot.board(), seq);
        known.merge(snapshot.board(), seq, Math::max);
      }
    }
  }

  private void onEditAnswered(Call call, Request.Edit edit, Answer answer) {
    List<Call> attempts = attemptsAt(edit);
    if (answer instanceof Answer.Confirmed confirmed) {
      confirmed
          .seqs()
          .forEach(
              (board, seq) -> {
                requireAfter(attempts.get(0), board, seq - 1);
                known.merge(board, seq, Math::max);
              });
    } else if (answer instanceof Answer.Rejected rejected) {
      // An edit that was aborted, or whose board is gone, was judged at no seq.
      if (!Set.of("aborted", "no_such_board").contains(rejected.reason())) {
        requireAfter(attempts.get(0), rejected.board(), rejected.seq());
      }
    } else if (!(answer instanceof Answer.Unknown)) {
      attempts.remove(call);
    }
  }

  private void requireAfter(Call call, String board, long seenSeq) {
    long knownSeq = requireNonNull(knownAtCall.get(call.id())).getOrDefault(board, 0L);
    require(
        seenSeq >= knownSeq,
        PROMISE,
        "%s met %s at seq %d, though %d was known before it was sent",
        call,
        board,
        seenSeq,
        knownSeq);
  }

  private List<Call> attemptsAt(Request.Edit edit) {
    return attempts.computeIfAbsent(Tag.of(edit), unused -> new ArrayList<>());
  }
}
