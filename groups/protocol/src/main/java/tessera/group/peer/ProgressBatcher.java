package tessera.group.peer;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.link.Links;

/**
 * The {@link tessera.group.message.MemberProgress} that all of a server's groups owe one neighbour.
 * Two of an edit's three messages to or from a follower are such, and one sync makes dozens of them
 * due. They need no order, so they travel together and spare the link a frame each. Each is worded
 * only when it leaves.
 */
public final class ProgressBatcher implements Links.Source {
  /** One group's progress in one view. */
  public interface Reporter {
    /** Writes the progress that is owed to the reader, if any. */
    void report(NeighbourTable.Neighbour reader, Encoder out);

    /** Says whether the view has ended, so that nothing more will be reported. */
    boolean isClosed();
  }

  /** Well under a datagram, so that few are split and a lost one takes few with it. */
  private static final int MAX_BYTES = 512;

  private static final int MIN_SWEEP_SIZE = 1024;

  private final NeighbourTable.Neighbour reader;
  private final Links.Channel channel;
  private final Encoder out = new Encoder();

  /** Holds each working view at most once, and no more ended ones than that. */
  private final ArrayDeque<Reporter> owing = new ArrayDeque<>();

  private int sweepSize = MIN_SWEEP_SIZE;

  ProgressBatcher(NeighbourTable.Neighbour reader, Links links) {
    this.reader = reader;
    this.channel = links.unorderedChannel(reader.server(), Links.Protocol.PROGRESS, this);
  }

  public void post(Reporter view) {
    if (owing.size() >= sweepSize) {
      owing.removeIf(Reporter::isClosed);
      sweepSize = Math.max(MIN_SWEEP_SIZE, 2 * owing.size());
    }
    owing.add(view);
    // Others wait for these few bytes, so a busy link must not starve them.
    channel.wakeUrgently();
  }

  @Override
  public byte @Nullable [] poll(Member peer) {
    out.clear();
    while (!owing.isEmpty() && out.size() < MAX_BYTES) {
      owing.remove().report(reader, out);
    }
    return out.size() == 0 ? null : out.toBytes();
  }
}
