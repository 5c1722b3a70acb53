package tessera.group;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.base.ActiveFormat;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.replica.ReplicaManager;
import tessera.group.store.ImageRecovery;
import tessera.link.DatagramLinks;
import tessera.liveness.DiskHealth;
import tessera.liveness.FailureDetector;
import tessera.log.Lineage;
import tessera.log.Log;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.runtime.Disk;
import tessera.runtime.Network;

/**
 * The protocol stack of one server process: a log, links to the other servers, a failure detector,
 * and the replicas of all its groups. It does no IO, so a simulator can run it unchanged.
 *
 * <p>An event loop drives it in turns. Each turn calls {@link #advance}, passes on the datagrams
 * and disk completions that have arrived, and calls {@link #endTurn}. Everything that one turn
 * produces shares its datagrams and its disk sync.
 */
public final class GroupNode {
  /**
   * Flushing one layer may give another layer work. After this many rounds the turn ends anyway.
   */
  private static final int MAX_FLUSH_ROUNDS = 8;

  private final Clock clock = new Clock();
  private final Metrics metrics = new Metrics();
  private final RandomGenerator random;
  private final Consumer<String> fatal;
  private final Member self;
  private final ActiveFormat format;
  private final SegmentedLog log;
  private final ServerIdentity identity;
  private final DatagramLinks links;
  private final FailureDetector liveness;
  private final ReplicaManager groups;
  private boolean stopped;
  private boolean isSealed;

  /**
   * Recovers the log, as a new incarnation. The replicas start at {@link ReplicaManager#start}.
   *
   * @param fatal is told why the server must stop. If it returns, the node does nothing more
   */
  public GroupNode(
      GroupNodeConfig config,
      Network network,
      Disk disk,
      RandomGenerator random,
      long wallMillis,
      Consumer<String> fatal) {
    ServerId name = config.name();
    clock.advance(0, wallMillis);
    this.random = random;
    this.fatal = fatal;
    this.self = new Member(name, random.nextLong(1, Long.MAX_VALUE));
    this.log = SegmentedLog.recover(disk, config.build(), config.log(), clock, random, metrics);
    this.format = new ActiveFormat(config.build(), this::stop);
    metrics.gauge("format", "The format that it writes.", Metrics.Merge.MIN, format::number);
    new ImageRecovery(log, wallMillis).takeBack(log.readImages(config.build()), this::takeBack);
    this.identity = new ServerIdentity(log, name);
    // A server that holds nothing may yet join another cluster than the one whose format it heard.
    if (identity.cluster() != 0 || !log.ledgers(Log.Namespace.GROUP).isEmpty()) {
      format.raiseTo(log.format());
    }
    log.useFormat(format);
    if (!identity.owner().equals(name)) {
      stop("the data folder belongs to server " + identity.owner() + ", not to " + name);
    }
    this.links =
        new DatagramLinks(
            self, config.advertised(), config.secret(), network, clock, random, metrics);
    links.useFormat(format);
    this.liveness = new FailureDetector(name, links, healthOf(log), clock, random, metrics);
    Lineage lineage = Lineage.enter(log, disk.bootMark(), self.incarnation());
    this.groups =
        new ReplicaManager(
            self, lineage, links, liveness, log, config.groups(), clock, random, metrics);
  }

  private void takeBack(Log image) {
    if (ServerIdentity.takeBack(log, image, self.server())) {
      format.raiseTo(image.format());
    }
  }

  /** Starts a turn. */
  public void advance(long nanosSinceStart, long wallMillis) {
    clock.advance(nanosSinceStart, wallMillis);
  }

  public void onDatagram(Address from, byte[] datagram) {
    onDatagram(() -> from, datagram.clone(), datagram.length);
  }

  /** See {@link DatagramLinks#onDatagram(Supplier, byte[], int)}. */
  public void onDatagram(Supplier<Address> from, byte[] buffer, int length) {
    if (!stopped && !isSealed) {
      links.onDatagram(from, buffer, length);
    }
  }

  /**
   * Handles an untrusted report that a datagram which began with these bytes met a closed port.
   *
   * @param tellLanes is given the peer if the report is credible. It must see to it that {@link
   *     FailureDetector#onPortClosed} is called on each lane of this process, this one included
   */
  public void onBounce(byte[] quote, Consumer<ServerId> tellLanes) {
    ServerId peer = stopped ? null : links.recipientOfBounced(quote);
    if (peer != null && liveness.heedsClosedPort(peer)) {
      tellLanes.accept(peer);
    }
  }

  /**
   * Says whether this turn stopped reading before the socket was empty. The failure detector is
   * more patient while that is so.
   */
  public void setBacklogged(boolean isBacklogged) {
    liveness.setBacklogged(isBacklogged);
    links.setBacklogged(isBacklogged);
  }

  /** See {@link FailureDetector#setProcessors}. */
  public void setProcessors(int busyPercent, int stolenPercent) {
    liveness.setProcessors(busyPercent, stolenPercent);
  }

  /**
   * Runs the timers that are due, and sends and writes what the turn has produced.
   *
   * @return when the node wants its next turn, which may be now, or {@link Clock#NEVER}
   */
  public long endTurn() {
    if (!stopped) {
      clock.runDueTimers();
    }
    for (int round = 0; !stopped && round < MAX_FLUSH_ROUNDS; round++) {
      boolean hasKeptUp = groups.flush();
      log.flush();
      links.flush();
      if (!hasKeptUp) {
        break;
      }
      if (!groups.wantsFlush() && !log.wantsFlush() && !links.wantsFlush()) {
        return clock.nextDueNanos();
      }
    }
    return stopped ? Clock.NEVER : clock.nanos();
  }

  /**
   * Begins to write this build's newest format, which each peer takes over when they next meet.
   *
   * @return false, without any effect, if a peer was last met with an earlier build
   */
  public boolean finalizeUpgrade() {
    int newest = format.build().format();
    if (links.peers().stream().allMatch(peer -> links.formatSharedWith(peer) >= newest)) {
      format.raiseTo(newest);
      identity.save(); // Only a batch records the format, and an idle server writes none.
    }
    return format.number() == newest;
  }

  /**
   * Hears no peer any more, and {@linkplain SegmentedLog#seal seals the log}. Call this repeatedly,
   * and end the process once it returns true.
   */
  public boolean seal() {
    isSealed = true;
    return log.seal();
  }

  /** Stops the node for good, because of a condition that only an operator can put right. */
  public void stop(String why) {
    if (!stopped) {
      stopped = true;
      fatal.accept(why);
    }
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Returns this server's name and incarnation. */
  public Member self() {
    return self;
  }

  public ReplicaManager groups() {
    return groups;
  }

  public ServerIdentity identity() {
    return identity;
  }

  public ActiveFormat format() {
    return format;
  }

  public SegmentedLog log() {
    return log;
  }

  public DatagramLinks links() {
    return links;
  }

  public FailureDetector liveness() {
    return liveness;
  }

  public Clock clock() {
    return clock;
  }

  public RandomGenerator random() {
    return random;
  }

  public Metrics metrics() {
    return metrics;
  }

  private static DiskHealth healthOf(SegmentedLog log) {
    return new DiskHealth() {
      @Override
      public long pendingForNanos() {
        return log.pendingForNanos();
      }

      @Override
      public boolean hasRoom() {
        return !log.isExhausted();
      }
    };
  }
}
