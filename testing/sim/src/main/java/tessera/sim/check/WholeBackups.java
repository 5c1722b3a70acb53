package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.DedupWatermarks.Tombstone;
import tessera.api.Request;
import tessera.api.RestoreImage;

/**
 * Checks that a backup holds each board exactly as it was at one {@code seq}, includes everything
 * that was confirmed before the backup began, and has each multi-board edit on all of its boards or
 * on none.
 */
public final class WholeBackups implements Observer {
  private static final String TRUE = "a backup holds each board as it was";
  private static final String RECENT = "a backup holds all that was confirmed before it began";
  private static final String WHOLE = "a backup holds no half of a move";

  private static final String ONCE = "no edit in a backup can be applied again";

  private final ReferenceHistory reference;
  private final Map<Tag, Set<Long>> stampsMillis = new HashMap<>();
  private final Map<String, Long> confirmed = new TreeMap<>();
  private final Map<String, Long> confirmedAtStart = new TreeMap<>();
  private final Set<String> doomed = new TreeSet<>();

  public WholeBackups(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Command.Delete delete) {
      doomed.add(delete.board());
    } else if (call.request() instanceof Request.Edit edit) {
      noteStamp(edit, edit.atMillis());
    }
  }

  @Override
  public void onStamped(Call call, long atMillis) {
    noteStamp((Request.Edit) call.request(), atMillis);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.CreateBoard create && answer instanceof Answer.Created) {
      confirmed.putIfAbsent(create.board(), 0L);
    } else if (call.request() instanceof Request.Edit && answer instanceof Answer.Confirmed at) {
      at.seqs().forEach((board, seq) -> confirmed.merge(board, seq, Math::max));
    }
  }

  public void onBackupBegun() {
    confirmedAtStart.clear();
    confirmedAtStart.putAll(confirmed);
  }

  public void onBackupEnded(Map<String, RestoreImage> backup) {
    var cut = new TreeMap<String, Long>();
    // A board that is left out must have been deleted, so the cut includes all of its edits.
    doomed.forEach(board -> cut.put(board, backup.containsKey(board) ? 0 : reference.seq(board)));
    backup.forEach((board, image) -> cut.put(board, image.seq()));

    confirmedAtStart.forEach(
        (board, seq) ->
            require(
                cut.getOrDefault(board, -1L) >= seq,
                RECENT,
                "%s had come to %d, and the cut is %s",
                board,
                seq,
                cut));
    for (String board : cut.keySet()) {
      RestoreImage image = backup.get(board);
      if (image != null) {
        requireTrue(board, image);
        requireJudged(board, image);
        requireWhole(board, image.seq(), cut);
      } else if (wasThere(board)) {
        requireWhole(board, reference.seq(board), cut);
      }
    }
  }

  /** One that was made after the backup began may have come and gone after its cut. */
  private boolean wasThere(String board) {
    return confirmedAtStart.containsKey(board);
  }

  private void requireTrue(String board, RestoreImage image) {
    NaivePlan plan = reference.plan(board, image.seq());
    require(
        NaivePlan.parse(image.state()).equals(plan)
            && image.hash().equals(reference.hash(board, image.seq())),
        TRUE,
        "%s was %s at seq %d",
        board,
        plan,
        image.seq());
  }

  /** A resend goes to the first of its boards by name. */
  private void requireJudged(String board, RestoreImage image) {
    for (ReferenceHistory.Step step : reference.steps(board, image.seq())) {
      Request.Edit edit = step.edit();
      require(
          !Collections.min(ReferenceHistory.boardsOf(edit)).equals(board)
              || image.judged().tombstones().stream().anyMatch(it -> covers(it, edit))
              || image.judged().clients().stream()
                  .anyMatch(it -> it.name().endsWith(edit.client()) && it.n() >= edit.n()),
          ONCE,
          "%s is on %s, which has only judged %s",
          step.tag(),
          board,
          image.judged());
    }
  }

  private boolean covers(Tombstone tombstone, Request.Edit edit) {
    String name = edit.subject().length() + ":" + edit.subject() + edit.client();
    return (tombstone.client() == Tombstone.ANY_CLIENT
            || tombstone.client() == Tombstone.keyOf(name))
        && tombstone.n() >= edit.n()
        && stampsMillis.getOrDefault(Tag.of(edit), Set.of()).stream()
            .anyMatch(at -> tombstone.fromMillis() <= at && at <= tombstone.toMillis());
  }

  private void noteStamp(Request.Edit edit, long atMillis) {
    stampsMillis.computeIfAbsent(Tag.of(edit), unused -> new TreeSet<>()).add(atMillis);
  }

  private void requireWhole(String board, long seq, Map<String, Long> cut) {
    for (ReferenceHistory.Step step : reference.steps(board, seq)) {
      for (String other : ReferenceHistory.boardsOf(step.edit())) {
        require(
            reference.shows(other, cut.getOrDefault(other, 0L), step.tag()),
            WHOLE,
            "%s is on %s but not on %s, in the cut %s",
            step.tag(),
            board,
            other,
            cut);
      }
    }
  }
}
