package tessera.liveness;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.base.ServerId;

/**
 * The failure detector's opinion of each neighbour. A server may also ask about itself, in which
 * case the answer reflects its disk.
 */
public interface Liveness {
  /** A time long past. See {@link #contactEndNanos}. */
  long NO_CONTACT = Long.MIN_VALUE / 2;

  /** A server's state as seen from here. */
  enum Verdict {
    /** The server is not monitored, or has not been monitored for long enough. */
    UNKNOWN,
    /** The server is reachable in both directions, and its disk completes writes. */
    ALIVE,
    /**
     * The server has not been alive for a few hundred milliseconds, which is long enough to replace
     * a sequencer.
     */
    SUSPECTED,
    /**
     * The server has not been alive for many seconds, which is long enough to remove it from views.
     */
    GONE
  }

  /** Starts monitoring a server. Calls are counted, and each is undone by one {@link #release}. */
  void monitor(ServerId server);

  void release(ServerId server);

  /** Returns whether no other host is alive, and at least one is gone. */
  boolean isAlone();

  Verdict verdict(ServerId server);

  /**
   * Returns until when a suspect may be merely late, since it has lately said that it hears this
   * server. That comes soon enough after a partition for a minority to refuse edits within two
   * seconds. Listeners are told when contact resumes, but not when it ends.
   */
  default long contactEndNanos(ServerId server) {
    return NO_CONTACT;
  }

  /**
   * Returns whether the server is not slow and has been alive for a time that doubles with each
   * recent flap.
   */
  boolean isSteady(ServerId server);

  /**
   * Returns whether the server last reported that it cannot keep up with what it is sent, is
   * recovering from a failure, or is about to stop. It still counts towards majorities, but it is
   * not steady and gets no work that another server can do.
   */
  boolean isSlow(ServerId server);

  /**
   * Returns whether this server is slow in a way that lasts, and so gives away the work that it
   * has. One that is only recovering from a failure keeps what little it has left.
   */
  default boolean isShedding() {
    return false;
  }

  /**
   * Returns whether the server is slow because its link has become too narrow. Its messages may
   * then wait for any time, so others take its work without waiting for it to be handed over.
   */
  default boolean isChoked(ServerId server) {
    return false;
  }

  /** Returns whether this server's clients should use other servers for all of their boards. */
  default boolean sendsClientsAway() {
    return false;
  }

  /** Returns whether this server is saturated, and the others have no time for its clients. */
  default boolean keepsClients() {
    return false;
  }

  /** Returns whether a server is slow because it is about to stop. */
  boolean isStopping(ServerId server);

  /**
   * Returns whether this server is slow because it is overloaded, so that even responses reach it
   * late.
   */
  boolean isSwamped();

  /**
   * Returns whether a heartbeat from the server is missing. That is too little evidence for a
   * verdict, and listeners are not told.
   */
  boolean isOverdue(ServerId server);

  /**
   * Returns whether most of these servers seem out of reach, although a ration or a backlog delays
   * the verdict on some. That is reason enough to refuse new work, and listeners are not told.
   */
  default boolean missesMajorityOf(List<ServerId> servers) {
    return false;
  }

  /**
   * Returns whether the latest heartbeat's round trip to the server took longer than the suspicion
   * timeout. Either end may be the cause, and listeners are not told.
   */
  boolean isDistant(ServerId server);

  /** Sets the load that this server's heartbeats report, which neighbours use to balance work. */
  void announceLoad(long load);

  /** The lowest bit of a load says whether one group with heavy traffic accounts for most of it. */
  static boolean isReserved(long load) {
    return load % 2 == 1;
  }

  /**
   * Sets whether this server has many groups to catch up with. It is slow for as long as it does.
   */
  void announceReturning(boolean isReturning);

  /** Returns the load that the server last reported, or 0 if it has not been heard. */
  long load(ServerId server);

  /** Returns this server's vitals, or those that a neighbour last reported. */
  default Vitals vitals(ServerId server) {
    return Vitals.IDLE;
  }

  /**
   * Returns whether a server says that it reaches another that it monitors, or nothing if it does
   * not say. When that becomes true of a server that is gone from here, listeners are told of the
   * server that is gone.
   */
  default Optional<Boolean> reaches(ServerId server, ServerId other) {
    return Optional.empty();
  }

  /**
   * Sets a number of up to 56 bits that this server's heartbeats report. The application uses it to
   * say how much more it can hold, in units of its own.
   */
  default void announceHeadroom(long headroom) {}

  /** Returns what a neighbour last announced, or 0 if it has not been heard or is gone. */
  default long headroom(ServerId server) {
    return 0;
  }

  /** Has the heartbeats say whether the application's own files have filled their room. */
  default void announceFullStore(boolean isFull) {}

  /** Returns what a server last announced, or false if it has not been heard or is gone. */
  default boolean hasFullStore(ServerId server) {
    return false;
  }

  /** Returns false if the server last reported that its disk is full. */
  boolean hasRoom(ServerId server);

  /** Estimates the server's wall clock from its last heartbeat, if it is alive. */
  OptionalLong wallMillis(ServerId server);

  /** Estimates the wall clock of each host that has a live neighbour. */
  default Map<ServerId, Long> wallMillisByHost() {
    return Map.of();
  }

  /** Estimates the wall clock of a server that may have failed since. */
  default OptionalLong lastWallMillis(ServerId server) {
    return wallMillis(server);
  }

  /** Estimates what that clock would show if it had not been set since it was first heard. */
  default OptionalLong steadyWallMillis(ServerId server) {
    return wallMillis(server);
  }

  /**
   * Returns the server's monotonic timestamp from its last received heartbeat, or 0 if there is
   * none. A message that echoes this value lets that server date the message by its own clock.
   */
  long latestStampNanos(ServerId server);

  /**
   * Estimates the server's monotonic clock, if its current incarnation has been heard. The estimate
   * is behind by the transit time of the last heartbeat.
   */
  OptionalLong nanos(ServerId server);

  /**
   * Adds a listener for each change in a server's verdict, steadiness, slowness, choking or disk
   * space status.
   */
  void addListener(Consumer<ServerId> listener);
}
