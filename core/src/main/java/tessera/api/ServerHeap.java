package tessera.api;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.CopyRoom;

/**
 * Divides the heap of one process by its {@link HeapShare}s, and keeps the counts that its lanes
 * have in common. The boards' shares are pools for all lanes, since a fixed part for each would not
 * hold the largest board.
 *
 * <p>This is the only object that lanes share. Any thread may use it if its table allows that.
 */
public final class ServerHeap {
  /** The heap for which a lane's own queues are sized. */
  public static final long BYTES_PER_LANE = 448 << 20;

  /** What a process needs without any boards, and to checkpoint the largest one. */
  public static final long PROCESS_BYTES = 80 << 20;

  private static final String COPIES = "copies";

  /** A lane publishes a count once it has changed by this fraction of the heap. */
  private static final int STEPS = 1 << 16;

  /** Clients keep this much of their shares even if the boards have overrun theirs. */
  private static final double LEAST_FOR_CLIENTS = 0.25;

  private final long bytes;
  private final long reservedBytes;
  private final int lanes;
  private final Map<Object, Long> totals;

  /** Is replaced after each change of the totals, so that a lane seldom needs to look into them. */
  private volatile Object edition = new Object();

  private record Scale(Object edition, double value) {}

  private volatile Scale scale = new Scale(new Object(), 1);
  private volatile LongSupplier clientBytes = () -> 0;

  private final long elasticBytes;
  private final long bytesForBoardsAndClients;

  /**
   * Creates the account of a heap that is still empty.
   *
   * @param reservedBytes what the boards should leave however small the heap is
   * @param totals an empty table, which must merge atomically if the lanes are threads
   */
  public ServerHeap(long bytes, long reservedBytes, int lanes, Map<Object, Long> totals) {
    this.reservedBytes = reservedBytes;
    this.bytes = bytes;
    this.lanes = lanes;
    this.totals = totals;
    this.elasticBytes = sumOfShares(bytes, true);
    this.bytesForBoardsAndClients =
        bytes
            - sumOfShares(bytes, false)
            + HeapShare.STATES.of(bytes)
            + HeapShare.OUTCOMES.of(bytes);
  }

  /** Creates the account of a simulated heap, which holds no process. */
  public ServerHeap(long bytes, int lanes, Map<Object, Long> totals) {
    this(bytes, 0, lanes, totals);
  }

  /** Creates the account for one lane, and for one thread. */
  public ServerHeap(long bytes) {
    this(bytes, 1, new HashMap<>());
  }

  private static long sumOfShares(long bytes, boolean elastic) {
    return Stream.of(HeapShare.values())
        .filter(share -> share.isElastic() == elastic)
        .mapToLong(share -> share.of(bytes))
        .sum();
  }

  public long bytes() {
    return bytes;
  }

  public int lanes() {
    return lanes;
  }

  /** Returns what the whole server may now take for a purpose. */
  public long limitOf(HeapShare share) {
    if (!share.isElastic()) {
      return share.of(bytes);
    }
    return (long) (elasticScale() * share.of(bytes));
  }

  /** The gateway asks several times for each edit. */
  private double elasticScale() {
    Object latest = edition;
    Scale known = scale;
    if (known.edition != latest) {
      double left = leftByBoards() - published(COPIES);
      known = new Scale(latest, Math.min(1, Math.max(LEAST_FOR_CLIENTS, left / elasticBytes)));
      scale = known;
    }
    return known.value;
  }

  /** Returns the size of all states at which replicas wait. It is always above their limit. */
  public long ceilingOfStates() {
    long limit = limitOf(HeapShare.STATES);
    return Math.max(limit + limit / 8, Math.min(limit + limit / 2, bytes - reservedBytes));
  }

  /** Returns one lane's part of a share that is not pooled. */
  public long limitOfEachLane(HeapShare share) {
    return limitOf(share) / lanes;
  }

  /** Returns the limit of a lane's queue, which is lower if the heap is small for its lanes. */
  public long scaledToLane(long usualBytes) {
    return Math.min(usualBytes, usualBytes * Math.max(1, bytes / BYTES_PER_LANE) / lanes);
  }

  /** Returns the calling lane's access to the room for copies. */
  public CopyRoom copyRoom() {
    return new LaneCopyRoom(this, exactCount(COPIES));
  }

  /** Sets what tells any thread how much of their shares the clients are using. */
  public void countClients(LongSupplier usedBytes) {
    clientBytes = usedBytes;
  }

  /** Returns whether the clients hold so much that they should be sent little at a time. */
  public boolean areClientsBacklogged() {
    return clientBytes.getAsLong() > limitOf(HeapShare.UNSENT) / 4;
  }

  /** Copies and clients draw on the same heap, of which the clients always keep a part. */
  long limitOfCopies() {
    long forClients = Math.max(clientBytes.getAsLong(), (long) (LEAST_FOR_CLIENTS * elasticBytes));
    return Math.min((bytes - boardBytes()) / 2, leftByBoards() - forClients);
  }

  private long leftByBoards() {
    return bytesForBoardsAndClients - boardBytes();
  }

  private long boardBytes() {
    return published(HeapShare.STATES) + published(HeapShare.OUTCOMES);
  }

  /** Returns the calling lane's part of the count with this key, which starts at zero. */
  public Count count(Object key) {
    return new Count(key, bytes / STEPS);
  }

  /** Works like {@link #count}, but every change is published at once. */
  public Count exactCount(Object key) {
    return new Count(key, 0);
  }

  private long published(Object key) {
    return totals.getOrDefault(key, 0L);
  }

  /**
   * One lane's part of a sum of bytes over all lanes. It is published in steps, so that the lanes
   * do not contend for it at each edit. The sum is thus off by less than a step for each other
   * lane.
   */
  public final class Count {
    private final Object key;
    private final long step;
    private long own;
    private long unpublished;
    private @Nullable Object knownEdition;
    private long knownTotal;

    private Count(Object key, long step) {
      this.key = key;
      this.step = step;
    }

    public void add(long change) {
      own += change;
      unpublished += change;
      if (unpublished != 0 && (own == 0 || Math.abs(unpublished) > step)) {
        totals.merge(key, unpublished, (old, more) -> old + more == 0 ? null : old + more);
        unpublished = 0;
        edition = new Object();
      }
    }

    public long own() {
      return own;
    }

    public long total() {
      Object latest = edition;
      if (knownEdition != latest) {
        knownEdition = latest;
        knownTotal = published(key);
      }
      return knownTotal + unpublished;
    }
  }
}
