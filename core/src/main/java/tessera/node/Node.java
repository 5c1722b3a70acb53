package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.Service;
import tessera.api.Step;
import tessera.app.App;
import tessera.backup.Registrar;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.Apps;
import tessera.board.Boards;
import tessera.board.Courier;
import tessera.cluster.AddressBook;
import tessera.cluster.ClusterCreation;
import tessera.cluster.DirectoryClient;
import tessera.cluster.Downstream;
import tessera.cluster.Enrolment;
import tessera.cluster.Excerpts;
import tessera.cluster.Founder;
import tessera.cluster.Identity;
import tessera.cluster.MirrorStore;
import tessera.cluster.Referrals;
import tessera.cluster.Seeds;
import tessera.cluster.Upstream;
import tessera.directory.Assignments;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.Mirror;
import tessera.directory.ServerEntry;
import tessera.fleet.AppVersions;
import tessera.fleet.BoardCreations;
import tessera.fleet.Checkup;
import tessera.fleet.Commands;
import tessera.fleet.DirectoryRecovery;
import tessera.fleet.Foundings;
import tessera.fleet.Pulse;
import tessera.fleet.Reviewer;
import tessera.fleet.Sentry;
import tessera.fleet.Steward;
import tessera.fleet.Surveys;
import tessera.fleet.Tenants;
import tessera.group.GroupId;
import tessera.group.Groups;
import tessera.group.Host;
import tessera.link.DatagramLinks;
import tessera.liveness.DiskHealth;
import tessera.liveness.FailureDetector;
import tessera.log.SegmentedLog;
import tessera.presence.Rooms;
import tessera.routing.Concierge;
import tessera.routing.Deadlines;
import tessera.routing.Neighbours;
import tessera.routing.Router;
import tessera.runtime.Clock;
import tessera.runtime.Disk;
import tessera.runtime.Network;
import tessera.runtime.Workers;

/**
 * One life of one server. The real runtime and the simulator drive it alike, in turns: {@link
 * #advance}, then any datagrams, disk callbacks and calls to the {@link #service}, then {@link
 * #endTurn}. All that a turn produces shares its datagrams and its sync.
 */
public final class Node {
  /** Flushing one layer may give another work. After so many rounds the next turn goes on. */
  private static final int MAX_FLUSH_ROUNDS = 8;

  /** The gauges that add up to all the memory held for resending. */
  private static final List<String> UNSTABLE =
      List.of(
          "group_unstable_bytes",
          "link_unacked_bytes",
          "routing_queued_bytes",
          "routing_outsize_bytes");

  private final Clock clock = new Clock();
  private final Metrics metrics = new Metrics();
  private final Consumer<String> fatal;
  private final Member self;
  private final SegmentedLog log;
  private final DatagramLinks links;
  private final Groups groups;
  private final Mirror mirror;
  private final Founder founder;
  private final Downstream downstream;
  private final Excerpts excerpts;
  private final Commands commands;
  private final DirectoryRequests directoryRequests;
  private final Courier courier;
  private final Service service;
  private final Departure departure;
  private final FailureDetector liveness;
  private boolean stopped;

  /**
   * Recovers from the disk, as a new incarnation.
   *
   * @param fatal ends the server with one clear line. If it returns, the node does nothing more
   */
  public Node(
      NodeConfig config,
      Network network,
      Disk disk,
      Workers workers,
      RandomGenerator random,
      long wallMillis,
      Consumer<String> fatal) {
    this(config, network, disk, workers, random, wallMillis, fatal, UnaryOperator.identity());
  }

