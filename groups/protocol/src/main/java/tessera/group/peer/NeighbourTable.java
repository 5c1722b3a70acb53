package tessera.group.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.link.Links;
import tessera.link.NameRegistry;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * The servers that share a group with this one. The failure detector monitors each server once, on
 * behalf of all of those groups.
 */
public final class NeighbourTable {
  /**
   * When more hosts than this are away together, the cause is probably a partition or the loss of a
   * zone, and none of them is evicted from views. A silent follower costs the majority little,
   * whereas evicting a zone and admitting it again costs two view changes in nearly every group. If
   * the servers never return, they leave the views when they leave the rosters.
   */
  private static final int MAX_EVICTED_TOGETHER = 2;

  /**
   * If one host with many groups is suspected, the idle ones <em>doze</em>: they learn of it when
   * they are used, or after this time. Their work then competes with no backlog, and a pause that
   * ends sooner costs them no view change.
   */
  private static final long DOZE_NANOS = SECONDS.toNanos(4);

  /** The servers that one partition cuts off all lose contact within less than this time. */
  private static final long LONG_LOST_NANOS = SECONDS.toNanos(1);

  private static final long FIBONACCI_HASH = 0x9e3779b97f4a7c15L;

  private final Member self;
  private final Links links;
  private final Liveness liveness;
  private final Map<ServerId, Neighbour> byServer = new HashMap<>();
  private final Set<Neighbour> dozedOver = new LinkedHashSet<>();
  private final Clock.Timer alarm;
  private final int manyGroups;
  private final Clock clock;
  private @Nullable Neighbour lastFound;
  private NameRegistry registry = NameRegistry.NONE;
  private @Nullable GroupId registryKeeper;

  public NeighbourTable(Member self, Links links, Liveness liveness, int manyGroups, Clock clock) {

    this.clock = clock;
    this.manyGroups = manyGroups;
    this.alarm = clock.timer(this::rouse);
    this.self = self;
    this.links = links;
    this.liveness = liveness;
    links.register(Links.Protocol.LANES, new LaneInquiry.Receiver(links, this::inquiryAbout));
  }

  private @Nullable LaneInquiry inquiryAbout(ServerId lane) {
    Neighbour neighbour = byServer.get(lane);
    return neighbour == null ? null : neighbour.inquiry;
  }

  public void useRegistry(NameRegistry registry, GroupId keeper) {
    this.registry = registry;
    this.registryKeeper = keeper;
  }

  boolean keepsRegistry(GroupId group) {
    return group.equals(registryKeeper);
  }

  Member self() {
    return self;
  }

  public Neighbour of(ServerId server) {
    Neighbour neighbour = byServer.get(server);
    if (neighbour == null) {
      liveness.monitor(server);
      neighbour = new Neighbour(server);
      byServer.put(server, neighbour);
    }
    return neighbour;
  }

  /**
   * Returns the neighbour, or null. The last result is cached, because all messages in a datagram
   * have the same sender.
   */
  public @Nullable Neighbour find(ServerId server) {
    if (lastFound == null || !lastFound.server.equals(server)) {
      lastFound = byServer.get(server);
    }
    return lastFound;
  }

  public void onSession(Member member) {
    Neighbour neighbour = byServer.get(member.server());
    if (neighbour != null) {
      neighbour.incarnation = member;
      neighbour.sessions++;
      neighbour.peers.forEach(GroupPeer::onSession);
    }
  }

  public void onJudged(ServerId server) {
    Neighbour neighbour = byServer.get(server);
    if (neighbour != null) {
      Liveness.Verdict verdict = neighbour.verdict;
      boolean hadRoom = neighbour.room;
      boolean wasChoked = neighbour.choked;
      neighbour.refresh();
      if (verdict != neighbour.verdict) {
        neighbour.isEvictable =
            neighbour.verdict == Liveness.Verdict.GONE && countAway() <= MAX_EVICTED_TOGETHER;
      }
      boolean isSpeedOnly =
          verdict == neighbour.verdict
              && hadRoom == neighbour.room
              && wasChoked == neighbour.choked
              && !neighbour.isInContactAsSuspect()
              && !server.equals(self.server());
      if (isSpeedOnly) {
        neighbour.peers.forEach(GroupPeer::onSpeedChanged);
      } else if (mayDozeOver(neighbour)) {
        neighbour.peers.forEach(GroupPeer::onSuspectedAlone);
        dozedOver.add(neighbour);
        alarm.setWithin(DOZE_NANOS);
      } else {
        neighbour.peers.forEach(GroupPeer::onJudged);
      }
    }
  }

  /** A second suspicion wakes all groups of that server, and so all that may lack a majority. */
  private boolean mayDozeOver(Neighbour neighbour) {
    return neighbour.verdict == Liveness.Verdict.SUSPECTED
        && neighbour.peers.size() >= manyGroups
        && !neighbour.server.equals(self.server())
        && countAway() == 1;
  }

  private void rouse() {
    dozedOver.forEach(neighbour -> neighbour.peers.forEach(GroupPeer::rouse));
    dozedOver.clear();
  }

