package tessera.sim.world;

import static tessera.sim.world.EventQueue.MICROS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.ServerHeap;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.node.Lane;
import tessera.node.Lanes;
import tessera.node.NodeConfig;

/** One server process. Its lanes take their own turns, but start, pause and end together. */
final class SimulatedProcess implements Lanes {
  /** How long it takes one lane to wake another. */
  static final long HANDOVER_NANOS = 10 * MICROS;

  private final World world;
  private final List<SimulatedLane> lanes = new ArrayList<>();

  SimulatedProcess(
      World world,
      SimulatedServer server,
      int number,
      List<NodeConfig> configs,
      SimulatedNetwork network) {
    this.world = world;
    var heap = new ServerHeap(configs.get(0).heapBytes(), configs.size(), new HashMap<>());
    server.folder().openFront(lane -> task -> lanes.get(lane).post(task));
    for (NodeConfig config : configs) {
      lanes.add(
          new SimulatedLane(world, server, number, config, heap, network.at(config.advertised())));
    }
    lanes.forEach(lane -> lane.node().useLanes(this));
  }

  @Override
  public int count() {
    return lanes.size();
  }

  @Override
  public void post(int lane, Consumer<Lane> task) {
    SimulatedLane to = lanes.get(lane);
    world.after(HANDOVER_NANOS, () -> to.post(() -> task.accept(to.node())));
  }

  void onBounce(int lane, byte[] quote) {
    post(lane, node -> node.stack().onBounce(quote, this::onPortClosed));
  }

  private void onPortClosed(ServerId peer) {
    for (int lane = 0; lane < count(); lane++) {
      post(lane, node -> node.stack().liveness().onPortClosed(peer));
    }
  }

  List<SimulatedLane> lanes() {
    return lanes;
  }

  /** Lane 0, which stands for the server. */
  SimulatedLane first() {
    return lanes.get(0);
  }

  boolean isPaused() {
    return first().isPaused();
  }

  /** A lane that has left the group may keep its replica for a while after a sibling has joined. */
  Optional<ObservedReplica> replica(GroupId group) {
    return lanes.stream()
        .map(lane -> lane.replica(group))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(replica -> replica.group().roster().epoch()));
  }
}
