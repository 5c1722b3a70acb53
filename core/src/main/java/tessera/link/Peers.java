package tessera.link;

import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/** The table of links, by name and by session, and the queue of those that have work. */
final class Peers {
  /** Links are never forgotten, since each holds a challenge. Handshakes add none beyond this. */
  static final int MAX_PEERS = 1 << 14;

  private final Map<ServerId, Link> byName = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Link> bySession = new Long2ObjectHashMap<>();
  private final ArrayDeque<Link> ready = new ArrayDeque<>();
  private final long firstChallenge;
  private final Clock clock;
  private final BiConsumer<Link, Address> sayHello;
  private Function<ServerId, @Nullable Address> addressBook = unused -> null;
  private int sessions;

  Peers(long firstChallenge, Clock clock, BiConsumer<Link, Address> sayHello) {
    this.firstChallenge = firstChallenge;
    this.clock = clock;
    this.sayHello = sayHello;
  }

  /** The challenge for every peer that has had no session, so strangers need no entry. */
  long firstChallenge() {
    return firstChallenge;
  }

  void useAddressBook(Function<ServerId, @Nullable Address> book) {
    addressBook = book;
  }

  Link linkTo(ServerId peer) {
    Link link = byName.get(peer);
    if (link == null) {
      link = new Link(firstChallenge, clock, ready, sayHello);
      byName.put(peer, link);
      lookUp(peer);
    }
    return link;
  }

  /** Has the link to a peer, if there is one, learn what the address book says. */
  void lookUp(ServerId peer) {
    Link link = byName.get(peer);
    Address address = link == null ? null : addressBook.apply(peer);
    if (link != null && address != null) {
      link.learn(address);
    }
  }

  @Nullable Link find(ServerId peer) {
    return byName.get(peer);
  }

  @Nullable Link findBySession(long id) {
    return bySession.get(id);
  }

  @Nullable Session sessionWith(ServerId peer) {
    Link link = byName.get(peer);
    return link == null ? null : link.session();
  }

  Iterable<Link> all() {
    return byName.values();
  }

  boolean isFull() {
    return byName.size() >= MAX_PEERS;
  }

  int sessions() {
    return sessions;
  }

  void begin(Link link, Session session, long nextChallenge) {
    invariant(!link.isInSessionWith(session.peer()), "a session is never reset");
    endSession(link);
    link.begin(session, nextChallenge);
    session.ciphers().forEach(cipher -> bySession.put(cipher.id(), link));
    sessions++;
  }

  /** Gives every session new ciphers. Nothing that is sealed under another is heard again. */
  void rekey(Function<Member, List<SessionCipher>> ciphersWith) {
    bySession.clear();
    for (Link link : byName.values()) {
      Session session = link.session();
      if (session != null) {
        session.rekey(ciphersWith.apply(session.peer()));
        session.ciphers().forEach(cipher -> bySession.put(cipher.id(), link));
      }
    }
  }

  void endSession(Link link) {
    Session session = link.session();
    if (session != null) {
      session.ciphers().forEach(cipher -> bySession.remove(cipher.id()));
      sessions--;
      link.end(session);
    }
  }

  boolean wantsFlush() {
    return !ready.isEmpty();
  }

  void flush() {
    while (!ready.isEmpty()) {
      ready.removeFirst().flush();
    }
  }
}
