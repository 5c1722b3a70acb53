package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tessera.group.api.GroupId;

/**
 * Checks that a group delivers a message no more often than it was multicast. Boards ignore a
 * duplicate edit, so a checker that looks only at edits would miss a violation.
 */
final class NoDuplicates implements Observer {
  private static final String PROMISE = "a multicast is delivered at most once";

  private record Message(GroupId group, ByteBuffer bytes) {}

  private final Map<Message, Integer> undelivered = new HashMap<>();
  private final Map<GroupId, NavigableMap<Long, Message>> delivered = new HashMap<>();
  private final Map<GroupId, Long> furthestPosition = new HashMap<>();

  @Override
  public void onMulticast(ReplicaId copy, byte[] message) {
    undelivered.merge(new Message(copy.group(), ByteBuffer.wrap(message)), 1, Integer::sum);
  }

  /**
   * A survivor may hold what only the lost servers had delivered, and delivers it in new places.
   */
  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    NavigableMap<Long, Message> lost = deliveredIn(group).tailMap(position, false);
    lost.values().forEach(message -> undelivered.computeIfPresent(message, (unused, n) -> n + 1));
    lost.clear();
    furthestPosition.put(group, position);
  }

  private NavigableMap<Long, Message> deliveredIn(GroupId group) {
    return delivered.computeIfAbsent(group, unused -> new TreeMap<>());
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    if (position <= furthestPosition.getOrDefault(copy.group(), 0L)) {
      return;
    }
    furthestPosition.put(copy.group(), position);
    deliveredIn(copy.group()).put(position, new Message(copy.group(), ByteBuffer.wrap(message)));
    Integer left =
        undelivered.computeIfPresent(
            new Message(copy.group(), ByteBuffer.wrap(message)), (unused, count) -> count - 1);
    require(
        left == null || left >= 0,
        PROMISE,
        "%s delivered %s again, at position %d",
        copy,
        Tag.firstIn(message),
        position);
  }
}
