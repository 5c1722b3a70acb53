package tessera.group.schedule;

import tessera.liveness.Liveness;

/**
 * Counts the groups that work without this server, though it is on their rosters. While there are
 * many it is on its way back from a restart, a wipe or a cut, and has enough to do: it calls itself
 * slow, so that no token and no forwarded request comes to wait behind its catching up.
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
