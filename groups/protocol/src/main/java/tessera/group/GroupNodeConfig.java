package tessera.group;

import tessera.base.Address;
import tessera.base.Build;
import tessera.base.ServerId;
import tessera.group.api.GroupSettings;
import tessera.log.LogSettings;

/**
 * The settings of one server. A restart uses the same ones, also after the disk was wiped.
 *
 * @param advertised the address at which the other servers reach this one
 * @param secret the secret that all servers share, from which the links derive their keys
 */
public record GroupNodeConfig(
    ServerId name,
    Address advertised,
    byte[] secret,
    LogSettings log,
    GroupSettings groups,
    Build build) {
  public GroupNodeConfig(
      ServerId name, Address advertised, byte[] secret, LogSettings log, GroupSettings groups) {
    this(name, advertised, secret, log, groups, Build.named(""));
  }

  public GroupNodeConfig on(Build other) {
    return new GroupNodeConfig(name, advertised, secret, log, groups, other);
  }
}
