package tessera.sim.swarm;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.sim.check.Call;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.RarePath;

/** Waits for a {@link TriggerPoint}, and reports the server on which it occurred. */
final class FaultTrigger implements Observer {
  private final SimulatedFleet fleet;
  private final Map<ServerId, Set<GroupId>> betweenViews = new HashMap<>();
  private final Map<ServerId, Long> counts = new HashMap<>();
  private Consumer<ServerId> onTriggered = unused -> {};
  private List<RarePath> counted = List.of();
  private @Nullable TriggerPoint awaited;
  private int toLetPass;

  FaultTrigger(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  /**
   * Replaces any earlier wait. {@code onTriggered} is called once, possibly in the middle of a
   * turn.
   */
  void await(TriggerPoint point, int toLetPass, Consumer<ServerId> onTriggered) {
    this.awaited = point;
    this.toLetPass = toLetPass;
    this.onTriggered = onTriggered;
    counts.clear();
    counted =
        switch (point) {
          case QUORUM_FOUND ->
              List.of(RarePath.QUORUM_PROVEN, RarePath.QUORUM_INTACT, RarePath.QUORUM_WHOLE_ROSTER);
          case VIEW_PROPOSED -> List.of(RarePath.VIEWS_PROPOSED);
          case TOKEN_PASSED -> List.of(RarePath.TOKENS_PASSED);
          case ENTRIES_FETCHED -> List.of(RarePath.TAIL_ENTRIES_FETCHED);
          case ROSTER_PROPOSED -> List.of(RarePath.ROSTERS_PROPOSED, RarePath.ROSTERS_CARRIED_ON);
          default -> List.of();
        };
  }

  @Override
  public void onStarted(ServerId server, int incarnation) {
    betweenViews(server).clear();
  }

  @Override
  public void onOpened(ReplicaId copy) {
    betweenViews(copy.server()).add(copy.group());
    on(TriggerPoint.REPLICA_OPENED, copy.server());
  }

  @Override
  public void onStatus(ReplicaId copy, Group.Status status) {
    if (status == Group.Status.MEMBER) {
      betweenViews(copy.server()).remove(copy.group());
    } else {
      betweenViews(copy.server()).add(copy.group());
    }
  }

  @Override
  public void onWriting(ServerId server, byte[] bytes) {
    onBetweenViews(TriggerPoint.WRITE_BETWEEN_VIEWS, server);
  }

  @Override
  public void onSynced(ServerId server, byte[] bytes) {
    onBetweenViews(TriggerPoint.SYNC_BETWEEN_VIEWS, server);
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    on(TriggerPoint.VIEW_DELIVERED, copy.server());
    if (view.configuration().next() != null) {
      on(TriggerPoint.ROSTER_INSTALLED, copy.server());
    }
  }

  @Override
  public void onIntended(ReplicaId copy, Roster next) {
    on(TriggerPoint.ROSTER_INTENDED, copy.server());
  }

  @Override
  public void onRetired(ReplicaId copy, Roster installed) {
    betweenViews(copy.server()).remove(copy.group());
    on(TriggerPoint.REPLICA_RETIRED, copy.server());
  }

  @Override
  public void onRestored(ReplicaId copy) {
    on(TriggerPoint.SNAPSHOT_RESTORED, copy.server());
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (answer instanceof Answer.Confirmed) {
      on(TriggerPoint.EDIT_CONFIRMED, call.server());
    }
  }

  @Override
  public void onTurnEnded(ServerId server) {
    onBetweenViews(TriggerPoint.TURN_BETWEEN_VIEWS, server);
    if (awaited != null && !counted.isEmpty()) {
      long count = 0;
      for (RarePath path : counted) {
        count += fleet.server(server).count(path);
      }
      Long before = counts.put(server, count);
      if (before != null && count > before) {
        on(awaited, server);
      }
    }
  }

  private void onBetweenViews(TriggerPoint point, ServerId server) {
    if (point == awaited && !betweenViews(server).isEmpty()) {
      on(point, server);
    }
  }

  private void on(TriggerPoint point, ServerId server) {
    // What a server reads and delivers during recovery is a replay, and not a protocol step.
    boolean recovering = !fleet.server(server).isUp() && point != TriggerPoint.REPLICA_OPENED;
    if (point == awaited && !recovering && toLetPass-- == 0) {
      awaited = null;
      onTriggered.accept(server.host());
    }
  }

  private Set<GroupId> betweenViews(ServerId server) {
    return betweenViews.computeIfAbsent(server, unused -> new HashSet<>());
  }
}
