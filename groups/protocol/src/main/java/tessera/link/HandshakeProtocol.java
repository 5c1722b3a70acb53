package tessera.link;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Hello.Echo;
import tessera.link.Hello.Refusal;
import tessera.link.IdleSession.Renewals;
import tessera.link.NameRegistry.Holder;
import tessera.runtime.Clock;

/**
 * Decides when sessions begin and end. Both ends follow the same rule, so it does not matter which
 * one starts: <em>answer each hello, echoing its challenge, until both ends are in session.</em>
 *
 * <p>Incarnation numbers are random, so a hello does not show which of two incarnations is the
 * later. Challenges establish that instead. A session begins only on a hello that echoes the
 * current challenge for that peer, and beginning it generates a new challenge. An earlier
 * incarnation was dead by then and never saw the new challenge, so none of its delayed or replayed
 * datagrams can start a session.
 *
 * <p>No link is created for an incoming peer until it has echoed a challenge.
 */
final class HandshakeProtocol {
  private static final Logger LOG = LoggerFactory.getLogger(HandshakeProtocol.class);
  private static final long ERROR_LOG_INTERVAL_NANOS = MINUTES.toNanos(1);

  /** A wiped server of 7e778559 learns its cluster's format a moment later than its id. */
  private static final long OLD_CLUSTER_PATIENCE_NANOS = SECONDS.toNanos(5);

  private final LocalEndpoint endpoint;
  private final Keyring keys;
  private final LinkListeners listeners;
  private final RandomGenerator random;
  private final LinkTable linkTable;
  private final SeedProber seeds;
  private final Clock clock;
  private final DuplicateNameDetector duplicateNames = new DuplicateNameDetector();
  private NameRegistry names = NameRegistry.NONE;
  private BiFunction<ServerId, Address, Claim> claims = (server, address) -> Claim.NONE;
  private Function<Address, Claim> foreignClaims = address -> Claim.NONE;
  private Supplier<ClusterFacts> facts = () -> ClusterFacts.NONE;
  private ObjLongConsumer<Address> foreignHellos = (sender, cluster) -> {};
  private LongConsumer foreignListener = cluster -> {};
  private BiConsumer<ServerId, Address> fencedPeers = (server, address) -> {};
  private boolean nameTaken;
  private long oldClusterDeadlineNanos = Clock.NEVER;
  private long nextErrorLogNanos;
  private long nextWrongSecretLogNanos;

  HandshakeProtocol(
      LocalEndpoint endpoint,
      Keyring keys,
      LinkListeners listeners,
      Clock clock,
      RandomGenerator random) {
    this.endpoint = endpoint;
    this.keys = keys;
    this.listeners = listeners;
    this.random = random;
    this.clock = clock;
    this.linkTable =
        new LinkTable(random.nextLong(), endpoint, clock, this::open, this::sessionWith, listeners);
    this.seeds =
        new SeedProber(
            endpoint.self.server(), endpoint.advertised, clock, random, this::isMet, this::greet);
  }

  LinkTable linkTable() {
    return linkTable;
  }

  SeedProber seeds() {
    return seeds;
  }

  void useRegistry(NameRegistry registry) {
    names = registry;
  }

  boolean isNameTaken() {
    return nameTaken;
  }

  void forgetNameTaken() {
    nameTaken = false;
  }

  void useClaims(BiFunction<ServerId, Address, Claim> claims) {
    this.claims = claims;
  }

  void useForeignClaims(Function<Address, Claim> claims) {
    this.foreignClaims = claims;
  }

  void useFacts(Supplier<ClusterFacts> facts) {
    this.facts = facts;
  }

  void useForeignHelloListener(ObjLongConsumer<Address> listener) {
    foreignHellos = listener;
  }

  void useFencedPeerListener(BiConsumer<ServerId, Address> listener) {
    fencedPeers = listener;
  }

  /** Sends one hello, unless the socket is busy with machines that may be off. */
  void probe(Address address) {
    if (endpoint.admitsProbe(this)) {
      ask(address, 0, 0, 0);
    }
  }

  void useForeignListener(LongConsumer listener) {
    foreignListener = listener;
  }

