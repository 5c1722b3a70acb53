package tessera.board.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import tessera.api.HeapShare;
import tessera.api.ServerHeap;

/**
 * Bounds the memory that readers of history take on one server, whether they are requests or
 * watchers that catch up. Only so many pages are read at a time. The other reads wait, and their
 * boards take turns. Feeds yield to all other readers, except for one turn in several.
 */
public final class HistoryBudget {
  /** The most heap that a page takes while it is read: its operations, and an event for each. */
  private static final int PAGE_BYTES = 3 * HistoryPage.MAX_BYTES;

  /** Pages are decoded between the edits of every board, so a large heap allows no more. */
  private static final int MAX_PAGES = 4;

  /** With this many reads waiting, a board that has any of them refuses further requests. */
  private static final int MAX_WAITING = 1 << 16;

  /** Backlogged clients are sent little at a time, so most of a whole page would be wasted. */
  private static final int SMALL_PAGES_PER_PAGE = 64;

  private static final int TURNS_PER_YIELDING_READ = 8;

  /** A read that waits for its turn. */
  public interface Read {
    /** Returns false if it is no longer wanted. Otherwise {@link #onPageRead} must follow. */
    boolean start();
  }

  private final BooleanSupplier areClientsBacklogged;
  private final long maxPages;
  private final long maxBacklogBytes;
  private final Map<EditHistory, Set<Read>> waiting = new LinkedHashMap<>();
  private final ArrayDeque<Read> yielding = new ArrayDeque<>();
  private int turns;
  private int waitingCount;
  private int pages;
  private long backlogBytes;
  private boolean isStarting;

  public HistoryBudget(ServerHeap heap) {
    this.areClientsBacklogged = heap::areClientsBacklogged;
    this.maxPages =
        Math.max(
            2, Math.min(heap.limitOfEachLane(HeapShare.HISTORY_PAGES) / PAGE_BYTES, MAX_PAGES));
    this.maxBacklogBytes = heap.limitOfEachLane(HeapShare.WATCHER_BACKLOGS);
  }

  /** Makes a budget for one page at a time, and no backlog. */
  HistoryBudget() {
    this.areClientsBacklogged = () -> false;
    this.maxPages = 1;
    this.maxBacklogBytes = 0;
  }

  boolean areClientsBacklogged() {
    return areClientsBacklogged.getAsBoolean();
  }

  /** Scales the length of a watcher's page. */
  int scaled(int usualLimit) {
    return areClientsBacklogged() ? usualLimit / SMALL_PAGES_PER_PAGE : usualLimit;
  }

  boolean isCrowded(EditHistory history) {
    return waitingCount >= MAX_WAITING && waiting.containsKey(history);
  }

  public void add(EditHistory history, Read read) {
    waiting.computeIfAbsent(history, unused -> new LinkedHashSet<>()).add(read);
    waitingCount++;
    startSome();
  }

  /** Adds a read that yields. The servers that read for feeds bound the number of those. */
  void addLast(Read read) {
    yielding.add(read);
    startSome();
  }

  /** Has no effect if the read has started. */
  void remove(EditHistory history, Read read) {
    Set<Read> reads = waiting.get(history);
    if (reads != null && reads.remove(read)) {
      waitingCount--;
      if (reads.isEmpty()) {
        waiting.remove(history);
      }
    }
  }

  public void onPageRead() {
    pages--;
    startSome();
  }

  /** Counts the events that watchers keep while they catch up, and returns whether they fit. */
  boolean addBacklog(long bytes) {
    backlogBytes += bytes;
    return backlogBytes <= maxBacklogBytes;
  }

  /** Starting a read may deliver messages, and so add or remove other reads. */
  private void startSome() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (pages < maxPages && !(waiting.isEmpty() && yielding.isEmpty())) {
      boolean isTurnOfFeeds =
          waiting.isEmpty() || (!yielding.isEmpty() && ++turns % TURNS_PER_YIELDING_READ == 0);
      Read next = isTurnOfFeeds ? yielding.remove() : takeNext();
      pages++;
      if (!next.start()) {
        pages--;
      }
    }
    isStarting = false;
  }

  private Read takeNext() {
    EditHistory history = waiting.keySet().iterator().next();
    Set<Read> reads = requireNonNull(waiting.remove(history));
    Iterator<Read> first = reads.iterator();
    Read read = first.next();
    first.remove();
    waitingCount--;
    if (!reads.isEmpty()) {
      waiting.put(history, reads);
    }
    return read;
  }
}
