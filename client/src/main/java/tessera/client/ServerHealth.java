package tessera.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URI;

/** One server, and whether it is worth trying. All of a client's sessions learn from each other. */
final class ServerHealth {
  /** A suspicion that nobody renews lapses, so that a restarted server is tried again. */
  private static final long SUSPICION_NANOS = SECONDS.toNanos(2);

  private final URI url;
  private volatile boolean suspected;
  private volatile long suspectedAtNanos;
  private volatile boolean leaving;

  ServerHealth(URI url) {
    this.url = url;
  }

  URI url() {
    return url;
  }

  void suspect(long nowNanos) {
    suspectedAtNanos = nowNanos;
    suspected = true;
    leaving = false;
  }

  /** A suspicion that its answers do not lift. */
  void onLeaving(long nowNanos) {
    leaving = true;
    suspectedAtNanos = nowNanos;
    suspected = true;
  }

  void onHeard() {
    // Every thread comes here for every message: reading keeps the cache line shared.
    if (suspected && !leaving) {
      suspected = false;
    }
  }

  boolean isSuspected(long nowNanos) {
    return suspected && nowNanos - suspectedAtNanos < SUSPICION_NANOS;
  }
}