  /** Sends one hello to a server that is claimed, whether or not it seems to have a session. */
  void call(ServerId server, Address address) {
    call(server, address, claims.apply(server, address));
  }

  void call(ServerId server, Address address, Claim claim) {
    if (claim != Claim.NONE) {
      send(address, plainHello(server, linkTable.firstChallenge(), Echo.NONE).with(claim));
    }
  }

  void askNamesake(Address address) {
    ask(address, 0, 0, 0);
  }

  void onHello(Address from, byte[] datagram) {
    if (datagram.length != Hello.DATAGRAM_BYTES) {
      endpoint.metrics.count(DropReason.MALFORMED);
    } else if (!keys.isSigned(datagram)) {
      onUnauthenticHello(from);
    } else {
      Hello hello;
      try {
        hello = Hello.read(datagram);
      } catch (MalformedException e) {
        endpoint.metrics.count(DropReason.MALFORMED);
        return;
      }
      onHello(hello, from.withLane(hello.advertised().lane()));
    }
  }

  /** Takes note of the cluster that a peer has reported within its session. */
  void onSealed(Link link) {
    LinkSession session = link.session();
    if (session != null && endpoint.cluster() == 0 && session.peerCluster() != 0) {
      seeds.onCluster(session.peer().server(), session.peerCluster());
    } else if (session != null && session.isForeign()) {
      foreignListener.accept(session.peerCluster());
    }
    endIfForeign(link);
  }

  private void onUnauthenticHello(Address from) {
    endpoint.metrics.count(DropReason.UNAUTHENTIC);
    if (clock.nanos() >= nextWrongSecretLogNanos) {
      nextWrongSecretLogNanos = clock.nanos() + ERROR_LOG_INTERVAL_NANOS;
      LOG.warn(
          "A hello from {} was not signed with this server's secret, so one of the two has the wrong secret, or it was forged",
          from);
    }
  }

  /** Ends a session whose two ends have since learned that they belong to different clusters. */
  void endIfForeign(Link link) {
    LinkSession session = link.session();
    if (session != null && endpoint.endsSessionWith(session.peerCluster())) {
      part(link);
    }
  }

  /** Ends a session under a new alias, so that the two can meet again if one of them is adopted. */
  void part(Link link) {
    LinkSession session = link.session();
    if (session != null) {
      Member peersAlias = Hello.aliasOf(session.peer(), link.renewals().peers());
      end(link);
      link.renew(peersAlias, session.address());
    }
  }

  private void onHello(Hello hello, Address source) {
    if (endpoint.isForeign(hello.cluster())) {
      foreignListener.accept(hello.cluster());
    }
    Link link = linkTable.find(hello.sender().server());
    if (hello.sender().equals(endpoint.self)) {
      seeds.onOwnGreeting(hello.greeting());
    } else if (!seeds.mayAnswer(hello)) {
      endpoint.metrics.count(DropReason.TOO_MANY_GREETINGS);
    } else if (isFromOldCluster(hello)) {
      onOldClustersHello(hello);
    } else if (isIncompatible(hello)) {
      onIncompatibleHello(hello);
    } else if (endpoint.isForeign(hello.cluster())) {
      onForeignHello(hello, link);
    } else if (hello.sender().server().equals(endpoint.self.server())) {
      onNamesakesHello(hello);
    } else {
      if (answersUs(hello) && hello.cluster() == endpoint.cluster()) {
        names.onOwnNameListed(
            hello.sender().server(),
            hello.holder(),
            hello.refusal() == Refusal.NAME_TAKEN || hello.refusal() == Refusal.RETIRED);
      }
      onClustersHello(hello, link, source);
    }
  }

  /** Two processes with one name have no session, but each can show the other that it runs. */
  private void onNamesakesHello(Hello hello) {
    endpoint.metrics.count(DropReason.SUPERSEDED);
    if (hello.refusal() == Refusal.NONE) {
      refuse(hello, Refusal.NAME_TAKEN);
    } else if (answersUs(hello)) {
      names.onNamesakeRunning(hello.sender());
    }
  }

