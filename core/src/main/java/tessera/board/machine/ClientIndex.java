package tessera.board.machine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.base.Encoder;

/**
 * Indexes the clients that a board remembers, by name and by the tick of their latest outcome.
 * Their order is that of their arrival, which is the same on every replica.
 *
 * <p>Most clients are visitors, which leave one outcome and stay silent for its ten minutes. Such a
 * client is kept as a {@link PackedClient}, and becomes a {@link ClientOutcomes} again when it is
 * looked up. Which clients are packed is not replicated, and decides no outcome.
 */
final class ClientIndex extends OrderedTable<ClientName, Object> {
  /**
   * The memory of a packed client is counted without its copies in a snapshot or a restore, so a
   * board may have only so many, of this size.
   */
  private static final int MAX_PACKED = 1 << 10;

  private static final int MAX_PACKED_BYTES = 256;
  private static final int FEW_CLIENTS = 16;

  private record Aged(long tick, String name, ClientOutcomes client) {}

  private final ObjLongConsumer<ClientOutcomes> onGrown;
  private int packedCount;
  private boolean isCorrupt;

  /** No client's latest outcome is older than this. */
  private long oldestTick = Long.MAX_VALUE;

  /**
   * The same by position, once a client may be due. Nearly every edit changes its client's tick, so
   * a tick is corrected only when it has become the least, about ten minutes later.
   */
  private @Nullable MinimumTree ticks;

  /** The listener is told by how much a client's memory has grown when it is unpacked. */
  ClientIndex(ObjLongConsumer<ClientOutcomes> onGrown) {
    this.onGrown = onGrown;
  }

  @Nullable ClientOutcomes find(EditId id) {
    ClientOutcomes active = guessEditor(id);
    return active != null ? active : find(ClientName.of(id));
  }

  /**
   * Finds the edit's client without making a name for it, which each edit would do several times on
   * each replica. Null does not mean that the client is absent: it may be packed, or further on.
   */
  @Nullable ClientOutcomes guessEditor(EditId id) {
    int position = guessPosition(id.authorHash());
    return position != ABSENT
            && at(position) instanceof ClientOutcomes client
            && client.isNamed(ClientName.Kind.EDITS, id.author())
        ? client
        : null;
  }

  @Nullable ClientOutcomes find(ClientName name) {
    int position = positionOf(name, name.hashCode());
    return position == ABSENT ? null : unpackAt(position);
  }

  /** Works like {@link #find}, but leaves a client packed, and returns a copy of it. */
  @Nullable ClientOutcomes peek(ClientName name) {
    Object value = get(name);
    return value == null ? null : clientOf(value);
  }

  /** A few clients that pause between their edits are not worth packing each time. */
  boolean hasManyUnpacked() {
    return size() - packedCount > FEW_CLIENTS;
  }

  void enter(ClientOutcomes client) {
    int position = insert(client);
    if (ticks != null) {
      ticks.set(position, client.lastTick());
    }
    oldestTick = Math.min(oldestTick, client.lastTick());
  }

  /**
   * Packs the client if it is small, and returns the memory that this has saved. The object must
   * not be changed afterwards.
   */
  long pack(ClientOutcomes client) {
    int position =
        packedCount < MAX_PACKED && client.size() <= 1 ? positionOf(client.name()) : ABSENT;
    byte[] packed = position == ABSENT ? null : PackedClient.pack(client);
    if (packed == null || packed.length > MAX_PACKED_BYTES) {
      return 0;
    }
    set(position, packed);
    packedCount++;
    return client.bytes() - PackedClient.memoryBytes(packed);
  }

  /** Returns whether a flipped bit has been found in a packed client, which is thus lost. */
  boolean isCorrupt() {
    return isCorrupt;
  }

  /** Returns the clients for reading. Some are copies. */
  Iterable<ClientOutcomes> all() {
    return () -> stream().map(this::clientOf).iterator();
  }

  /** Returns the clients that are not packed, and so all that have several outcomes. */
  List<ClientOutcomes> unpacked() {
    return stream().filter(ClientOutcomes.class::isInstance).map(this::clientOf).toList();
  }

