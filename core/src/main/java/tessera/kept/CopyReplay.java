package tessera.kept;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.App;
import tessera.app.State;
import tessera.board.BackupReader;
import tessera.board.CheckpointSize;
import tessera.board.Salvage;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.PreparedEdit;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideCursor;
import tessera.routing.RoutingRefusals;

/**
 * One pass through a kept copy, from its checkpoint to its end. It remembers only what the request
 * in hand needs: a page of history, or in the end the state. One thread at a time uses it.
 */
final class CopyReplay {
  private static final Logger LOG = LoggerFactory.getLogger(CopyReplay.class);
  private static final int PAGE_BYTES = 1 << 20;
  private static final int EVENT_BYTES = 256;

  /** A survivor with more uncertain edits than this leaves the other copies in doubt. */
  private static final int MAX_MARKS = 64;

  private final String name;
  private final LongUnaryOperator renumbering;
  private final ArrayDeque<Event.Edit> page = new ArrayDeque<>();
  private final ArrayDeque<CopySummary.Mark> marks = new ArrayDeque<>();

  /** The page has every edit so far that follows this {@code seq}. */
  private long pageAfter;

  private long logBytes;

  /** What the checkpoint may take once decoded. That is too rough to refuse a copy by. */
  private long undecodedBytes;

  // The first is set until the pass ends, and then either the summary or the failure.
  private @Nullable Salvage salvage;
  private @Nullable CopySummary summary;
  private @Nullable Answer failure;
  private Event.@Nullable Snapshot snapshot;

  /** The state as a backup needs it. For a user's app it is made only if a backup asks. */
  private @Nullable Answer forBackup;

  CopyReplay(String name, SetAsideCopy copy, List<App> apps, LongUnaryOperator renumbering) {
    this.name = name;
    this.renumbering = renumbering;
    this.salvage = new Salvage(copy, apps, this::onEdit);
  }

  /** Whether this pass has kept what the request needs. */
  boolean mayServe(Request request) {
    if (request instanceof BackupRequest.Copy) {
      return snapshot == null || forBackup != null || failure != null;
    }
    return !(request instanceof Request.History it) || it.after() >= pageAfter;
  }

  long heapBytes() {
    return salvage == null ? 0 : Math.max(salvage.heapBytes(), undecodedBytes);
  }

