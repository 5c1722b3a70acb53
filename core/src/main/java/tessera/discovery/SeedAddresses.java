package tessera.discovery;

import java.util.List;
import tessera.base.Address;

/**
 * What one entry in the list of seeds stands for. A host name may have an address for each of
 * several servers, and each server may have both an IPv4 and an IPv6 address.
 *
 * @param all the addresses to greet, of which there is at least one
 * @param hosts how many different servers they should lead to
 */
public record SeedAddresses(List<Address> all, int hosts) {
  /** The directory keeps the number of replicas that it was founded with. */
  private static final int FEWEST_FOUNDERS = 3;

  public static SeedAddresses of(Address only) {
    return new SeedAddresses(List.of(only), 1);
  }

  /**
   * Returns whether this many of its servers may found a cluster. A name may list machines that
   * have yet to start, so not all are needed. But two parts of its servers must not found one each.
   */
  boolean canBeFoundedBy(int servers) {
    return servers >= Math.min(hosts, Math.max(FEWEST_FOUNDERS, hosts / 2 + 1));
  }
}
