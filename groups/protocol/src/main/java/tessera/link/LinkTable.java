package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.IdleSession.Renewals;
import tessera.runtime.Clock;

/**
 * The table of links, indexed by server name and by session id, and the queue of links that need a
 * flush.
 */
final class LinkTable {
  /**
   * Handshakes add no peers beyond this limit. A peer is never removed entirely, because its
   * challenge must be kept.
   */
  static final int MAX_PEERS = 1 << 14;

  /** A link becomes dormant after one to two of these intervals without a datagram. */
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(400);

  /** Creates a new session or resumes a dormant one. */
  interface Opener {
    LinkSession open(
        Member peer,
        Renewals renewals,
        Address address,
        int version,
        long cluster,
        IdleSession.SequenceNumbers from,
        DeficitRoundRobin scheduler);
  }

  private final Map<ServerId, Link> byName = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Link> bySession = new Long2ObjectHashMap<>();
  private final ArrayDeque<Link> ready = new ArrayDeque<>();
  private final Map<ServerId, IdleSession> dormantByName = new LinkedHashMap<>();
  private final Long2ObjectHashMap<IdleSession> dormantBySession = new Long2ObjectHashMap<>();
  private final Opener opener;
  private final LinkListeners listeners;
  private final Clock.Timer sweeper;
  private final long firstChallenge;
  private final LocalEndpoint endpoint;
  private final Clock clock;
  private final BiConsumer<Link, Address> sayHello;
  private Function<ServerId, @Nullable Address> addressBook = unused -> null;

  LinkTable(
      long firstChallenge,
      LocalEndpoint endpoint,
      Clock clock,
      BiConsumer<Link, Address> sayHello,
      Opener opener,
      LinkListeners listeners) {
    this.opener = opener;
    this.listeners = listeners;
    this.sweeper = clock.timer(this::sweep);
    this.firstChallenge = firstChallenge;
    this.endpoint = endpoint;
    this.clock = clock;
    this.sayHello = sayHello;
  }

  /**
   * Returns the challenge shared by all peers that have had no session, so that unauthenticated
   * senders need no table entry.
   */
  long firstChallenge() {
    return firstChallenge;
  }

  void useAddressBook(Function<ServerId, @Nullable Address> book) {
    addressBook = book;
  }

  Link linkTo(ServerId peer) {
    Link link = find(peer);
    if (link == null) {
      link = new Link(firstChallenge, endpoint, clock, ready, sayHello);
      byName.put(peer, link);
      lookUp(peer);
    }
    return link;
  }

  /** Updates the link to a peer, if there is one, from the address book. */
  void lookUp(ServerId peer) {
    Link link = byName.get(peer);
    Address address = link == null ? null : addressBook.apply(peer);
    if (link != null && address != null) {
      link.learn(address);
    }
  }

  /**
   * Returns the link to a peer, if any. Like every method that returns a link, it resumes a dormant
   * one.
   */
  @Nullable Link find(ServerId peer) {
    Link link = byName.get(peer);
    return link != null ? link : wake(dormantByName.get(peer));
  }

  @Nullable Link findBySession(long id) {
    Link link = bySession.get(id);
    return link != null ? link : wake(dormantBySession.get(id));
  }

  void wakeAll() {
    List.copyOf(dormantByName.values()).forEach(this::wake);
  }

  /**
   * Returns the incarnation at the other end of the session, whether or not the session is dormant.
   */
  @Nullable Member incarnationOf(ServerId peer) {
    LinkSession session = sessionWith(peer);
    if (session != null) {
      return session.peer();
    }
    IdleSession dormant = dormantByName.get(peer);
    return dormant == null ? null : dormant.peer();
  }

  /** Returns the newest wire version that both ends of the session have, or 0 without one. */
  int versionWith(ServerId peer) {
    LinkSession session = sessionWith(peer);
    if (session != null) {
      return session.version();
    }
    IdleSession dormant = dormantByName.get(peer);
    return dormant == null ? 0 : dormant.version();
  }

