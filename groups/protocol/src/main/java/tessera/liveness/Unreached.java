package tessera.liveness;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * The hosts that a server monitors, but has long missed or hears very late. Its neighbours learn
 * from this that a host which they miss is alive, and that only their own link to it is broken.
 *
 * @param hashes short hashes of the hosts' names. A collision only leaves a token where it is
 */
record Unreached(List<Integer> hashes) {
  /** More hosts than this are an outage, and no heartbeat has room for them. */
  private static final int MAX_HOSTS = 3;

  /** This prime keeps a hash within two bytes. */
  private static final int HASHES = 16_381;

  /** Returns null if there are too many. */
  static @Nullable Unreached among(Collection<HeartbeatMonitor> neighbours) {
    var reached = new HashSet<ServerId>();
    var missed = new HashSet<ServerId>();
    for (HeartbeatMonitor each : neighbours) {
      (each.flapDamper().wasLongMissed() || each.isDistant() ? missed : reached)
          .add(each.server().host());
    }
    missed.removeAll(reached);
    return missed.size() > MAX_HOSTS
        ? null
        : new Unreached(missed.stream().map(Unreached::hashOf).sorted().toList());
  }

  static Unreached read(Decoder in) {
    return new Unreached(in.list(Decoder::int31));
  }

  void write(Encoder out) {
    out.list(hashes, (hash, to) -> to.number(hash));
  }

  boolean includes(ServerId server) {
    return !hashes.isEmpty() && hashes.contains(hashOf(server.host()));
  }

  private static int hashOf(ServerId host) {
    return Math.floorMod(host.name().hashCode(), HASHES);
  }
}
