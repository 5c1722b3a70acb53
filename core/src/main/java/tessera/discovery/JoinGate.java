package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.base.ServerId;
import tessera.group.ServerIdentity;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Keeps an empty server out of groups while it needs {@link JoinAdmission admission}. Its first
 * replica decides its cluster, and a wrong seed offers it those of any silent server of its name. A
 * cluster that lists this server's address has no need to admit it.
 */
public final class JoinGate {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  private final ServerIdentity identity;
  private final SeedList seeds;
  private final ReplicaManager groups;
  private final Clock.Timer timer;

  public JoinGate(ServerIdentity identity, SeedList seeds, ReplicaManager groups, Clock clock) {
    this.identity = identity;
    this.seeds = seeds;
    this.groups = groups;
    this.timer = clock.timer(groups::reviewPostponed);
  }

  public void start() {
    groups.postponeWhile(this::isClosedTo);
  }

  /**
   * Whatever is put off is reviewed soon, and each review that finds the gate closed asks again.
   */
  private boolean isClosedTo(ServerId sender) {
    boolean isClosed =
        identity.cluster() == 0 && !seeds.isClaimedByClusterOf(sender) && seeds.areInDoubt();
    if (isClosed) {
      timer.setWithin(POLL_NANOS);
    }
    return isClosed;
  }
}
