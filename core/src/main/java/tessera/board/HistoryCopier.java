package tessera.board;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.StateHash;
import tessera.board.history.CopiedHistory;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Copies the latest part of a board's history from its peers, once a replica that was filled from a
 * snapshot has joined its group. Without that, the history would be gone when every replica has
 * been replaced.
 *
 * <p>It reads pages as a client does, for a few boards at a time, and gives up on a board whose
 * peers keep refusing.
 */
public final class HistoryCopier {
  /** Sends a request to any replica that can serve it, and answers exactly once. */
  public interface Sender {
    void send(Request.History request, long deadlineNanos, Consumer<Answer> answer);
  }

  private static final int MAX_EDITS = 1 << 17;
  private static final long MAX_BYTES = 32 << 20;
  private static final int PAGE_EDITS = 1_024;
  private static final int MAX_BOARDS_AT_ONCE = 4;
  private static final int MAX_FAILURES = 5;
  private static final long PAGE_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  /** A server stays unready for at most so long, since no state depends on the history. */
  private static final long AWAITED_NANOS = SECONDS.toNanos(30);

  private final Sender sender;
  private final Clock clock;
  private final Clock.Timer starter;
  private final Clock.Timer patience;
  private final Set<Board> waiting = new LinkedHashSet<>();
  private final Map<GroupId, Copy> running = new LinkedHashMap<>();
  private boolean isAwaited;
  private Runnable listener = () -> {};

  /** Create it before any listener of the table that asks whether it {@link #isAwaited}. */
  public HistoryCopier(BoardTable boards, Sender sender, Clock clock) {
    this.sender = sender;
    this.clock = clock;
    this.starter = clock.timer(this::startSome);
    this.patience = clock.timer(this::endWait);
    boards.addListener(this::onChanged);
    boards.addCloseListener(group -> waiting.removeIf(board -> board.group().id().equals(group)));
  }

  /** Returns whether copies are under way that are still worth waiting for. */
  public boolean isAwaited() {
    return isAwaited;
  }

  /** The listener is called when {@link #isAwaited} has become false. */
  public void setListener(Runnable listener) {
    this.listener = listener;
  }

  private void onChanged(Board board) {
    Group.Status status = board.group().status();
    boolean hasJoined = status == Group.Status.MEMBER || status == Group.Status.CHANGING_VIEW;
    if (hasJoined && board.lacksHistory()) {
      if (waiting.isEmpty() && running.isEmpty()) {
        isAwaited = true;
        patience.setWithin(AWAITED_NANOS);
      }
      waiting.add(board);
      starter.setWithin(0);
    }
  }

  private void startSome() {
    while (running.size() < MAX_BOARDS_AT_ONCE && !waiting.isEmpty()) {
      Board board = waiting.iterator().next();
      waiting.remove(board);
      if (board.lacksHistory() && board.canAnswer()) {
        var copy = new Copy(board);
        running.put(board.group().id(), copy);
        copy.begin();
      }
    }
    if (waiting.isEmpty() && running.isEmpty()) {
      endWait();
    }
  }

  private void endWait() {
    patience.cancel();
    isAwaited = false;
    listener.run();
  }

  /**
   * The copying of one board's history, up to the edit that it had reached at the start. It counts
   * edits by their ordinals, which have no gaps.
   */
  private final class Copy {
    private final Board board;
    private final long last;
    private final StateHash hash;
    private final CopiedHistory store;
    private int failures;
    private long copiedBytes;

    Copy(Board board) {
      this.board = board;
      this.last = board.jumps().ordinalOf(board.seq());
      this.hash = board.hash();
      this.store = board.beginCopyOfHistory();
    }

    /** The last edit shows whether the peers have any history, and that it is this board's. */
    void begin() {
      long after = Math.max(0, last - MAX_EDITS);
      if (after >= last) {
        end();
        return;
      }
      // A jump may have changed the state since that edit.
      boolean hasJumped = board.jumps().seqOf(last) != board.seq();
      fetch(
          last - 1,
          1,
          page -> {
            if (!page.isEmpty() && (hasJumped || page.get(0).hash().equals(hash))) {
              copyAfter(after);
            } else {
              end();
            }
            return true;
          });
    }

    private void copyAfter(long after) {
      if (after == last || copiedBytes > 2 * MAX_BYTES) {
        end();
        return;
      }
      fetch(after, (int) Math.min(PAGE_EDITS, last - after), page -> onPage(after, page));
    }

    private boolean onPage(long after, List<Event.Edit> page) {
      if (page.isEmpty()) {
        search(after, last);
        return true;
      }
      long bytes = CopiedHistory.bytesOf(page);
      long affordable = Math.max(1, MAX_BYTES * page.size() / bytes);
      if (copiedBytes == 0 && last - after > affordable) {
        copyAfter(last - affordable);
      } else if (store.add(page)) {
        copiedBytes += bytes;
        copyAfter(after + page.size());
      } else {
        return false;
      }
      return true;
    }

    /** Goes on from the earliest point between these at which a peer's history is kept. */
    private void search(long gone, long kept) {
      if (kept - gone <= 1) {
        copyAfter(kept);
        return;
      }
      long middle = gone + (kept - gone) / 2;
      fetch(
          middle,
          1,
          page -> {
            search(page.isEmpty() ? middle : gone, page.isEmpty() ? kept : middle);
            return true;
          });
    }

    /** Passes on an empty page if no peer has it. It is read again if the taker returns false. */
    private void fetch(long after, int count, Predicate<List<Event.Edit>> taker) {
      long firstSeq = board.jumps().seqOf(after + 1);
      sender.send(
          new Request.History(board.name(), firstSeq - 1, count),
          clock.nanos() + PAGE_NANOS,
          answer -> {
            List<Event.Edit> page =
                answer instanceof Answer.Edits edits ? edits.events() : List.of();
            boolean isAnswered = !page.isEmpty() || answer instanceof Answer.Invalid;
            if (!isCurrent() || (!page.isEmpty() && page.get(0).seq() != firstSeq)) {
              end();
            } else if (!isAnswered || !taker.test(page)) {
              retry(() -> fetch(after, count, taker));
            }
          });
    }

    private void retry(Runnable again) {
      if (++failures > MAX_FAILURES) {
        end();
      } else {
        clock.timer(again).setWithin(RETRY_NANOS);
      }
    }

    /** It is not once the replica has been erased, or has installed another snapshot. */
    private boolean isCurrent() {
      return equals(running.get(board.group().id())) && !board.lacksHistory() && !board.isClosed();
    }

    private void end() {
      running.remove(board.group().id(), this);
      starter.setWithin(0);
    }
  }
}
