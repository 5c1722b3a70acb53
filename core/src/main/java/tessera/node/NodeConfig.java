package tessera.node;

import java.util.List;
import tessera.app.App;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.fleet.FleetSettings;
import tessera.group.GroupSettings;
import tessera.log.LogSettings;

/**
 * What a server is started with. A restart uses the same, also after its disk was wiped.
 *
 * @param advertised where peers and clients reach it
 * @param seeds the servers that found the cluster, and that others find it by; they may include
 *     this one
 * @param secret the cluster's secret, from which the links derive their keys
 * @param apps the kinds of board that clients may make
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
    FleetSettings fleet) {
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

  public NodeConfig with(FleetSettings other) {
    return new NodeConfig(name, advertised, zone, seeds, secret, apps, log, groups, other);
  }
}
