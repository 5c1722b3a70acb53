package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Member;
import tessera.link.LinkSession.Signal;
import tessera.runtime.Clock;

/** All that concerns one peer across its incarnations: its channels, address and sessions. */
final class Link {
  /**
   * After this long without an answer, hellos go along with whatever is sent. The peer may have
   * restarted at another address, or behind a proxy that does not pass its prompts back.
   */
  private static final long DOUBT_NANOS = MILLISECONDS.toNanos(150);

  private static final int MAX_RETIRED = 64;

  private final Clock clock;
  private final Queue<Link> ready;
  private final BiConsumer<Link, Address> sayHello;
  private final DeficitRoundRobin scheduler = new DeficitRoundRobin(this::markReady);
  private final HandshakeBackoff hellos = new HandshakeBackoff();
  private final Clock.Timer timer;

  /**
   * Challenges keep dead incarnations out. This list keeps out one that still runs, as when two
   * servers were given one name: its session must not begin a second time under the same keys.
   */
  private final ArrayDeque<Member> retired = new ArrayDeque<>();

  private @Nullable LinkSession session;
  private @Nullable Address learned;
  private long challenge;
  private boolean isReady;
  private boolean wantsHello;
  private boolean wasUsed = true;

  /** A link puts itself in {@code ready} whenever it should be flushed. */
  Link(long challenge, Clock clock, Queue<Link> ready, BiConsumer<Link, Address> sayHello) {
    this.challenge = challenge;
    this.clock = clock;
    this.ready = ready;
    this.sayHello = sayHello;
    this.timer = clock.timer(this::markReady);
  }

  DeficitRoundRobin scheduler() {
    return scheduler;
  }

  @Nullable LinkSession session() {
    return session;
  }

  @Nullable Address address() {
    return session != null ? session.address() : learned;
  }

  /** What a new incarnation of the peer must echo. */
  long challenge() {
    return challenge;
  }

  /** Whether that is where the peer's session, or the address book, puts it. */
  boolean isExpectedAt(Address address) {
    return address.equals(address()) || address.equals(learned);
  }

  boolean isInSessionWith(Member peer) {
    return session != null && session.peer().equals(peer);
  }

  boolean hasRetired(Member peer) {
    return retired.contains(peer);
  }

  void learn(Address address) {
    if (!address.equals(learned)) {
      learned = address;
      hellos.reset(clock.nanos());
      markReady();
    }
  }

  void begin(LinkSession next, long nextChallenge) {
    session = next;
    challenge = nextChallenge;
    wantsHello = false;
    hellos.reset(clock.nanos());
    markReady();
  }

  void end(LinkSession ended) {
    if (retired.size() == MAX_RETIRED) {
      retired.removeFirst();
    }
    retired.addLast(ended.peer());
    ended.end();
    session = null;
    markReady();
  }

  /** Whether it was flushed since the last call of {@link #putAwayIfIdle}. */
  boolean wasUsed() {
    return wasUsed;
  }

  /** Gives up the link, if nothing has happened on it since the last call. */
  @Nullable IdleSession putAwayIfIdle() {
    boolean isIdle = !wasUsed && !isReady && !wantsHello && scheduler.isIdle();
    wasUsed = false;
    IdleSession.Marks marks = isIdle && session != null ? session.marksAtRest() : null;
    if (session == null || marks == null) {
      return null;
    }
    timer.cancel();
    Address address = session.address();
    return new IdleSession(
        session.peer(),
        address,
        session.version(),
        session.ciphers().stream().mapToLong(SessionCipher::id).toArray(),
        session.peerCluster(),
        marks,
        challenge,
        address.equals(learned) ? address : learned,
        List.copyOf(retired));
  }

  void resume(IdleSession dormant, LinkSession resumed) {
    session = resumed;
    learned = dormant.learned();
    retired.addAll(dormant.retired());
  }

  void offerSignal() {
    if (session != null) {
      session.ask(Signal.OFFERED);
    }
  }

  void sendSignal() {
    if (session != null) {
      session.ask(Signal.DUE);
    } else {
      wantsHello = true;
    }
    markReady();
  }

  void onSealed(byte[] datagram) {
    if (session != null && session.onDatagram(datagram, clock.nanos())) {
      hellos.reset(clock.nanos());
      markReady();
    }
  }

  /** False if the prompt is stale. */
  boolean onPrompt(long number) {
    if (session == null || !session.acceptPrompt(number)) {
      return false;
    }
    // Somebody with the secret listens there, so the hellos' long back-off no longer fits.
    hellos.reset(clock.nanos());
    wantsHello = true;
    markReady();
    return true;
  }

  void flush() {
    wasUsed = true;
    long nowNanos = clock.nanos();
    long dueNanos = Clock.NEVER;
    LinkSession current = session;
    boolean seeking = wantsHello;
    if (current != null) {
      // Wakes from within the sources' polls are served by this same call.
      current.flush(nowNanos);
      dueNanos = current.dueNanos();
      seeking |= current.unansweredSinceNanos() <= nowNanos - DOUBT_NANOS;
    } else {
      seeking |= !scheduler.isIdle();
    }
    isReady = false;

    if (seeking && hellos.tryNow(nowNanos)) {
      wantsHello = false;
      sayHelloEverywhere();
    }
    if (wantsHello || (seeking && current == null && learned != null)) {
      dueNanos = Math.min(dueNanos, hellos.dueNanos());
    }
    if (dueNanos == Clock.NEVER) {
      timer.cancel();
    } else {
      timer.setWithin(dueNanos - nowNanos);
    }
  }

  private void sayHelloEverywhere() {
    Address advertised = session == null ? null : session.address();
    if (advertised != null) {
      sayHello.accept(this, advertised);
    }
    if (learned != null && !learned.equals(advertised)) {
      sayHello.accept(this, learned);
    }
  }

  private void markReady() {
    if (!isReady) {
      isReady = true;
      ready.add(this);
    }
  }
}
