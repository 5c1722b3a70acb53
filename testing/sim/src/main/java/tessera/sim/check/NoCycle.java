package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.group.api.GroupId;

/**
 * Checks promise 4: the boards' orders of multi-board edits are consistent with one global order,
 * and a read of several boards is a consistent cut of it. The shortest cycle is two boards that
 * disagree about two edits.
 */
final class NoCycle implements Observer {
  private static final String PROMISE = "promise 4, multi-board edits fit one order with no cycle";
  private static final String CUT = "a read of several boards is a cut of the one order";

  private final ReferenceHistory reference;

  /** Each board's multi-board edits, by their {@code seq}. */
  private final Map<String, NavigableMap<Long, Tag>> orders = new HashMap<>();

  /** What comes straight after an edit, on one board or another. */
  private final Map<Tag, List<Tag>> successors = new HashMap<>();

  NoCycle(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    if (!reference.isCurrent(copy, board)
        || reference.edit(edit).parts().size() == 1
        || reference.isCaughtByLoss(edit)
        || order(board).put(seq, edit) != null) {
      return;
    }
    Map.Entry<Long, Tag> before = order(board).lowerEntry(seq);
    if (before != null) {
      require(
          !fromHereOn(List.of(edit)).contains(before.getValue()),
          PROMISE,
          "%s applied %s after %s, which other boards put later",
          copy,
          edit,
          before.getValue());
      successors.computeIfAbsent(before.getValue(), unused -> new ArrayList<>()).add(edit);
    }
  }

  /** The lost edits order nothing any more, and may be applied again in another order. */
  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    reference.boardOf(group).ifPresent(board -> order(board).tailMap(seq, false).clear());
    successors.clear();
    for (NavigableMap<Long, Tag> order : orders.values()) {
      order.values().removeIf(reference::isCaughtByLoss);
      Tag before = null;
      for (Tag edit : order.values()) {
        if (before != null) {
          successors.computeIfAbsent(before, unused -> new ArrayList<>()).add(edit);
        }
        before = edit;
      }
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (!(answer instanceof Answer.Cut cut)) {
      return;
    }
    var leftOut = new ArrayList<Tag>();
    for (Event.Snapshot shown : cut.boards()) {
      leftOut.addAll(order(shown.board()).tailMap(shown.seq(), false).values());
    }
    Set<Tag> afterTheCut = fromHereOn(leftOut);
    for (Event.Snapshot shown : cut.boards()) {
      for (Tag edit : order(shown.board()).headMap(shown.seq(), true).values()) {
        require(
            !afterTheCut.contains(edit),
            CUT,
            "%s shows %s on %s, which comes after an edit that it leaves out",
            call,
            edit,
            shown.board());
      }
    }
  }

  private Set<Tag> fromHereOn(List<Tag> edits) {
    var reached = new HashSet<>(edits);
    var frontier = new ArrayDeque<>(edits);
    while (!frontier.isEmpty()) {
      for (Tag next : successors.getOrDefault(frontier.remove(), List.of())) {
        if (reached.add(next)) {
          frontier.add(next);
        }
      }
    }
    return reached;
  }

  private NavigableMap<Long, Tag> order(String board) {
    return orders.computeIfAbsent(board, unused -> new TreeMap<>());
  }
}