  private void onClustersHello(Hello hello, @Nullable Link link, Address source) {
    if (hello.refusal() != Refusal.NONE) {
      // A refusal is never answered, or two servers could refuse each other for ever.
      nameTaken |= hello.refusal() == Refusal.NAME_TAKEN && answersUs(hello);
      if (link != null
          && mayRenewAfter(hello)
          && judgeRival(hello, link) == DuplicateNameDetector.Decision.ADMITTED) {
        end(link);
        link.renew(hello.alias(), hello.advertised());
      }
    } else if (link != null && link.hasRetired(hello.alias())) {
      onRetiredHello(hello, link, source);
    } else if (link == null && linkTable.isFull()) {
      endpoint.metrics.count(DropReason.TOO_MANY_PEERS);
    } else if (isClusterAcceptable(hello) && (link == null || mayHaveName(hello, link))) {
      onPeersHello(hello, link);
    }
  }

  private void onRetiredHello(Hello hello, Link link, Address source) {
    endpoint.metrics.count(DropReason.SUPERSEDED);
    if (hello.advertised().equals(link.address()) && !source.equals(hello.advertised())) {
      // The successor has taken over the advertised address too, as with a host name that was
      // moved.
      Holder holder = names.holderOf(hello.sender().server());
      Hello refusal =
          hello(0, 0, hello.toEcho(), false, Refusal.RETIRED, link.renewals().own(), holder);
      endpoint.reply(source, keys.sign(refusal.toDatagram()));
    } else {
      boolean isTaken = judgeRival(hello, link) == DuplicateNameDetector.Decision.NAME_TAKEN;
      refuse(hello, isTaken ? Refusal.NAME_TAKEN : Refusal.RETIRED);
    }
  }

  /**
   * Whether the peer gave this process's session to another with its name, as it may when this one
   * is out of reach for a second, and a registry will stop whichever of the two has lost the name.
   * The peer need not list this one yet, because that news may depend on this very link.
   */
  private boolean mayRenewAfter(Hello hello) {
    return hello.refusal() == Refusal.RETIRED
        && answersUs(hello)
        && !names.equals(NameRegistry.NONE);
  }

  /**
   * Checks the sender's cluster. A server that does not yet know its own cluster accepts only the
   * one that its seeds report, or failing that, one that invites it.
   */
  private boolean isClusterAcceptable(Hello hello) {
    if (endpoint.cluster() != 0 || hello.cluster() == 0) {
      return true;
    }
    if (answersUs(hello)) {
      seeds.onAnswer(hello, hello.echo().greeting());
    }
    boolean isAcceptable = seeds.acceptsCluster(hello.cluster());
    if (!isAcceptable && !answersUs(hello)) {
      // This hello may be a replay, so ask for a fresh claim. No session begins without the echo of
      // the challenge.
      var echo = new Echo(hello.toEcho().incarnation(), 0, hello.greeting());
      send(hello.advertised(), plainHello(hello.sender().server(), 0, echo));
    }
    return isAcceptable;
  }

  /**
   * Returns false if the sender's name is, or may be, in use by a server that is running elsewhere.
   */
  private boolean mayHaveName(Hello hello, Link link) {
    if (link.isInSessionWith(hello.alias())) {
      duplicateNames.onIncumbentHello(hello);
      return true;
    }
    DuplicateNameDetector.Decision decision = judgeRival(hello, link);
    if (decision != DuplicateNameDetector.Decision.ADMITTED) {
      // Even while that is undecided, the answer lets a replaced process stop before it displaces
      // a successor that is merely out of reach.
      refuse(
          hello,
          decision == DuplicateNameDetector.Decision.NAME_TAKEN
              ? Refusal.NAME_TAKEN
              : Refusal.UNDECIDED);
    }
    return decision == DuplicateNameDetector.Decision.ADMITTED;
  }

  /** Asks the incarnation that is in session whether it still runs, unless that is decided. */
  private DuplicateNameDetector.Decision judgeRival(Hello hello, Link link) {
    LinkSession session = link.session();
    if (session == null || link.isExpectedAt(hello.advertised())) {
      return DuplicateNameDetector.Decision.ADMITTED;
    }
    DuplicateNameDetector.Decision decision =
        duplicateNames.onRivalHello(hello.sender(), clock.nanos());
    if (decision == DuplicateNameDetector.Decision.UNDECIDED
        && duplicateNames.takeQuestion(hello.sender().server(), clock.nanos())) {
      ask(
          session.address(),
          DuplicateNameDetector.challengeAbout(hello.sender()),
          0,
          link.renewals().own());
    }
    return decision;
  }