  /** As above, with a decorator of the groups' host, through which every delivery can be seen. */
  public Node(
      NodeConfig config,
      Network network,
      Disk disk,
      Workers workers,
      RandomGenerator random,
      long wallMillis,
      Consumer<String> fatal,
      UnaryOperator<Host> decorator) {
    ServerId name = config.name();
    clock.advance(0, wallMillis);
    this.fatal = fatal;
    this.self = new Member(name, nonZero(random));
    this.log = SegmentedLog.recover(disk, config.log(), clock, random, metrics);
    var identity = new Identity(log, name);
    if (!identity.owner().equals(name)) {
      stop("the data folder belongs to server " + identity.owner() + ", not to " + name);
    }

    this.links =
        new DatagramLinks(
            self, config.advertised(), config.secret(), network, clock, random, metrics);
    links.setBudget(config.datagramBudget());
    this.liveness = new FailureDetector(name, links, healthOf(log), clock, random, metrics);
    this.groups = new Groups(self, links, liveness, log, config.groups(), clock, random, metrics);
    List<App> apps = Stream.concat(config.apps().stream(), Stream.of(new DirectoryApp())).toList();
    var boards = new Boards(apps, log, liveness, this::sendStep, workers, clock, metrics);

    var deadlines = new Deadlines(clock);
    var neighbours = new Neighbours(liveness, clock);
    this.mirror = new Mirror(config.fleet().keepers());
    var versions = new AppVersions(config.apps(), mirror, this::stop);
    var entry = new ServerEntry(self, config.advertised(), config.zone(), versions.loaded());
    var seeds = new Seeds(entry, config.seeds(), links);
    var router =
        new Router(
            name, links, liveness, neighbours, boards, new FrontDesk(), clock, deadlines, metrics);

    var upstream = new Upstream(name, seeds, router, mirror, clock, metrics);
    var directory =
        new DirectoryClient(self, upstream, router, mirror, liveness, deadlines, clock, metrics);

    var enrolment =
        new Enrolment(entry, identity, seeds, links, mirror, directory, clock, this::stop);
    this.founder = new Founder(name, identity, seeds, groups, boards);
    this.downstream = new Downstream(mirror, clock, metrics);
    this.excerpts = new Excerpts(mirror, clock, metrics);
    var referrals = new Referrals(upstream, router, clock, metrics);
    var addresses = new AddressBook(mirror, links);

    var sentry = new Sentry(self, mirror, directory, liveness, clock, random);
    var foundings =
        new Foundings(self, mirror, directory, groups, boards, neighbours, sentry, clock, metrics);
    var steward = new Steward(name, mirror, directory, boards, clock);
    var tenants = new Tenants(name, mirror, referrals, groups, boards, steward, clock);
    var pulse = new Pulse(clock);
    var assignments = new Assignments(name, mirror);
    var checkup =
        new Checkup(name, assignments, mirror, groups, boards, log::afterSync, pulse, metrics);
    var surveys = new Surveys(name, checkup, router, addresses, deadlines);
    this.commands = new Commands(name, mirror, directory, sentry, surveys, checkup, deadlines);
    mirror.addListener(new Reviewer(config.fleet(), mirror, directory, boards, clock));

    mirror.addListener(new DirectoryRecovery(mirror, directory, boards, clock));
    var lookups = new Lookups(referrals, addresses, clock);
    var resolver = new Resolver(mirror, directory, lookups, boards, router, clock);
    var creations =
        new BoardCreations(
            config.apps(), versions, mirror, directory, router, foundings, sentry, deadlines);
    var inspector =
        new Inspector(
            name, enrolment, mirror, assignments, boards, resolver, router, neighbours, clock);
    var registrar = new Registrar(config.apps(), mirror, directory, sentry::serversDown);
    this.directoryRequests =
        new DirectoryRequests(
            mirror, referrals, creations, commands, registrar, resolver, inspector, excerpts,
            addresses);
    this.courier = new Couriers(resolver, clock);
    this.service =
        new NodeService(
            name,
            resolver,
            router,
            new MultiBoardRequests(self, resolver, courier, new Apps(apps), deadlines),
            boards,
            directoryRequests,
            (deadlineNanos, answer) ->
                new ClusterCreation(
                        seeds,
                        mirror,
                        directory,
                        router,
                        deadlines,
                        nonZero(random),
                        deadlineNanos,
                        answer)
                    .step(),
            new Listings(mirror, inspector, referrals, clock),
            pulse,
            inspector,
            new Rooms(name, links, resolver::rosterOf, neighbours::mayBeUp, clock, metrics),
            deadlines);

    this.departure = new Departure(liveness, groups, clock);
    metrics.gauge("ready", "1 once it has joined and caught up.", () -> service.isReady() ? 1 : 0);
    metrics.gauge("unstable_bytes", "All memory held for resending", this::unstableBytes);
    if (!stopped) {
      new MirrorStore(mirror, log, clock).recover();
      groups.start(decorator.apply(tenants));
    }
  }

  /** This server's name and incarnation. */
  public Member self() {
    return self;
  }

  public Service service() {
    return service;
  }

  public Departure departure() {
    return departure;
  }

  public boolean isOutrunningANeighbour() {
    return liveness.isOutrunningANeighbour();
  }

  public Metrics metrics() {
    return metrics;
  }

  /** Replaces the configured secret: the links speak under the first, and listen under all. */
  public void useSecrets(List<byte[]> secrets) {
    links.useSecrets(secrets);
  }

  /** Starts a turn. */
  public void advance(long nanosSinceStart, long wallMillis) {
    clock.advance(nanosSinceStart, wallMillis);
  }

  public void onDatagram(Address from, byte[] datagram) {
    if (!stopped) {
      links.onDatagram(from, datagram);
    }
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

  /** The boards come before the router that serves from them, and send through it. */
  private void sendStep(Step step, long timeoutNanos, Consumer<Answer> answer) {
    courier.send(step, timeoutNanos, answer);
  }

  private void stop(String why) {
    if (!stopped) {
      stopped = true;
      fatal.accept(why);
    }
  }

  private long unstableBytes() {
    return metrics.all().stream()
        .filter(metric -> UNSTABLE.contains(metric.name()))
        .mapToLong(metric -> metric.value().getAsLong())
        .sum();
  }

  private static long nonZero(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** The router comes before the parts that serve its peers, as they send through it. */
  private final class FrontDesk implements Concierge {
    @Override
    public void serve(Request request, Consumer<Answer> answer) {
      if (request instanceof Command command) {
        commands.serve(command, answer);
      } else if (request instanceof Request.Referral referral) {
        long deadlineNanos = clock.nanos() + MILLISECONDS.toNanos(referral.timeoutMillis());
        directoryRequests.serve(referral.request(), deadlineNanos, answer);
      } else if (request instanceof Request.FoundCluster) {
        answer.accept(founder.tryFounding());
      }
    }

    @Override
    public @Nullable String displacedNameOf(GroupId group) {
      BoardEntry board = mirror.directory().boardOf(group);
      return board != null && board.isDisplaced() ? board.name() : null;
    }

    @Override
    public Service.@Nullable Watch relay(OptionalLong after, Consumer<Event> events) {
      return downstream.follow(after, events);
    }

    @Override
    public Service.@Nullable Watch excerpt(
        ServerId peer, OptionalLong after, Consumer<Event> events) {
      return excerpts.follow(peer, after, events);
    }
  }

  private static DiskHealth healthOf(SegmentedLog log) {
    return new DiskHealth() {
      @Override
      public long pendingForNanos() {
        return log.pendingForNanos();
      }

      @Override
      public boolean hasRoom() {
        return log.hasRoom();
      }
    };
  }
}
