package tessera.group.schedule;

import tessera.liveness.Liveness;

/**
 * Counts the groups that have this server on their roster but are working without it. While there
 * are many, the server is recovering from a restart, a wipe or a partition. It then announces
 * itself as slow, so that no token and no forwarded request is queued behind its catch-ups.
 */
public final class RejoinTracker {
  private static final int MANY = 64;

  private final Liveness liveness;
  private int count;

  public RejoinTracker(Liveness liveness) {
    this.liveness = liveness;
  }

  public void add(int groups) {
    count += groups;
    liveness.announceReturning(count > MANY);
  }
}
