package tessera.group.peer;

import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.PrefetchQueue;
import tessera.link.Links;

/**
 * Batches the {@link tessera.group.message.MemberProgress} reports that all of a server's groups
 * have to send to one neighbour. Two of the three messages that an edit causes to or from a
 * follower are progress reports, and one disk sync makes dozens of them due. They need no ordering,
 * so they are sent together, which saves one link frame for each. A report is built only when it is
 * sent.
 */
public final class ProgressBatcher implements Links.Source {
  /** The source of one group's progress reports in one view. */
  public interface Reporter {
    /** Reads what a report needs, down to depth 2. See {@link tessera.base.Prefetch}. */
    int prefetch(int depth);

    static int prefetchAll(Reporter[] reporters, int from, int to) {
      int sum = 0;
      for (int i = from; i < to; i++) {
        sum += reporters[i].prefetch(0);
      }
      for (int i = from; i < to; i++) {
        sum += reporters[i].prefetch(1);
      }
      for (int i = from; i < to; i++) {
        sum += reporters[i].prefetch(2);
      }
      return sum;
    }

    /** Writes the pending progress report for the reader, if there is one. */
    void report(NeighbourTable.Neighbour reader, Encoder out);

    /** Says whether the view has ended, so that nothing more will be reported. */
    boolean isClosed();
  }

  /**
   * This is well below the size of a datagram, so that few batches are split and a lost datagram
   * affects few reports.
   */
  private static final int MAX_BYTES = 512;

  private static final int MIN_SWEEP_SIZE = 1024;

  private final NeighbourTable.Neighbour reader;
  private final Links.Channel channel;

  /**
   * Contains each working view at most once. Ended views are swept out, so they cannot accumulate.
   */
  private final PrefetchQueue<Reporter> pending =
      new PrefetchQueue<>(Reporter[]::new, Reporter::prefetchAll);

  private int sweepSize = MIN_SWEEP_SIZE;

  ProgressBatcher(NeighbourTable.Neighbour reader, Links links) {
    this.reader = reader;
    this.channel = links.unorderedChannel(reader.server(), Links.Protocol.PROGRESS, this);
  }

  /** Queues a report, which is sent lazily unless {@link #expedite} is called too. */
  public void post(Reporter view) {
    if (pending.size() >= sweepSize) {
      pending.removeIf(Reporter::isClosed);
      sweepSize = Math.max(MIN_SWEEP_SIZE, 2 * pending.size());
    }
    pending.add(view);
    channel.wakeLazily();
  }

  /**
   * Sends the queued reports now, and ahead of bulk data, because the reader is waiting for one.
   */
  public void expedite() {
    channel.wakeUrgently();
  }

  @Override
  public boolean poll(Member peer, Encoder out) {
    while (!pending.isEmpty() && out.size() < MAX_BYTES) {
      pending.remove().report(reader, out);
    }
    return out.size() > 0;
  }
}
