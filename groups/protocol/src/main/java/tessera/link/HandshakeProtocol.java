package tessera.link;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.link.Hello.Echo;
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

  private final LocalEndpoint endpoint;
  private final Keyring keys;
  private final LinkListeners listeners;
  private final RandomGenerator random;
  private final LinkTable linkTable;
  private final SeedProber seeds;
  private final Clock clock;
  private final DuplicateNameDetector duplicateNames = new DuplicateNameDetector();
  private boolean nameTaken;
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
        new LinkTable(random.nextLong(), clock, this::open, this::sessionWith, listeners);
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

  boolean isNameTaken() {
    return nameTaken;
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
      onHello(hello);
    }
  }

  /** Takes note of the cluster that a peer has reported within its session. */
  void onSealed(Link link) {
    LinkSession session = link.session();
    if (session != null && endpoint.cluster() == 0 && session.peerCluster() != 0) {
      seeds.onCluster(session.peer().server(), session.peerCluster());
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
    if (session != null && session.isForeign()) {
      end(link);
    }
  }

  private void onHello(Hello hello) {
    Link link = linkTable.find(hello.sender().server());
    if (hello.sender().equals(endpoint.self)) {
      seeds.onAnswer(hello, hello.greeting());
    } else if (!seeds.mayAnswer(hello)) {
      endpoint.metrics.count(DropReason.TOO_MANY_GREETINGS);
    } else if (hello.sharedVersion().isEmpty()) {
      onIncompatibleHello(hello);
    } else if (endpoint.isForeign(hello.cluster())) {
      onForeignHello(hello, link);
    } else if (hello.sender().server().equals(endpoint.self.server())
        || (link != null && link.hasRetired(hello.sender()))) {
      endpoint.metrics.count(DropReason.SUPERSEDED);
    } else if (link == null && linkTable.isFull()) {
      endpoint.metrics.count(DropReason.TOO_MANY_PEERS);
    } else if (hello.nameTaken()) {
      nameTaken |= answersUs(hello);
    } else if (isClusterAcceptable(hello) && (link == null || mayHaveName(hello, link))) {
      onPeersHello(hello, link);
    }
  }

  /**
   * Checks the sender's cluster. A server that does not yet know its own cluster accepts only the
   * one that its seeds report.
   */
  private boolean isClusterAcceptable(Hello hello) {
    if (endpoint.cluster() != 0 || hello.cluster() == 0) {
      return true;
    }
    if (answersUs(hello)) {
      seeds.onAnswer(hello, hello.echo().greeting());
    }
    return seeds.acceptsCluster(hello.cluster());
  }

  /**
   * Returns false if the sender's name is, or may be, in use by a server that is running elsewhere.
   */
  private boolean mayHaveName(Hello hello, Link link) {
    LinkSession session = link.session();
    if (link.isInSessionWith(hello.sender())) {
      duplicateNames.onIncumbentHello(hello);
      return true;
    } else if (session == null || link.isExpectedAt(hello.advertised())) {
      return true;
    }
    DuplicateNameDetector.Decision decision =
        duplicateNames.onRivalHello(hello.sender(), clock.nanos());
    if (decision == DuplicateNameDetector.Decision.UNDECIDED) {
      send(
          session.address(),
          DuplicateNameDetector.challengeAbout(hello.sender()),
          0,
          Echo.NONE,
          false);
    } else if (decision == DuplicateNameDetector.Decision.NAME_TAKEN) {
      send(hello.advertised(), hello(0, 0, hello.toEcho(), false, true));
    }
    return decision == DuplicateNameDetector.Decision.ADMITTED;
  }

  private void onPeersHello(Hello hello, @Nullable Link link) {
    long challenge = link == null ? linkTable.firstChallenge() : link.challenge();
    boolean wasInSession = link != null && link.isInSessionWith(hello.sender());
    boolean begins = !wasInSession && answersUs(hello) && hello.echo().challenge() == challenge;
    boolean inSession = wasInSession || begins;
    if (answersUs(hello)) {
      seeds.onAnswer(hello, hello.echo().greeting());
    }
    if (!(inSession && answersUs(hello) && hello.inSession())) {
      send(hello.advertised(), challenge, 0, hello.toEcho(), inSession);
    }
    if (begins) {
      begin(hello);
    }
  }

  private void onForeignHello(Hello hello, @Nullable Link link) {
    endpoint.metrics.count(DropReason.FOREIGN);
    if (link != null && link.isInSessionWith(hello.sender())) {
      end(link);
    }
    if (answersUs(hello)) {
      seeds.onAnswer(hello, hello.echo().greeting());
    } else {
      // Answer once, so that the sender can tell its operator what is wrong.
      send(hello.advertised(), 0, 0, hello.toEcho(), false);
    }
  }

  /**
   * Logs a version mismatch, as the other end will too. Neither server stops, because either may be
   * the one with the right version.
   */
  private void onIncompatibleHello(Hello hello) {
    endpoint.metrics.count(DropReason.INCOMPATIBLE);
    if (clock.nanos() >= nextErrorLogNanos) {
      nextErrorLogNanos = clock.nanos() + ERROR_LOG_INTERVAL_NANOS;
      LOG.error(
          "{} speaks wire version {} and this server {}, so they cannot talk; upgrade one release at a time",
          hello.sender().server(),
          hello.versions(),
          Formats.WIRE);
    }
    if (!answersUs(hello)) {
      send(hello.advertised(), 0, 0, hello.toEcho(), false);
    }
  }

  private void begin(Hello hello) {
    Link link = linkTable.linkTo(hello.sender().server());
    LinkSession session =
        sessionWith(
            hello.sender(),
            hello.advertised(),
            hello.sharedVersion().orElseThrow(),
            hello.cluster(),
            IdleSession.SequenceNumbers.START,
            link.scheduler());
    linkTable.begin(link, session, random.nextLong());
    endpoint.metrics.sessions.increment();
    listeners.onSession(hello.sender());
  }

  private LinkSession sessionWith(
      Member peer,
      Address address,
      int version,
      long cluster,
      IdleSession.SequenceNumbers from,
      DeficitRoundRobin scheduler) {
    List<SessionCipher> ciphers = keys.ciphers(endpoint.self, peer);
    return new LinkSession(
        peer, address, version, cluster, from, ciphers, scheduler, endpoint, listeners);
  }

  private void end(Link link) {
    linkTable.endSession(link);
    seeds.review();
  }

  private boolean answersUs(Hello hello) {
    return hello.echo().incarnation() == endpoint.self.incarnation();
  }

  private boolean isMet(SeedProber.Occupant occupant) {
    return !endpoint.isForeign(occupant.cluster())
        && (occupant.server().equals(endpoint.self.server())
            || linkTable.incarnationOf(occupant.server()) != null);
  }

  private void open(Link link, Address address) {
    send(address, link.challenge(), 0, Echo.NONE, false);
  }

  private void greet(Address seed, int greeting) {
    send(seed, linkTable.firstChallenge(), greeting, Echo.NONE, false);
  }

  private void send(Address to, long challenge, int greeting, Echo echo, boolean inSession) {
    send(to, hello(challenge, greeting, echo, inSession, false));
  }

  private void send(Address to, Hello hello) {
    endpoint.send(to, keys.sign(hello.toDatagram()));
  }

  private Hello hello(long challenge, int greeting, Echo echo, boolean inSession, boolean taken) {
    return new Hello(
        Formats.WIRE,
        endpoint.self,
        endpoint.advertised,
        endpoint.cluster(),
        challenge,
        greeting,
        echo,
        inSession,
        taken);
  }
}