  /** Returns the active session, or null if there is none or it is dormant. */
  @Nullable LinkSession sessionWith(ServerId peer) {
    Link link = byName.get(peer);
    return link == null ? null : link.session();
  }

  Iterable<Link> all() {
    return byName.values();
  }

  /** Returns every peer's name, without resuming the dormant links. */
  Stream<ServerId> peers() {
    return Stream.concat(byName.keySet().stream(), dormantByName.keySet().stream());
  }

  boolean isFull() {
    return byName.size() + dormantByName.size() >= MAX_PEERS;
  }

  Stream<ServerId> peersInSession() {
    return byName.entrySet().stream()
        .filter(it -> it.getValue().session() != null)
        .map(Map.Entry::getKey);
  }

  Stream<ServerId> dormantPeers() {
    return dormantByName.keySet().stream();
  }

  void begin(Link link, LinkSession session, Renewals renewals, long nextChallenge) {
    invariant(
        !link.isInSessionWith(Hello.aliasOf(session.peer(), renewals.peers())),
        "a session is never reset");
    endSession(link);
    link.begin(session, renewals, nextChallenge);
    index(link, session);
  }

  private void index(Link link, LinkSession session) {
    session.ciphers().forEach(cipher -> bySession.put(cipher.id(), link));
    sweeper.setWithin(SWEEP_NANOS);
  }

  /**
   * Gives every session new ciphers. Datagrams that are sealed with any other cipher are no longer
   * accepted.
   */
  void rekey(BiFunction<Member, Renewals, List<SessionCipher>> ciphersWith) {
    wakeAll();
    bySession.clear();
    for (Link link : byName.values()) {
      LinkSession session = link.session();
      if (session != null) {
        session.rekey(ciphersWith.apply(session.peer(), link.renewals()));
        session.ciphers().forEach(cipher -> bySession.put(cipher.id(), link));
      }
    }
  }

  void endSession(Link link) {
    LinkSession session = link.session();
    if (session != null) {
      session.ciphers().forEach(cipher -> bySession.remove(cipher.id()));
      link.end(session);
    }
  }

  boolean wantsFlush() {
    return !ready.isEmpty();
  }

  void flush() {
    if (!ready.isEmpty() && !bySession.isEmpty()) {
      sweeper.setWithin(SWEEP_NANOS);
    }
    while (!ready.isEmpty()) {
      ready.removeFirst().flush();
    }
  }

  /**
   * A link that was not used and still cannot be put away, as with half a message from a dead peer,
   * stays so until its next flush. The sweeps rest until then.
   */
  private void sweep() {
    boolean wasAnyUsed = false;
    for (Link link : List.copyOf(byName.values())) {
      wasAnyUsed |= link.wasUsed();
      IdleSession dormant = link.suspendIfIdle();
      if (dormant != null) {
        ServerId peer = dormant.peer().server();
        link.scheduler().retire(() -> linkTo(peer).scheduler());
        byName.remove(peer);
        dormantByName.put(peer, dormant);
        for (long id : dormant.sessionIds()) {
          bySession.remove(id);
          dormantBySession.put(id, dormant);
        }
        listeners.onDormant(peer);
      }
    }
    if (wasAnyUsed && !bySession.isEmpty()) {
      sweeper.setAfter(SWEEP_NANOS);
    }
  }

  private @Nullable Link wake(@Nullable IdleSession dormant) {
    if (dormant == null) {
      return null;
    }
    ServerId peer = dormant.peer().server();
    dormantByName.remove(peer);
    Arrays.stream(dormant.sessionIds()).forEach(dormantBySession::remove);
    var link = new Link(dormant.challenge(), endpoint, clock, ready, sayHello);
    LinkSession session =
        opener.open(
            dormant.peer(),
            dormant.renewals(),
            dormant.address(),
            dormant.version(),
            dormant.peerCluster(),
            dormant.marks(),
            link.scheduler());
    link.resume(dormant, session);
    byName.put(peer, link);
    index(link, session);
    lookUp(peer);
    return link;
  }
}