  private void onPeersHello(Hello hello, @Nullable Link link) {
    long challenge = link == null ? linkTable.firstChallenge() : link.challenge();
    boolean wasInSession = link != null && link.isInSessionWith(hello.alias());
    boolean begins = !wasInSession && answersUs(hello) && hello.echo().challenge() == challenge;
    boolean inSession = wasInSession || begins;
    if (answersUs(hello)) {
      seeds.onAnswer(hello, hello.echo().greeting());
    } else if (wasInSession) {
      seeds.onClaim(hello);
    }
    if (!(inSession && answersUs(hello) && hello.inSession())) {
      answer(hello, challenge, inSession, Refusal.NONE);
    }
    if (begins) {
      begin(hello);
    }
  }

  private void onForeignHello(Hello hello, @Nullable Link link) {
    endpoint.metrics.count(DropReason.FOREIGN);
    foreignHellos.accept(hello.advertised(), hello.cluster());
    if (link != null
        && (link.isLeftBy(hello)
            || (link.isInSessionWith(hello.alias())
                && endpoint.endsSessionWith(hello.cluster())))) {
      part(link);
    }
    if (answersUs(hello)) {
      seeds.onAnswer(hello, hello.echo().greeting());
    }
    // Answer once, so that the sender can tell its operator what is wrong. Only an answer proves a
    // claim to be fresh, so a seed's answer is answered to reclaim it. That exchange ends there.
    if (!answersUs(hello)
        || (hello.claim() != Claim.RECLAIMED
            && foreignClaims.apply(hello.advertised()) == Claim.RECLAIMED)) {
      answer(hello, 0, false, Refusal.NONE);
    }
  }

  /** By joining it, this server would raise its format, and so stop its older servers. */
  private boolean isFromOldCluster(Hello hello) {
    return endpoint.cluster() == 0
        && hello.cluster() != 0
        && hello.versions().oldest() < Formats.WIRE.oldest();
  }

  private void onOldClustersHello(Hello hello) {
    endpoint.metrics.count(DropReason.INCOMPATIBLE);
    if (answersUs(hello)) {
      oldClusterDeadlineNanos =
          Math.min(oldClusterDeadlineNanos, clock.nanos() + OLD_CLUSTER_PATIENCE_NANOS);
      if (clock.nanos() >= oldClusterDeadlineNanos) {
        endpoint.format.refuse(
            hello.sender().server(), Formats.formatOfWire(hello.versions().oldest()));
      }
    }
  }

  /** Servers of two directories must be able to fence each other, whatever each has finalized. */
  private boolean isIncompatible(Hello hello) {
    return endpoint.isForeign(hello.cluster())
        ? hello.versions().newest() < Formats.WIRE.oldest()
        : endpoint.format.wire().newestSharedWith(hello.versions()).isEmpty();
  }

  /**
   * Logs a version mismatch, as the other end will too. This server stops if its cluster, or the
   * one that it is joining, has finalized a format that it lacks. Even a replay proves that.
   */
  private void onIncompatibleHello(Hello hello) {
    endpoint.metrics.count(DropReason.INCOMPATIBLE);
    if (hello.cluster() != 0 && (hello.cluster() == endpoint.cluster() || answersUs(hello))) {
      endpoint.format.raiseTo(Formats.formatOfWire(hello.versions().oldest()));
    }
    if (clock.nanos() >= nextErrorLogNanos) {
      nextErrorLogNanos = clock.nanos() + ERROR_LOG_INTERVAL_NANOS;
      LOG.error(
          "{} speaks wire version {} and this server {}, so they cannot talk; upgrade the older one",
          hello.sender().server(),
          hello.versions(),
          endpoint.format.wire());
    }
    if (!answersUs(hello)) {
      answer(hello, 0, false, Refusal.NONE);
    }
  }