  /** Goes one step further, towards the answer to a request that it {@link #mayServe}. */
  void advance(SetAsideCursor.Step step, Request request, long roomBytes) {
    forgetUpTo(request instanceof Request.History history ? history.after() : Long.MAX_VALUE);
    Salvage open = requireNonNull(salvage);
    try {
      if (open.heapBytes() > roomBytes) {
        failure =
            BoardRefusals.overloaded(
                "its server lacks the memory to read " + name + "; see `tessera salvage --help`");
      } else if (step instanceof SetAsideCursor.Piece piece) {
        logBytes += piece.bytes().length;
        open.reader().accept(piece.bytes(), piece.isOfCheckpoint());
        undecodedBytes =
            open.machine() == null && piece.isOfCheckpoint()
                ? undecodedBytes + CheckpointSize.roughBytesOf(piece.bytes())
                : 0;
        return;
      } else if (step instanceof SetAsideCursor.End end) {
        finish(open, end.isWhole());
        prepareBackup(open, request, roomBytes - open.heapBytes());
      } else {
        failure = RoutingRefusals.catchingUp(name + " was moved on its disk while it was read");
      }
    } catch (RuntimeException e) {
      // Damage, a missing app or a failing one must not stop the server's other boards.
      LOG.error("The kept copy {} cannot be read", name, e);
      failure = impossible(name + " cannot be read; see its server's log");
    }
    salvage = null;
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Returns what the pass has found, once it has ended well. */
  @Nullable CopySummary summary() {
    return summary;
  }

  /** Answers a read, a barrier or a request for history, or returns null if it must go further. */
  @Nullable Answer answer(Request request) {
    if (failure != null) {
      return failure;
    } else if (request instanceof Request.History history) {
      return pageFor(history);
    } else if (summary == null) {
      return null;
    } else if (request instanceof BackupRequest.Copy copy) {
      return snapshot == null ? stateFor(copy.asRead()) : forBackup;
    }
    return request instanceof Request.Read read
        ? stateFor(read)
        : new Answer.Reached(summary.seq());
  }

  private Answer stateFor(Request.Read read) {
    if (snapshot == null) {
      return impossible(name + " ends before its board was made");
    }
    return read.atLeast().orElse(0) > snapshot.seq()
        ? impossible(name + " ends at seq " + snapshot.seq())
        : new Answer.Found(snapshot);
  }

  private @Nullable Answer pageFor(Request.History request) {
    List<Event.Edit> events =
        page.stream().filter(edit -> edit.seq() > request.after()).limit(request.limit()).toList();
    long bytes = events.stream().mapToLong(edit -> EVENT_BYTES + edit.opsJson().length).sum();
    return salvage == null || events.size() == request.limit() || bytes >= PAGE_BYTES
        ? new Answer.Edits(events)
        : null;
  }

  private void onEdit(Event.Edit applied) {
    if (marks.size() == MAX_MARKS) {
      marks.removeFirst();
    }
    marks.add(CopySummary.Mark.of(applied));
    long seq = renumbering.applyAsLong(applied.seq());
    if (seq > pageAfter) {
      page.add(applied.at(name, seq));
    }
  }

  private void forgetUpTo(long seq) {
    pageAfter = Math.max(pageAfter, seq);
    while (!page.isEmpty() && page.getFirst().seq() <= seq) {
      page.removeFirst();
    }
  }

  private void finish(Salvage ended, boolean isReadWhole) {
    boolean isWhole = ended.reader().finish(isReadWhole);
    BoardStateMachine machine = ended.machine();
    if (machine == null) {
      summary =
          new CopySummary(
              "",
              "",
              0,
              0,
              renumbering,
              ended.jumps(),
              ended.era(),
              !isWhole,
              logBytes,
              isReadWhole,
              CopySummary.Provenance.NONE,
              List.of());
      return;
    }
    BoardContent content = machine.content();
    List<Event.Held> held =
        machine
            .timestampQueue()
            .pending()
            .filter(prepared -> !prepared.isFence())
            .map(PreparedEdit::toHeld)
            .toList();
    snapshot =
        new Event.Snapshot(
            name,
            content.seq(),
            content.state().hash(),
            ended.view(),
            content.state().toJson(),
            held);
    LongUnaryOperator found = ended.renumbering();
    List<CopySummary.Mark> last =
        marks.isEmpty() && ended.mayHaveEarlierEdits()
            ? List.of(new CopySummary.Mark(snapshot.seq(), snapshot.hash(), null))
            : marks.stream()
                .map(
                    it -> new CopySummary.Mark(found.applyAsLong(it.seq()), it.hash(), it.digest()))
                .toList();
    summary =
        new CopySummary(
            content.name(),
            content.app().name(),
            content.seq(),
            found.applyAsLong(ended.firstSeq()),
            found,
            ended.jumps(),
            ended.era(),
            !isWhole || !held.isEmpty(),
            logBytes,
            isReadWhole,
            new CopySummary.Provenance(
                ended.origin(), machine.eraId(), found.applyAsLong(ended.safeSeq())),
            last);
  }

  private void prepareBackup(Salvage ended, Request request, long freeBytes) {
    BoardStateMachine machine = ended.machine();
    Event.Snapshot shown = snapshot;
    if (machine == null || shown == null) {
      return;
    }
    State state = machine.content().state();
    if (request instanceof BackupRequest.Copy || !BackupReader.needsTest(state)) {
      byte[] saved = BackupReader.restorableCopyOf(state, shown.stateJson(), freeBytes);
      forBackup =
          saved == null
              ? impossible("its server lacks the memory to test that " + name + " can be restored")
              : new Answer.Found(
                  new Event.Snapshot(name, shown.seq(), shown.hash(), 0, saved, List.of()));
    }
  }

  private static Answer impossible(String why) {
    return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why);
  }
}
