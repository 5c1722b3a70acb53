package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;
import static tessera.sim.check.Violation.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Decides what an accepted loss may roll back, and tells the other checkers to forget exactly that.
 *
 * <p>Only the survivors of a forced reconfiguration may contradict a group's order, and only until
 * they have delivered its view. No server that the operator did not name may hold what is lost. The
 * lost order must never serve a client again.
 */
public final class AcceptedLosses implements Observer {
  private static final String PROMISE = "accept-loss loses only what the lost servers alone held";
  private static final String GONE = "an order that was lost does not come back";

  /** One delivery, and how many writes had been synced when its view was first delivered. */
  private record Delivery(Object content, Tag tag, int writesBeforeView) {}

  /**
   * A point at which the order forked. Replicas that use a roster from before this era may hold
   * more than was kept.
   */
  private record Fork(
      List<ServerId> survivors, int era, long position, long seq, int writesBefore) {}

  private record Write(ServerId server, byte[] bytes) {}

  /** What is known of one group. */
  private static final class Order {
    final TreeMap<Long, Delivery> deliveries = new TreeMap<>();
    final Map<ServerId, Long> positions = new TreeMap<>();
    final Map<ServerId, Long> seqs = new HashMap<>();
    final List<Fork> forks = new ArrayList<>();
    final Set<Roster> issued = new HashSet<>();

    /** The positions at which each snapshot was taken, by its checksum. */
    final Map<Long, Set<Long>> snapshots = new HashMap<>();

    /** The positions that the snapshot which each server restored last may have. */
    final Map<ServerId, TreeSet<Long>> restored = new HashMap<>();

    /** The survivors of a forced reconfiguration whose view has not been delivered yet. */
    List<ServerId> survivors = List.of();

    String board = "";
    int era;
    int writesBeforeForcing;
    int writesBeforeView;
  }

  private final Consumer<Consumer<Observer>> everyone;
  private final Map<GroupId, Order> orders = new HashMap<>();
  private final Set<ReplicaId> onLostOrder = new HashSet<>();
  private final Set<Tag> multiBoardEdits = new HashSet<>();
  private final List<Write> writes = new ArrayList<>();
  private final Map<ServerId, Integer> writesBeforeSpoiling = new HashMap<>();

  /** The commands that may have taken effect, by call. */
  private final Map<Integer, Command.AcceptLoss> commands = new HashMap<>();

  private boolean expectsRivalOrders;

  /** Creates the checker, which must receive each event before the other checkers do. */
  public AcceptedLosses(Consumer<Consumer<Observer>> everyone) {
    this.everyone = everyone;
  }

  /**
   * Turns this checker off, for a scenario in which two sides of a group go on separately. Neither
   * order is then the lost one, and the scenario must check for itself which of them prevails.
   */
  public void expectRivalOrders() {
    expectsRivalOrders = true;
  }

  /**
   * Returns whether a replica at this position or {@code seq} has followed an order that was lost,
   * as happens when it recovers from a disk that was declared lost, or from an old disk of a
   * survivor. Its deliveries are then hidden from the checkers.
   */
  public boolean isOnLostOrder(ReplicaId copy, int era, long position, long seq) {
    for (Fork fork : order(copy.group()).forks) {
      if (era < fork.era
          && (!fork.survivors.contains(copy.server())
              || writesBeforeSpoiling.getOrDefault(copy.server(), 0) > fork.writesBefore)
          && (position > fork.position || seq > fork.seq)) {
        onLostOrder.add(copy);
      }
    }
    return onLostOrder.contains(copy);
  }

  /** Notes a snapshot, and the position of the last message or view that it includes. */
  public void onSnapshotTaken(ReplicaId copy, long position, byte[] snapshot) {
    positionsOf(copy, snapshot).add(position);
  }

  /**
   * Notes where a replica resumes. Its next delivery does not tell, because the positions of the
   * group's own entries are passed over.
   */
  public void onSnapshotRestored(ReplicaId copy, byte[] snapshot) {
    Order order = order(copy.group());
    order.positions.remove(copy.server());
    order.restored.put(copy.server(), new TreeSet<>(positionsOf(copy, snapshot)));
  }

  private Set<Long> positionsOf(ReplicaId copy, byte[] snapshot) {
    var checksum = new CRC32C();
    checksum.update(snapshot);
    long key = (long) snapshot.length << Integer.SIZE | checksum.getValue();
    return order(copy.group()).snapshots.computeIfAbsent(key, unused -> new TreeSet<>());
  }

  /** Returns how often a group has continued without something that it had delivered. */
  public long count() {
    return orders.values().stream().mapToLong(order -> order.forks.size()).sum();
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Command.AcceptLoss loss && loss.isConfirmed()) {
      commands.put(call.id(), loss);
    } else if (call.request() instanceof Request.Edit edit && edit.parts().size() > 1) {
      multiBoardEdits.add(Tag.of(edit));
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (answer instanceof Answer.Invalid || answer instanceof Answer.Refused) {
      commands.remove(call.id());
    }
  }

  @Override
  public void onCreated(ReplicaId copy, String board) {
    order(copy.group()).board = board;
  }

  @Override
  public void onForcedReconfiguration(ReplicaId copy, List<ServerId> survivors) {
    expectLoss(order(copy.group()), survivors);
  }

