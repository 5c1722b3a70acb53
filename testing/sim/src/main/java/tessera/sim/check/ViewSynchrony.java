package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tessera.group.api.GroupId;
import tessera.group.api.View;

/**
 * Checks promise 3: between two views, all replicas deliver the same messages. Given {@link
 * OneOrder}, it is enough to check that no replica skips or repeats a position at which another has
 * delivered something.
 */
final class ViewSynchrony implements Observer {
  private static final String PROMISE = "promise 3, a view's members deliver the same messages";

  private final Map<GroupId, TreeSet<Long>> positions = new HashMap<>();
  private final Map<ReplicaId, Long> lastPosition = new HashMap<>();

  @Override
  public void onOpened(ReplicaId copy) {
    lastPosition.put(copy, 0L);
  }

  @Override
  public void onRestored(ReplicaId copy) {
    // Only the snapshot knows its position. A wrong jump shows in the next seq and hash.
    lastPosition.remove(copy);
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    onDelivered(copy, position);
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    onDelivered(copy, position);
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    positions.getOrDefault(group, new TreeSet<>()).tailSet(position, false).clear();
  }

  private void onDelivered(ReplicaId copy, long position) {
    TreeSet<Long> known =
        positions.computeIfAbsent(copy.group(), unused -> new TreeSet<>(List.of(0L)));
    require(
        position > known.last() || known.contains(position),
        PROMISE,
        "%s delivered position %d, which others passed over",
        copy,
        position);
    known.add(position);
    Long last = lastPosition.put(copy, position);
    require(
        last == null || last.equals(known.lower(position)),
        PROMISE,
        "%s went from position %s to %d, and others from %s",
        copy,
        last,
        position,
        known.lower(position));
  }
}
