package tessera.group.schedule;

import java.util.HashSet;
import java.util.Set;
import tessera.group.api.GroupId;
import tessera.liveness.Liveness;

/**
 * Counts the groups that have this server on their roster but are working without it. While there
 * are many, the server is recovering from a restart, a wipe or a partition. It then announces
 * itself as slow, so that no token and no forwarded request is queued behind its catch-ups.
 */
public final class RejoinTracker {
  private static final int MANY = 64;

  private final Liveness liveness;
  private final Set<GroupId> absent = new HashSet<>();

  public RejoinTracker(Liveness liveness) {
    this.liveness = liveness;
  }

  public void setAbsent(GroupId group, boolean isAbsent) {
    if (isAbsent ? absent.add(group) : absent.remove(group)) {
      liveness.announceReturning(absent.size() > MANY);
    }
  }
}
