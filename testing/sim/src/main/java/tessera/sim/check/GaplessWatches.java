package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;

/**
 * Checks that, between snapshots, a watcher's {@code seq} has no gap or repeat, and that it never
 * decreases.
 */
final class GaplessWatches implements Observer {
  private static final String PROMISE = "watches and history have no gap and no repeat";
  private static final long NOTHING_YET = -1;

  /** How far one watcher has been brought. */
  private static final class Cursor {
    long seq;
    long view;

    Cursor(long seq) {
      this.seq = seq;
    }
  }

  private final Map<Watcher, Cursor> cursors = new HashMap<>();
  private final ReferenceHistory reference;

  GaplessWatches(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onWatchAnswered(Watcher watcher, Answer answer) {
    if (answer instanceof Answer.Watching) {
      cursors.put(watcher, new Cursor(watcher.after().orElse(NOTHING_YET)));
    }
  }

  @Override
  public void onUnwatched(Watcher watcher) {
    cursors.remove(watcher);
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    Cursor cursor = cursors.get(watcher);
    if (cursor == null) {
      throw new Violation(PROMISE, watcher + " is not open, but was shown " + event);
    }
    long seq = cursor.seq;
    long view = cursor.view;
    boolean follows = true;
    if (event instanceof Event.Snapshot snapshot) {
      follows = snapshot.seq() >= seq;
      cursor.seq = snapshot.seq();
    } else if (event instanceof Event.Edit edit) {
      follows = edit.seq() == seq + 1 && edit.view() >= view;
      cursor.seq = edit.seq();
    } else if (event instanceof Event.View installed) {
      follows = installed.seq() == seq && installed.view() > view;
      cursor.view = installed.view();
    }
    require(follows, PROMISE, "%s, at seq %d and view %d, was shown %s", watcher, seq, view, event);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.History history && answer instanceof Answer.Edits edits) {
      List<Long> seqs = edits.events().stream().map(Event.Edit::seq).toList();
      int count = Math.min(seqs.size(), history.limit());
      // A page that was read before a jump goes on without it.
      long first =
          seqs.contains(history.after() + 1)
              ? history.after() + 1
              : reference.seqAfter(history.board(), history.after());
      List<Long> expected = LongStream.range(first, first + count).boxed().toList();
      require(seqs.equals(expected), PROMISE, "%s got seqs %s", call, seqs);
    }
  }
}