  private long countAway() {
    return byServer.keySet().stream().filter(this::isAway).map(ServerId::host).distinct().count();
  }

  private boolean isAway(ServerId server) {
    Liveness.Verdict verdict = liveness.verdict(server);
    return verdict == Liveness.Verdict.SUSPECTED || verdict == Liveness.Verdict.GONE;
  }

  /** The state of one server. It is cached here because every step of every replica reads it. */
  public final class Neighbour {
    private final ServerId server;
    private final Set<GroupPeer> peers = new LinkedHashSet<>();
    private final long affinity;
    private long avoidedUntilNanos;
    private long donatedNanos;
    private @Nullable Member incarnation;
    private int sessions;
    private Liveness.Verdict verdict = Liveness.Verdict.UNKNOWN;
    private boolean isEvictable;
    private boolean steady;
    private boolean room;
    private boolean fullStore;
    private boolean slow;
    private boolean choked;
    private @Nullable ProgressBatcher feed;
    private @Nullable LaneInquiry inquiry;

    private Neighbour(ServerId server) {
      this.server = server;
      long pair = (long) server.name().hashCode() * self.server().name().hashCode();
      this.affinity = pair * FIBONACCI_HASH;
      this.incarnation = server.equals(self.server()) ? self : links.sessionWith(server);
      refresh();
    }

    ServerId server() {
      return server;
    }

    /** Returns the incarnation of the latest session, or null if there has been none. */
    @Nullable Member incarnation() {
      return incarnation;
    }

    /** Returns whether the registry lists that incarnation, or the program keeps none. */
    boolean isListed() {
      return registryKeeper == null
          || (incarnation != null
              && registry.holderOf(server).incarnation() == incarnation.incarnation());
    }

    /** Returns how many sessions have begun while this server was a neighbour. */
    int sessions() {
      return sessions;
    }

    Liveness.Verdict verdict() {
      return verdict;
    }

    boolean isEvictable() {
      return isEvictable;
    }

    boolean isSteady() {
      return steady;
    }

    boolean isStopping() {
      return liveness.isStopping(server);
    }

    boolean isSlow() {
      return slow;
    }

    long contactEndNanos() {
      return liveness.contactEndNanos(server);
    }

    boolean isInContactAsSuspect() {
      return verdict == Liveness.Verdict.SUSPECTED && clock.nanos() < contactEndNanos();
    }

    boolean isLongLost() {
      return verdict == Liveness.Verdict.GONE
          || (verdict == Liveness.Verdict.SUSPECTED
              && clock.nanos() >= contactEndNanos() + LONG_LOST_NANOS);
    }

    boolean isChoked() {
      return choked;
    }

    boolean isShedding() {
      return slow && server.equals(self.server()) && liveness.isShedding();
    }

    boolean isFullyBusy() {
      return liveness.vitals(server).isFull();
    }

    boolean hasRoom() {
      return room;
    }

    boolean hasFullStore() {
      return fullStore;
    }

    Optional<Boolean> reaches(Neighbour other) {
      return liveness.reaches(server, other.server);
    }

    boolean isOverdue() {
      return liveness.isOverdue(server);
    }

    /**
     * Returns an arbitrary rank for this pair of servers. It is the same at both ends, so two
     * servers tend to prefer each other, and their messages in both directions share datagrams.
     */
    public long affinity() {
      return affinity;
    }

    /** Returns until when sequencers on this server prefer other followers to this one. */
    public long avoidedUntilNanos() {
      return avoidedUntilNanos;
    }

    public void avoidUntil(long nanos) {
      avoidedUntilNanos = nanos;
    }

    long donatedNanos() {
      return donatedNanos;
    }

    void onDonated(long nowNanos) {
      donatedNanos = nowNanos;
    }

    public ProgressBatcher feed() {
      if (feed == null) {
        feed = new ProgressBatcher(this, links);
      }
      return feed;
    }

    /** Asks this lane's host about it, until the lane is alive or shares no group with this one. */
    void inquire() {
      if (inquiry == null && verdict != Liveness.Verdict.ALIVE) {
        inquiry = new LaneInquiry(server, links, clock, () -> peers.forEach(GroupPeer::onJudged));
      }
    }

    @Nullable LaneInquiry inquiry() {
      return inquiry;
    }

    private void endInquiry() {
      if (inquiry != null) {
        inquiry.close();
        inquiry = null;
      }
    }

    void add(GroupPeer peer) {
      peers.add(peer);
    }

    void remove(GroupPeer peer) {
      peers.remove(peer);
      if (peers.isEmpty()) {
        byServer.remove(server);
        lastFound = null;
        liveness.release(server);
        endInquiry();
      }
    }

    private void refresh() {
      verdict = liveness.verdict(server);
      steady = liveness.isSteady(server);
      room = liveness.hasRoom(server);
      fullStore = liveness.hasFullStore(server);
      slow = liveness.isSlow(server);
      choked = liveness.isChoked(server);
      if (verdict == Liveness.Verdict.ALIVE) {
        endInquiry();
      }
    }
  }
}