  /** Returns the clients for changing them. */
  List<ClientOutcomes> unpackAll() {
    for (int position = 0; position < capacity(); position++) {
      if (at(position) != null) {
        unpackAt(position);
      }
    }
    return unpacked();
  }

  /** Passes each client's subject and memory to the action. */
  void forEachCharge(ObjLongConsumer<String> action) {
    for (Object value : this) {
      action.accept(keyOf(value).subject(), memoryOf(value));
    }
  }

  long oldestTick() {
    oldestTick = isEmpty() ? Long.MAX_VALUE : correctedTicks().least();
    return oldestTick;
  }

  /**
   * Removes the clients that have been silent since before this tick, oldest first, then by name.
   */
  List<ClientOutcomes> removeOlderThan(long tick) {
    return oldestTick >= tick ? Collections.emptyList() : removeAged(tick);
  }

  private List<ClientOutcomes> removeAged(long tick) {
    var aged = new ArrayList<Aged>();
    while (oldestTick() < tick) {
      MinimumTree tree = correctedTicks();
      int position = tree.indexOfLeast();
      ClientOutcomes client = unpackAt(position);
      aged.add(new Aged(client.lastTick(), client.name().text(), client));
      tree.set(position, Long.MAX_VALUE);
      deleteAt(position);
    }
    aged.sort(Comparator.comparingLong(Aged::tick).thenComparing(Aged::name));
    return aged.stream().map(Aged::client).toList();
  }

  void write(Encoder out) {
    out.number(size());
    for (Object value : this) {
      if (value instanceof byte[] packed && isSound(packed)) {
        PackedClient.write(packed, out);
      } else {
        clientOf(value).write(out);
      }
    }
  }

  private MinimumTree correctedTicks() {
    if (ticks == null) {
      ticks = new MinimumTree(capacity(), this::tickAt);
    }
    int oldest = ticks.indexOfLeast();
    while (tickAt(oldest) != ticks.least()) {
      ticks.set(oldest, tickAt(oldest));
      oldest = ticks.indexOfLeast();
    }
    return ticks;
  }

  private long tickAt(int position) {
    Object value = at(position);
    if (value instanceof byte[] packed && isSound(packed)) {
      return PackedClient.lastTick(packed);
    }
    return value == null ? Long.MAX_VALUE : clientOf(value).lastTick();
  }

  private ClientOutcomes unpackAt(int position) {
    Object value = requireNonNull(at(position));
    if (value instanceof ClientOutcomes client) {
      return client;
    }
    ClientOutcomes client = clientOf(value);
    set(position, client);
    packedCount--;
    onGrown.accept(client, client.bytes() - memoryOf(value));
    return client;
  }

  /** A client that cannot be read has a blank one in its place, until the replica is rebuilt. */
  private ClientOutcomes clientOf(Object value) {
    if (value instanceof byte[] packed) {
      return isSound(packed) ? PackedClient.unpack(packed) : new ClientOutcomes("");
    }
    return (ClientOutcomes) value;
  }

  private static long memoryOf(Object value) {
    return value instanceof byte[] packed
        ? PackedClient.memoryBytes(packed)
        : ((ClientOutcomes) value).bytes();
  }

  private boolean isSound(byte[] packed) {
    boolean isSound = PackedClient.isSound(packed);
    isCorrupt |= !isSound;
    return isSound;
  }

  @Override
  ClientName keyOf(Object value) {
    return value instanceof byte[] packed && isSound(packed)
        ? PackedClient.name(packed)
        : clientOf(value).name();
  }

  @Override
  boolean hasKey(Object value, ClientName name) {
    return value instanceof ClientOutcomes client
        ? client.isNamed(name.kind(), name.author())
        : super.hasKey(value, name);
  }

  @Override
  int hashOfKeyIn(Object value) {
    return value instanceof byte[] packed && isSound(packed)
        ? PackedClient.nameHash(packed)
        : super.hashOfKeyIn(value);
  }

  @Override
  void onRebuilt() {
    ticks = null;
  }
}
