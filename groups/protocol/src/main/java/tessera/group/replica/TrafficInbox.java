package tessera.group.replica;

import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.PrefetchQueue;
import tessera.base.Prefetchable;
import tessera.group.message.MemberProgress;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.NeighbourTable.Neighbour;

/**
 * Collects a few ordering messages and progress reports, so that the cache misses of their replicas
 * overlap. Its owner drains it before any other news from a peer, and before the replicas' steps, so
 * a replica sees all events in the order and in the turn in which they arrived.
 */
final class TrafficInbox {
  private static final int MAX_ARRIVALS = 16;

  /** Enough to reach the end of a replica's index in the log. */
  private static final int PREFETCH_DEPTHS = 6;

  private final Int2ObjectHashMap<GroupReplica> replicas;
  private final Counter staleMessages;
  private final PrefetchQueue<Arrival> arrivals = new PrefetchQueue<>(PREFETCH_DEPTHS);

  TrafficInbox(Int2ObjectHashMap<GroupReplica> replicas, Counter staleMessages) {
    this.replicas = replicas;
    this.staleMessages = staleMessages;
  }

  void add(@Nullable Neighbour sender, int group, OrderingMessage message) {
    add(new Arrival(sender, group, message));
  }

  void add(@Nullable Neighbour sender, MemberProgress progress) {
    add(new Arrival(sender, progress.group(), progress));
  }

  private void add(Arrival arrival) {
    arrivals.add(arrival);
    if (arrivals.size() == MAX_ARRIVALS) {
      drain();
    }
  }

  void drain() {
    while (!arrivals.isEmpty()) {
      arrivals.remove().dispatch();
    }
  }

  private final class Arrival implements Prefetchable {
    private final @Nullable Neighbour sender;
    private final int group;
    private final Object message;
    private @Nullable GroupReplica found;

    Arrival(@Nullable Neighbour sender, int group, Object message) {
      this.sender = sender;
      this.group = group;
      this.message = message;
    }

    private @Nullable GroupReplica replica() {
      if (found == null) {
        found = replicas.get(group);
      }
      return found;
    }

    @Override
    public int prefetch(int depth) {
      GroupReplica replica = replica();
      return replica == null ? 0 : replica.prefetchArrival(depth, !(message instanceof MemberProgress));
    }

    void dispatch() {
      GroupReplica replica = replica();
      if (replica == null) {
        staleMessages.increment();
      } else if (message instanceof MemberProgress progress) {
        replica.onProgress(sender, progress);
      } else {
        replica.onTraffic(sender, (OrderingMessage) message);
      }
    }
  }
}
