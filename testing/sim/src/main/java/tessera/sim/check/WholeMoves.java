package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.group.api.GroupId;

/**
 * Checks that multi-board edits appear atomic. Once any client has seen one board's part of an
 * edit, no later default read lacks another part. A read of several boards shows each edit on all
 * of the boards that it names, or on none.
 */
final class WholeMoves implements Observer {
  private static final String PROMISE = "no default read shows half a move";

  private final ReferenceHistory reference;
  private final Map<String, Long> shown = new TreeMap<>();
  private final Map<Integer, Map<String, Long>> shownAtCall = new HashMap<>();

  WholeMoves(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Request.ReadCut
        || (call.request() instanceof Request.Read read && read.atLeast().isEmpty())) {
      shownAtCall.put(call.id(), new TreeMap<>(shown));
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    Map<String, Long> shownBefore = shownAtCall.remove(call.id());
    List<Event.Snapshot> snapshots = ReferenceHistory.snapshotsIn(answer);
    if (shownBefore != null) {
      for (Event.Snapshot snapshot : snapshots) {
        shownBefore.forEach((board, seq) -> requireRest(call, snapshot, board, seq));
        snapshots.forEach(other -> requireRest(call, snapshot, other.board(), other.seq()));
      }
    }
    snapshots.forEach(this::note);
    if (answer instanceof Answer.Edits edits) {
      edits.events().forEach(this::note);
    }
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    String board = reference.boardOf(group).orElse("");
    Stream.concat(Stream.of(shown), shownAtCall.values().stream())
        .forEach(seqs -> seqs.computeIfPresent(board, (unused, seen) -> Math.min(seen, seq)));
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    note(event);
  }

  /**
   * The snapshot must have its part of every edit that another board had applied by that {@code
   * seq}.
   */
  private void requireRest(Call call, Event.Snapshot snapshot, String other, long seq) {
    String board = snapshot.board();
    if (other.equals(board)) {
      return;
    }
    for (ReferenceHistory.Step step : reference.steps(other, seq)) {
      if (step.edit().parts().size() > 1
          && !reference.isCaughtByLoss(step.tag())
          && ReferenceHistory.boardsOf(step.edit()).contains(board)) {
        require(
            reference.shows(board, snapshot.seq(), step.tag()),
            PROMISE,
            "%s met %s at seq %d without %s, which %s has shown",
            call,
            board,
            snapshot.seq(),
            step.tag(),
            other);
      }
    }
  }

  private void note(Event event) {
    if (event instanceof Event.Snapshot snapshot) {
      shown.merge(event.board(), snapshot.seq(), Math::max);
    } else if (event instanceof Event.Edit edit) {
      shown.merge(event.board(), reference.appliedSeq(event.board(), edit.seq()), Math::max);
    }
  }
}
