package tessera.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.group.api.GroupId;

/**
 * Lets the clients' reads of a board's history go before the next page of that history's copy. A
 * narrow path into this server drops datagrams whichever peer has sent them, so the links cannot
 * share it out. A page waits only for the reads that came before it, and for a second at most. A
 * read that comes later asks the peer that is sending the page, whose link does share.
 */
final class ReadsFirst {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  /** A read that is under way, or a page that waits. */
  private static final class Turn {
    final @Nullable Runnable page;
    boolean isOver;

    Turn(@Nullable Runnable page) {
      this.page = page;
    }

    void take() {
      boolean wasOver = isOver;
      isOver = true;
      if (!wasOver && page != null) {
        page.run();
      }
    }
  }

  private final TimeoutQueue deadlines;

  /** Each queue begins with a read that is under way. */
  private final Map<GroupId, ArrayDeque<Turn>> queues = new HashMap<>();

  /** The routes of the pages that have been asked for, each with one peer. */
  private final List<Route> pages = new ArrayList<>();

  ReadsFirst(TimeoutQueue deadlines) {
    this.deadlines = deadlines;
  }

  /** Returns what must run when the read has ended. */
  Runnable onRead(GroupId group) {
    var read = new Turn(null);
    queues.computeIfAbsent(group, unused -> new ArrayDeque<>()).add(read);
    return () -> {
      read.take();
      advance(group);
    };
  }

  /** Returns what must run when the page has ended. */
  Runnable onPage(Route route) {
    pages.add(route);
    return () -> pages.remove(route);
  }

  /** Returns the rank of a member that is sending a page of the board's history, or -1. */
  int rankOfDonor(Route route) {
    return pages.stream()
        .filter(page -> page.group().equals(route.group()))
        .mapToInt(page -> route.roster().rankOf(page.roster().server(0)))
        .findFirst()
        .orElse(-1);
  }

  /** Runs the action at once if no read is under way. */
  void afterReads(GroupId group, Runnable action) {
    ArrayDeque<Turn> queue = queues.get(group);
    if (queue == null) {
      action.run();
    } else {
      var page = new Turn(action);
      queue.add(page);
      deadlines.after(PATIENCE_NANOS, page::take);
    }
  }

  private void advance(GroupId group) {
    for (ArrayDeque<Turn> queue = queues.get(group); queue != null; queue = queues.get(group)) {
      Turn first = queue.getFirst();
      if (first.page == null && !first.isOver) {
        return;
      }
      queue.removeFirst();
      if (queue.isEmpty()) {
        queues.remove(group);
      }
      first.take();
    }
  }
}
