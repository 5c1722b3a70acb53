package tessera.group.replica;

import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.group.message.MemberProgress;
import tessera.group.message.OrderingMessage;
import tessera.group.peer.NeighbourTable.Neighbour;
import tessera.group.store.GroupLog;

/**
 * Collects a few ordering messages and progress reports, so that the cache misses of their replicas
 * overlap. Its owner drains it before any other news from a peer, and before the replicas' steps,
 * so a replica sees all events in the order and in the turn in which they arrived.
 */
final class TrafficInbox {
  private static final int MAX_ARRIVALS = 16;

  private final Int2ObjectHashMap<GroupReplica> replicas;
  private final Counter staleMessages;
  private final int[] groups = new int[MAX_ARRIVALS];

  // These are replaced at each drain, because storing a reference in an old object is slow under
  // G1.
  private @Nullable Neighbour[] senders = new Neighbour[MAX_ARRIVALS];
  private Object[] messages = new Object[MAX_ARRIVALS];
  private int count;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int sink;

  TrafficInbox(Int2ObjectHashMap<GroupReplica> replicas, Counter staleMessages) {
    this.replicas = replicas;
    this.staleMessages = staleMessages;
  }

  void add(@Nullable Neighbour sender, int group, OrderingMessage message) {
    put(sender, group, message);
  }

  void add(@Nullable Neighbour sender, MemberProgress progress) {
    put(sender, progress.group(), progress);
  }

  private void put(@Nullable Neighbour sender, int group, Object message) {
    groups[count] = group;
    senders[count] = sender;
    messages[count++] = message;
    if (count == MAX_ARRIVALS) {
      drain();
    }
  }

  void drain() {
    if (count == 0) {
      return;
    }
    GroupReplica[] receivers = findReceivers();
    prefetch(receivers);
    for (int i = 0; i < count; i++) {
      if (messages[i] instanceof MemberProgress progress) {
        receivers[i].onProgress(senders[i], progress);
      } else {
        receivers[i].onTraffic(senders[i], (OrderingMessage) messages[i]);
      }
    }
    senders = new Neighbour[MAX_ARRIVALS];
    messages = new Object[MAX_ARRIVALS];
    count = 0;
  }

  /** Drops the messages of groups that have no replica here. */
  private GroupReplica[] findReceivers() {
    var receivers = new GroupReplica[count];
    int found = 0;
    for (int i = 0; i < count; i++) {
      GroupReplica replica = replicas.get(groups[i]);
      if (replica == null) {
        staleMessages.increment();
        continue;
      }
      if (found < i) {
        senders[found] = senders[i];
        messages[found] = messages[i];
      }
      receivers[found++] = replica;
    }
    count = found;
    return receivers;
  }

  private void prefetch(GroupReplica[] receivers) {
    int sum = ReplicaPrefetcher.common(receivers, count);
    var logs = new GroupLog[count];
    int appends = 0;
    for (int i = 0; i < count; i++) {
      if (!(messages[i] instanceof MemberProgress)) {
        logs[appends++] = receivers[i].groupLog();
      }
    }
    sink = sum + ReplicaPrefetcher.forAppends(logs, appends);
  }
}
