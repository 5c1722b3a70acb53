package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.base.ServerId;

/**
 * How long each relay's reads have lately taken. A server may limp without being suspected, and as
 * a relay it would then hold up every page.
 */
final class RelayTimes {
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(150);

  /** A relay that has not been used for this long gets another chance. */
  private static final long FORGET_NANOS = SECONDS.toNanos(20);

  private static final int AVERAGED_READS = 16;

  private record Mean(long nanos, long notedNanos) {}

  private final Map<ServerId, Mean> means = new HashMap<>();

  /** Returns a relay's two servers, with the second first if the first has been much slower. */
  List<ServerId> ordered(List<ServerId> servers, long nowNanos) {
    return servers.size() == 2
            && meanOf(servers.get(0), nowNanos)
                > Math.max(SLOW_NANOS, 2 * meanOf(servers.get(1), nowNanos))
        ? List.of(servers.get(1), servers.get(0))
        : servers;
  }

  void onRead(ServerId server, long tookNanos, long nowNanos) {
    long before = meanOf(server, nowNanos);
    means.put(server, new Mean(before + (tookNanos - before) / AVERAGED_READS, nowNanos));
  }

  private long meanOf(ServerId server, long nowNanos) {
    Mean mean = means.get(server);
    return mean == null || nowNanos - mean.notedNanos() > FORGET_NANOS ? 0 : mean.nanos();
  }
}
