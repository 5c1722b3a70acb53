package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.group.api.GroupId;

/**
 * Checks that deletion is permanent. Once an operator is told that a board is gone, its group
 * applies nothing new, no later request gets a default read of it, and no board of that name is
 * created again.
 */
final class DeletedForGood implements Observer {
  private static final String PROMISE = "a deleted board confirms nothing";

  private final ReferenceHistory reference;
  private final Map<GroupId, Long> lastSeq = new HashMap<>();
  private final Set<String> gone = new HashSet<>();
  private final Map<Integer, Set<String>> goneAtCall = new HashMap<>();

  DeletedForGood(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onDeleted(String board) {
    gone.add(board);
    reference.group(board).ifPresent(group -> lastSeq.put(group, reference.seq(board)));
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    require(
        seq <= lastSeq.getOrDefault(copy.group(), Long.MAX_VALUE),
        PROMISE,
        "%s applied %s at seq %d",
        copy,
        edit,
        seq);
  }

  @Override
  public void onSent(Call call) {
    if (!gone.isEmpty()
        && !(call.request() instanceof Request.Read read && read.atLeast().isPresent())) {
      goneAtCall.put(call.id(), new HashSet<>(gone));
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    Set<String> boards = goneAtCall.remove(call.id());
    if (answer instanceof Answer.Created && call.request() instanceof Request.CreateBoard create) {
      require(boards == null || !boards.contains(create.board()), PROMISE, "%s succeeded", call);
    }
    for (Event.Snapshot shown : ReferenceHistory.snapshotsIn(answer)) {
      require(
          boards == null || !boards.contains(shown.board()),
          PROMISE,
          "%s was shown %s",
          call,
          shown.board());
    }
  }
}
