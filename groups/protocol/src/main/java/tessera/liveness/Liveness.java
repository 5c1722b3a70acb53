package tessera.liveness;

import java.util.OptionalLong;
import java.util.function.Consumer;
import tessera.base.ServerId;

/** What a server believes of its neighbours. It may ask about itself too, which judges its disk. */
public interface Liveness {
  /** A server's state as seen from here. */
  enum Verdict {
    /** Not monitored, or not for long enough to tell. */
    UNKNOWN,
    /** It answers both ways, and its disk completes writes. */
    ALIVE,
    /** Not alive for a few hundred milliseconds: long enough to replace a sequencer. */
    SUSPECTED,
    /** Not alive for many seconds: long enough to drop it from views. */
    GONE
  }

  /** Starts judging a server. Calls are counted, and each is undone by one {@link #release}. */
  void monitor(ServerId server);

  void release(ServerId server);

  Verdict verdict(ServerId server);

  /** Whether it has been alive for a time that doubles with each recent flap. */
  boolean isSteady(ServerId server);

  /**
   * Whether it last said that it can't keep up with what it is sent, is on its way back from a
   * failure, or is about to stop. It still counts for majorities, but is not steady, and gets no
   * work that another can do.
   */
  boolean isSlow(ServerId server);

  /** Whether this server is slow because it can't keep up, so that even answers reach it late. */
  boolean isSwamped();

  /**
   * Whether a heartbeat of its has gone missing. That is too little for a verdict, and no listener
   * is told.
   */
  boolean isOverdue(ServerId server);

  /** Sets the figure that this server's heartbeats carry, by which neighbours share out work. */
  void announceLoad(long load);

  /** Says whether this server has many groups to catch up with. It is slow meanwhile. */
  void announceReturning(boolean isReturning);

  /** The load that it last announced; 0 if it has not been heard. */
  long load(ServerId server);

  /** False if it last said that its disk is full. */
  boolean hasRoom(ServerId server);

  /** What its wall clock reads now, judged by its last heartbeat, if it is alive. */
  OptionalLong wallMillis(ServerId server);

  /**
   * What its monotonic clock read when it sent the last heartbeat that came here; 0 if none has. By
   * an echo of this, that server can date a message with its own clock.
   */
  long latestStampNanos(ServerId server);

  /** The listener is told of each change in a server's verdict, steadiness, slowness or room. */
  void addListener(Consumer<ServerId> listener);
}
