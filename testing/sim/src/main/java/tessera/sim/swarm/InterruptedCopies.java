package tessera.sim.swarm;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Holding;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.ObservedReplica;

/**
 * Finds the boards on which a replica took a peer's snapshot, and was parted from its peers before
 * it could copy the history. Only their histories may have a gap after an accepted loss, and only
 * if no replica has let its time pass beside a peer with the whole history.
 */
final class InterruptedCopies implements Observer {
  /** A copy begins within a second, and a peer's silence takes a moment to be noticed. */
  private static final long COPY_NANOS = SECONDS.toNanos(2);

  private record Copy(ReplicaId replica, List<ServerId> peersInReach, long beganNanos) {
    long dueNanos() {
      return beganNanos + COPY_NANOS;
    }
  }

  private final SimulatedFleet fleet;
  private final List<Copy> underWay = new ArrayList<>();
  private final Map<GroupId, String> names = new HashMap<>();
  private final Set<GroupId> neglected = new HashSet<>();

  /** By group, when the latest such snapshot was taken. */
  private final Map<GroupId, Long> interrupted = new HashMap<>();

  InterruptedCopies(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  /** Whether the board's history may lack an edit that was first sent at that time. */
  boolean mayLack(String board, long sentNanos) {
    return interrupted.entrySet().stream()
        .filter(it -> !neglected.contains(it.getKey()) && sentNanos <= it.getValue())
        .map(it -> names.get(it.getKey()))
        .anyMatch(board::equals);
  }

  @Override
  public void onCreated(ReplicaId copy, String board) {
    names.put(copy.group(), board);
  }

  @Override
  public void onMessagesSkipped(ReplicaId copy, List<ServerId> peersInReach) {
    if (!peersInReach.isEmpty()) {
      underWay.add(new Copy(copy, new ArrayList<>(peersInReach), fleet.world().nanos()));
    }
  }

  @Override
  public void onCrashed(ServerId server) {
    for (Copy copy : underWay) {
      copy.peersInReach.remove(server);
      if (fleet.world().nanos() <= copy.dueNanos()
          && (copy.replica.server().equals(server) || copy.peersInReach.isEmpty())) {
        interrupted.merge(copy.replica.group(), copy.beganNanos, Math::max);
      }
    }
    underWay.removeIf(copy -> copy.replica.server().equals(server) || copy.peersInReach.isEmpty());
  }

  @Override
  public void onTurnEnded(ServerId server) {
    underWay.removeIf(copy -> copy.replica.server().equals(server) && hasEnded(copy));
  }

  private boolean hasEnded(Copy copy) {
    ServerId server = copy.replica.server();
    Group group =
        fleet
            .server(server.host())
            .replica(copy.replica.group())
            .map(ObservedReplica::group)
            .orElse(null);
    if (group == null || group.holdingOf(server) != Holding.LACKING) {
      return true;
    }
    if (fleet.world().nanos() > copy.dueNanos()) {
      neglected.add(copy.replica.group());
      return true;
    }
    if (!group.waitingFor().containsAll(copy.peersInReach)) {
      return false;
    }
    interrupted.merge(copy.replica.group(), copy.beganNanos, Math::max);
    return true;
  }
}
