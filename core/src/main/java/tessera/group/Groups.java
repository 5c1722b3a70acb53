package tessera.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.log.Log;
import tessera.runtime.Clock;

/** All of one server's replicas, on its one set of links, one failure detector and one log. */
public final class Groups {
  private static final int MAX_CATCH_UPS = 64;
  private static final int MAX_STEPS_PER_FLUSH = 256;

  private final Links links;
  private final Clock clock;
  private final Site site;
  private final Neighbours neighbours;
  private final Int2ObjectHashMap<Replica> replicas = new Int2ObjectHashMap<>();
  private final ArrayDeque<Waker> awake = new ArrayDeque<>();
  private @Nullable Host host;

  public Groups(
      Member self,
      Links links,
      Liveness liveness,
      Log log,
      GroupSettings settings,
      Clock clock,
      RandomGenerator random,
      Metrics metrics) {
    var memory = new MemoryBudget(settings.unstableBytes());
    this.links = links;
    this.clock = clock;
    this.neighbours = new Neighbours(self, links, liveness);
    this.site =
        new Site(
            self,
            log,
            settings,
            random,
            new GroupCounters(metrics),
            memory,
            new Permits(MAX_CATCH_UPS),
            new Pace());
    metrics.gauge(
        "group_unstable_bytes", "Messages held in memory to be logged or sent.", memory::used);
    metrics.gauge("replicas", "Groups that this server holds a replica of.", replicas::size);
    liveness.addListener(neighbours::onJudged);
    links.register(Links.Protocol.GROUP, new Receiver());
  }

  /** Recovers the replicas in the log. One whose roster was lost waits for a peer to name it. */
  public void start(Host host) {
    this.host = host;
    for (int number : site.log().ledgers(Log.Shelf.GROUP)) {
      Credentials.rosterIn(site.log().ledger(Log.Shelf.GROUP, number))
          .ifPresent(roster -> open(new GroupId(number), roster));
    }
  }

  /**
   * Founds a group, if this incarnation is a founder; the others follow when they hear of it. The
   * caller vouches that the id is new, and gives every server the same founders.
   *
   * @param founders a majority of the roster or more, the first sequencer first
   */
  public void found(GroupId id, Roster roster, List<Member> founders) {
    if (founders.contains(site.self())) {
      findOrOpen(id, roster).ifPresent(replica -> replica.found(founders));
    }
  }

  /**
   * Tries for a few seconds to found a group that nobody can vouch is new. That takes the word of
   * the whole roster that it has never held a message, so it is harmless on a group that exists.
   */
  public void foundUnanimously(GroupId id, Roster roster) {
    findOrOpen(id, roster).ifPresent(Replica::allowFounding);
  }

  /** Drops this server's replica, and erases it. */
  public void dissolve(GroupId id) {
    Replica replica = replicas.remove(id.number());
    if (replica != null) {
      replica.dissolve();
    }
  }

  public boolean wantsFlush() {
    return !awake.isEmpty() || site.catchUps().canWakeNext();
  }

  /**
   * Gives the replicas that have been disturbed their steps, and says whether all have had one. One
   * verdict on a neighbour disturbs thousands. A server that saw to them all before its next
   * heartbeat would be suspected in its turn, and so on round the fleet.
   */
  public boolean flush() {
    for (int steps = 0; steps < MAX_STEPS_PER_FLUSH && wantsFlush(); steps++) {
      if (awake.isEmpty()) {
        site.catchUps().wakeNext();
      }
      awake.remove().step();
    }
    return !wantsFlush();
  }

  private Optional<Replica> findOrOpen(GroupId id, Roster roster) {
    Replica replica = replicas.get(id.number());
    if (replica == null
        && roster.rankOf(site.self().server()) >= 0
        && requireNonNull(host).admits(id)) {
      replica = open(id, roster);
    }
    return Optional.ofNullable(replica);
  }

  private Replica open(GroupId id, Roster roster) {
    var replica =
        new Replica(
            id,
            roster,
            site,
            neighbours,
            step -> new Waker(clock, awake, step),
            requireNonNull(host));
    replica.connect(links);
    replicas.put(id.number(), replica);
    return replica;
  }

  /** Each group is a stream of its own, so that a loss in one delays no other. */
  private final class Receiver implements Links.Receiver {
    @Override
    public void onSession(Member peer) {
      neighbours.onSession(peer);
    }

    @Override
    public void onMessage(Member from, int stream, byte[] bytes) {
      GroupMessage message = GroupMessage.fromBytes(bytes);
      Replica replica =
          message instanceof Standing standing
              ? findOrOpen(new GroupId(stream), standing.roster()).orElse(null)
              : replicas.get(stream);
      if (replica == null) {
        site.counters().staleMessages.increment();
      } else {
        replica.onMessage(from.server(), message);
      }
    }
  }
}
