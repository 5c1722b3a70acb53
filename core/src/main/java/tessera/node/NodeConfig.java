package tessera.node;

import java.util.List;
import tessera.app.App;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.control.fleet.FleetSettings;
import tessera.group.GroupNodeConfig;
import tessera.group.api.GroupSettings;
import tessera.log.LogSettings;

/**
 * A server's startup configuration. A restart uses the same values, even after the disk was wiped.
 *
 * @param advertised the address at which peers and clients reach it
 * @param seeds the servers that found the cluster and through which others find it; they may
 *     include this one
 * @param secret the cluster's secret, from which the links derive their keys
 * @param apps the kinds of board that clients may create
 * @param heapBytes the size of the heap, which limits what its boards may take
 * @param pinnedCluster an id of the only cluster that it may belong to, or 0 for any
 */
public record NodeConfig(
    ServerId name,
    Address advertised,
    String zone,
    List<Address> seeds,
    byte[] secret,
    List<App> apps,
    LogSettings log,
    GroupSettings groups,
    FleetSettings fleet,
    long heapBytes,
    long pinnedCluster) {
  /** The largest heap that a server takes unless it is told otherwise. */
  private static final long DEFAULT_HEAP_BYTES = 4L << 30;

  public NodeConfig {
    seeds = seeds.stream().distinct().toList();
    apps = List.copyOf(apps);
  }

  public NodeConfig(
      ServerId name,
      Address advertised,
      String zone,
      List<Address> seeds,
      byte[] secret,
      List<App> apps,
      LogSettings log,
      GroupSettings groups) {
    this(name, advertised, zone, seeds, secret, apps, log, groups, FleetSettings.DEFAULT);
  }

  public NodeConfig(
      ServerId name,
      Address advertised,
      String zone,
      List<Address> seeds,
      byte[] secret,
      List<App> apps,
      LogSettings log,
      GroupSettings groups,
      FleetSettings fleet) {
    this(name, advertised, zone, seeds, secret, apps, log, groups, fleet, DEFAULT_HEAP_BYTES, 0);
  }

  /** Returns the settings that the group layer needs. */
  public GroupNodeConfig forGroupNode() {
    return new GroupNodeConfig(name, advertised, secret, log, groups);
  }

  public NodeConfig with(FleetSettings other) {
    return new NodeConfig(
        name, advertised, zone, seeds, secret, apps, log, groups, other, heapBytes, pinnedCluster);
  }

  public NodeConfig withHeap(long bytes) {
    return new NodeConfig(
        name, advertised, zone, seeds, secret, apps, log, groups, fleet, bytes, pinnedCluster);
  }

  public NodeConfig pinnedTo(long cluster) {
    return new NodeConfig(
        name, advertised, zone, seeds, secret, apps, log, groups, fleet, heapBytes, cluster);
  }
}