  private void begin(Hello hello) {
    Link link = linkTable.linkTo(hello.sender().server());
    var renewals = new Renewals(link.renewals().own(), hello.renewals());
    LinkSession session =
        sessionWith(
            hello.sender(),
            renewals,
            hello.advertised(),
            endpoint.format.wire().newestSharedWith(hello.versions()).orElseThrow(),
            hello.cluster(),
            IdleSession.SequenceNumbers.START,
            link.scheduler());
    linkTable.begin(link, session, renewals, random.nextLong());
    duplicateNames.onSession(hello.sender().server());
    endpoint.metrics.sessions.increment();
    if (hello.facts().isFenced()) {
      fencedPeers.accept(hello.sender().server(), hello.advertised());
    }
    listeners.onSession(hello.sender());
  }

  private LinkSession sessionWith(
      Member peer,
      Renewals renewals,
      Address address,
      int version,
      long cluster,
      IdleSession.SequenceNumbers from,
      DeficitRoundRobin scheduler) {
    List<SessionCipher> ciphers = ciphersWith(peer, renewals);
    return new LinkSession(
        peer, address, version, cluster, from, ciphers, scheduler, endpoint, listeners);
  }

  List<SessionCipher> ciphersWith(Member peer, Renewals renewals) {
    return keys.ciphers(
        Hello.aliasOf(endpoint.self, renewals.own()), Hello.aliasOf(peer, renewals.peers()));
  }

  private int renewalsTowards(ServerId peer) {
    Link link = linkTable.find(peer);
    return link == null ? 0 : link.renewals().own();
  }

  private void end(Link link) {
    linkTable.endSession(link);
    seeds.review();
  }

  private boolean answersUs(Hello hello) {
    Member alias = Hello.aliasOf(endpoint.self, renewalsTowards(hello.sender().server()));
    return hello.echo().incarnation() == alias.incarnation();
  }

  /** A seed without a cluster may yet found another, and its session would not say so. */
  private boolean isMet(Occupant occupant) {
    return (endpoint.cluster() == 0 || occupant.cluster() == endpoint.cluster())
        && (occupant.server().equals(endpoint.self.server())
            || linkTable.incarnationOf(occupant.server()) != null);
  }

  private void open(Link link, Address address) {
    ask(address, link.challenge(), 0, link.renewals().own());
  }

  private void greet(Address seed, int greeting) {
    Occupant known = seeds.occupantOf(seed);
    int renewals = known == null ? 0 : renewalsTowards(known.server());
    ask(seed, linkTable.firstChallenge(), greeting, renewals);
  }

  private void ask(Address to, long challenge, int greeting, int renewals) {
    send(to, hello(challenge, greeting, Echo.NONE, false, Refusal.NONE, renewals, Holder.UNKNOWN));
  }

  private void refuse(Hello hello, Refusal refusal) {
    answer(hello, 0, false, refusal);
  }

  private void answer(Hello hello, long challenge, boolean inSession, Refusal refusal) {
    Holder holder = names.holderOf(hello.sender().server());
    send(
        hello.advertised(),
        hello(
                challenge,
                0,
                hello.toEcho(),
                inSession,
                refusal,
                renewalsTowards(hello.sender().server()),
                holder)
            .with(refusal == Refusal.NONE ? claimOnSenderOf(hello) : Claim.NONE));
  }

  private Claim claimOnSenderOf(Hello hello) {
    return endpoint.isForeign(hello.cluster())
        ? foreignClaims.apply(hello.advertised())
        : claims.apply(hello.sender().server(), hello.advertised());
  }

  private Hello plainHello(ServerId peer, long challenge, Echo echo) {
    return hello(challenge, 0, echo, false, Refusal.NONE, renewalsTowards(peer), Holder.UNKNOWN);
  }

  private void send(Address to, Hello hello) {
    endpoint.send(to, keys.sign(hello.toDatagram()));
  }

  private Hello hello(
      long challenge,
      int greeting,
      Echo echo,
      boolean inSession,
      Refusal refusal,
      int renewals,
      Holder holder) {
    return new Hello(
        endpoint.format.wire(),
        endpoint.self,
        endpoint.advertised,
        endpoint.cluster(),
        challenge,
        greeting,
        echo,
        inSession,
        refusal,
        renewals,
        holder,
        Claim.NONE,
        facts.get());
  }
}
