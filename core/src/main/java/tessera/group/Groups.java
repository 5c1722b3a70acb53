package tessera.group;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.liveness.Liveness;
import tessera.log.Log;
import tessera.runtime.Clock;

/** All of one server's replicas, on its one set of links, one failure detector and one log. */
public final class Groups {
  private static final int MAX_CATCH_UPS = 64;

  private final Links links;
  private final Clock clock;
  private final Site site;
  private final Neighbours neighbours;
  private final Tombstones tombstones;
  private final SetAsideCopies setAside;
  private final Lodging lodging = new Lodging();
  private final Int2ObjectHashMap<Replica> replicas = new Int2ObjectHashMap<>();
  private final Agenda agenda;

  /** One for each link at most, until it is dormant. */
  private final Map<ServerId, Bulletins> bulletins = new HashMap<>();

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
    this.tombstones = new Tombstones(log);
    this.setAside = new SetAsideCopies(log, clock, metrics);
    this.site =
        new Site(
            self,
            log,
            settings,
            random,
            new GroupCounters(metrics),
            memory,
            new Permits(MAX_CATCH_UPS, clock),
            Pace.ofViewChanges(),
            Pace.ofDismissals(),
            Pace.ofHomecomings(),
            new Absences(liveness),
            new Scrubbing(),
            new Balancer(settings.busyEntries(), liveness, clock, metrics),
            new Encoder());
    this.agenda = new Agenda(site.catchUps(), settings.workPerFlush(), clock);
    metrics.gauge(
        "group_unstable_bytes", "Messages held in memory to be logged or sent.", memory::used);
    metrics.gauge("replicas", "Groups that this server holds a replica of.", replicas::size);
    metrics.gauge(
        "tombstones", "Living groups that this server was removed from.", tombstones::size);
    liveness.addListener(neighbours::onJudged);
    links.register(Links.Protocol.GROUP, new Receiver());
    links.register(Links.Protocol.PROGRESS, new ProgressReader());
    links.register(Links.Protocol.BULLETIN, new BulletinReader());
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
      findOrOpen(id, Configuration.of(roster)).ifPresent(replica -> replica.found(founders));
    }
  }

  /**
   * Tries for a few seconds to found a group that nobody can vouch is new. That takes the word of
   * the whole roster that it has never held a message, so it is harmless on a group that exists.
   */
  public void foundUnanimously(GroupId id, Roster roster) {
    findOrOpen(id, Configuration.of(roster)).ifPresent(Replica::allowFounding);
  }

  /** Erases the replica of a group that is no more, and sets its log aside. */
  public void dissolve(GroupId id) {
    Replica replica = replicas.get(id.number());
    if (replica != null) {
      setAside(id, replica, SetAsideCopy.Cause.DELETED);
      tombstones.onForgotten(id, replica.toTombstone());
      erase(id);
      site.counters().dissolved.increment();
    }
    tombstones.remove(id);
  }

  /** The groups that this server was once removed from. */
  public List<GroupId> tombstones() {
    return tombstones.groups();
  }

  /** The roster that left this server out of the group, if it was once removed from it. */
  public Optional<Roster> rosterInTombstone(GroupId id) {
    return tombstones.find(id).map(Tombstone::roster);
  }

  /** How many groups depend on this server in that way. It looks at them all. */
  public long count(Dependence dependence) {
    return replicas.values().stream().filter(replica -> replica.dependence() == dependence).count();
  }

  public boolean wantsFlush() {
    return !agenda.isEmpty();
  }

  /**
   * Gives the replicas that have been disturbed their steps, and says whether all have had one. One
   * verdict on a neighbour disturbs thousands. A server that saw to them all before its next
   * heartbeat would be suspected in its turn, and so on round the fleet.
   */
  public boolean flush() {
    agenda.run();
    return !wantsFlush();
  }

  private Optional<Replica> findOrOpen(GroupId id, Configuration told) {
    Replica replica = replicas.get(id.number());
    if (replica == null) {
      Configuration known = told.given(tombstones.of(id, told.installed()).roster());
      if (known.includes(site.self().server()) && requireNonNull(host).admits(id)) {
        replica = open(id, known.installed());
        site.counters().revived.add(tombstones.find(id).isPresent() ? 1 : 0);
      }
    }
    return Optional.ofNullable(replica);
  }

  private Replica open(GroupId id, Roster roster) {
    var replica = new Replica(id, tombstones.of(id, roster), site, neighbours, lodging);
    replicas.put(id.number(), replica);
    return replica;
  }

  private void setAside(GroupId id, Replica replica, SetAsideCopy.Cause cause) {
    if (site.log().ledger(Log.Shelf.GROUP, id.number()).lastIndex() > 0) {
      setAside.add(id, replica.name(), cause);
    }
  }

  private void erase(GroupId id) {
    Replica replica = replicas.remove(id.number());
    if (replica != null) {
      replica.dissolve();
      requireNonNull(host).onRetired(id);
    }
  }

  private final class Lodging implements Replica.Landlord {
    @Override
    public Waker waker(Waker.Sleeper replica) {
      return new Waker(clock, agenda, replica);
    }

    @Override
    public Application open(Group group) {
      return requireNonNull(host).open(group);
    }

    @Override
    public Links.Channel channel(ServerId server, GroupId id, Links.Source source) {
      return links.channel(server, Links.Protocol.GROUP, id.number(), source);
    }

    @Override
    public Bulletins.Column column(ServerId server, GroupId id, Bulletins.Author author) {
      return bulletins
          .computeIfAbsent(server, unused -> new Bulletins(server, links, agenda, clock))
          .column(id, author);
    }

    @Override
    public void sendNotice(ServerId server, GroupId id) {
      column(server, id, out -> wordNotice(server, id, out)).post(false);
    }

    @Override
    public void onRetired(GroupId id, Tombstone tombstone, SetAsideCopy.@Nullable Cause cause) {
      if (cause != null) {
        setAside(id, requireNonNull(replicas.get(id.number())), cause);
      }
      // In this order, since an erased replica that left no tombstone is as bad as a lost disk.
      tombstones.put(id, tombstone);
      erase(id);
      site.counters().retired.increment();
      if (tombstone.roster().contains(site.self().server())) {
        // It was declared lost, and has been added again since.
        Groups.this.open(id, tombstone.roster());
      }
    }
  }

  /**
   * A notice is worded only when it leaves, so that it cannot contradict anything said meanwhile.
   */
  private void wordNotice(ServerId server, GroupId id, Consumer<GroupMessage> out) {
    Replica replica = replicas.get(id.number());
    Standing standing =
        replica != null
            ? replica.noticeFor(server)
            : tombstones.find(id).map(Tombstone::standing).orElse(null);
    if (standing != null) {
      out.accept(standing);
    }
  }

  private final class ProgressReader implements Links.Receiver {
    @Override
    public void onSession(Member peer) {}

    @Override
    public void onMessage(Member from, int stream, Decoder in) {
      Neighbours.Neighbour sender = neighbours.find(from.server());
      while (in.remaining() > 0) {
        Progress progress = Progress.read(in);
        Replica replica = replicas.get(progress.group());
        if (replica == null) {
          site.counters().staleMessages.increment();
        } else {
          replica.onProgress(sender, progress);
        }
      }
    }
  }

  /** Each group is a stream of its own, so that a loss in one delays no other. */
  private final class Receiver implements Links.Receiver {
    @Override
    public void onSession(Member peer) {
      neighbours.onSession(peer);
    }

    @Override
    public void onMessage(Member from, int stream, Decoder in) {
      GroupMessage message = GroupMessage.read(in);
      Replica replica = replicas.get(stream);
      if (replica == null) {
        site.counters().staleMessages.increment();
      } else if (message instanceof ViewMessage traffic) {
        replica.onTraffic(neighbours.find(from.server()), traffic);
      } else {
        replica.onMessage(from.server(), message);
      }
    }
  }

  private final class BulletinReader implements Links.Receiver {
    @Override
    public void onDormant(ServerId peer) {
      if (neighbours.find(peer) == null) {
        bulletins.remove(peer);
      }
    }

    @Override
    public void onSession(Member peer) {}

    @Override
    public void onMessage(Member from, int stream, Decoder in) {
      for (Bulletin.Item item : Bulletin.read(in).items()) {
        onItem(from.server(), item.group(), item.message());
      }
    }

    private void onItem(ServerId sender, int group, GroupMessage message) {
      Replica replica = replicas.get(group);
      if (replica == null && message instanceof Standing standing) {
        replica = onStandingOfUnheld(sender, new GroupId(group), standing);
      }
      if (replica == null && message instanceof Standing.Update) {
        tombstones
            .find(new GroupId(group))
            .ifPresent(unused -> lodging.sendNotice(sender, new GroupId(group)));
      }
      if (replica == null) {
        site.counters().staleMessages.increment();
      } else {
        replica.onMessage(sender, message);
      }
    }

    private @Nullable Replica onStandingOfUnheld(ServerId sender, GroupId id, Standing standing) {
      Optional<Replica> opened = findOrOpen(id, standing.configuration());
      if (opened.isEmpty()
          && tombstones.of(id, standing.roster()).roster().epoch() > standing.roster().epoch()) {
        site.counters().tombstonesShown.increment();
        lodging.sendNotice(sender, id);
      }
      return opened.orElse(null);
    }
  }
}