  @Override
  public void onEraIssued(GroupId group, Roster first) {
    if (order(group).issued.add(first)) {
      expectLoss(order(group), first.servers());
    }
  }

  private void expectLoss(Order order, List<ServerId> survivors) {
    if (order.survivors.isEmpty()) {
      order.writesBeforeForcing = writes.size();
    }
    order.survivors = survivors;
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    Order order = order(copy.group());
    order.era = Math.max(order.era, installed.era());
  }

  @Override
  public void onStatus(ReplicaId copy, Group.Status status) {
    require(
        status != Group.Status.MEMBER || !onLostOrder.contains(copy), GONE, "%s is at work", copy);
  }

  @Override
  public void onSynced(ServerId server, byte[] bytes) {
    writes.add(new Write(server, bytes));
  }

  @Override
  public void onDiskSpoiled(ServerId server) {
    writesBeforeSpoiling.put(server, writes.size());
    orders.values().forEach(order -> order.positions.remove(server));
  }

  @Override
  public void onOpened(ReplicaId copy) {
    order(copy.group()).positions.put(copy.server(), 0L);
    order(copy.group()).seqs.put(copy.server(), 0L);
  }

  @Override
  public void onRetired(ReplicaId copy, Roster installed) {
    onLostOrder.remove(copy); // An empty replica may be opened under the same id.
    order(copy.group()).positions.remove(copy.server());
  }

  @Override
  public void onHolding(ReplicaId copy, long seq, List<Tag> holds) {
    order(copy.group()).seqs.put(copy.server(), seq);
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    if (isFirstAt(copy, position, ByteBuffer.wrap(message))) {
      Order order = order(copy.group());
      order.deliveries.put(
          position,
          new Delivery(ByteBuffer.wrap(message), Tag.firstIn(message), order.writesBeforeView));
    }
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    if (isFirstAt(copy, position, view)) {
      Order order = order(copy.group());
      order.deliveries.put(position, new Delivery(view, Tag.NONE, 0));
      order.writesBeforeView = writes.size();
      Roster former = view.configuration().installed();
      if (former.isDecreed() && former.servers().equals(order.survivors)) {
        order.survivors = List.of();
      }
    }
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    order(group).deliveries.tailMap(position, false).clear();
  }

  /** Any contradiction that is not excused here is left for the other checkers to find. */
  private boolean isFirstAt(ReplicaId copy, long position, Object content) {
    Order order = order(copy.group());
    TreeSet<Long> restored = order.restored.remove(copy.server());
    Long resumed = restored == null ? null : restored.lower(position);
    long kept =
        order.positions.getOrDefault(copy.server(), requireNonNullElse(resumed, position - 1));
    Map.Entry<Long, Delivery> next = order.deliveries.higherEntry(kept);
    if (next != null
        && !expectsRivalOrders
        && order.survivors.contains(copy.server())
        && (next.getKey() != position || !next.getValue().content.equals(content))) {
      requireHeldByNobody(copy, order, kept, next.getValue());
      long seq = order.seqs.getOrDefault(copy.server(), 0L);
      order.forks.add(new Fork(order.survivors, order.era, kept, seq, writes.size()));
      everyone.accept(observer -> observer.onOrderDestroyed(copy.group(), kept, seq));
      order.positions.keySet().removeIf(server -> order.positions.getOrDefault(server, 0L) > kept);
    }
    order.positions.put(copy.server(), position);
    return !order.deliveries.containsKey(position);
  }

  private void requireHeldByNobody(ReplicaId copy, Order order, long kept, Delivery firstLost) {
    order.positions.forEach(
        (server, position) ->
            require(
                position <= kept
                    || (wasNamedLost(server, order) && !order.survivors.contains(server)),
                PROMISE,
                "%s goes on from position %d, but %s has delivered %d",
                copy,
                kept,
                server,
                position));
    // Within one view an edit that is new to the order is logged nowhere but at its position.
    Tag tag = firstLost.tag;
    if (tag.equals(Tag.NONE)
        || order.deliveries.headMap(kept, true).values().stream()
            .anyMatch(earlier -> earlier.tag.equals(tag))) {
      return;
    }
    for (int index = firstLost.writesBeforeView; index < order.writesBeforeForcing; index++) {
      Write write = writes.get(index);
      require(
          !order.survivors.contains(write.server)
              || index < writesBeforeSpoiling.getOrDefault(write.server, 0)
              || !holds(write, firstLost),
          PROMISE,
          "%s goes on without %s, which %s has synced",
          copy,
          tag,
          write.server);
    }
  }

  /** A server may have logged a multi-board edit for another board, in another message. */
  private boolean holds(Write write, Delivery delivery) {
    return Tag.allIn(write.bytes).contains(delivery.tag)
        && (!multiBoardEdits.contains(delivery.tag)
            || new String(write.bytes, ISO_8859_1)
                .contains(new String(((ByteBuffer) delivery.content).array(), ISO_8859_1)));
  }

  private boolean wasNamedLost(ServerId server, Order order) {
    return commands.values().stream()
        .filter(loss -> loss.board().equals(order.board) || loss.board().equals(Command.ALL_BOARDS))
        .anyMatch(loss -> loss.lost().contains(server.host()));
  }

  private Order order(GroupId group) {
    return orders.computeIfAbsent(group, unused -> new Order());
  }
}
