package tessera.link;

import tessera.base.Address;
import tessera.base.ServerId;

/**
 * The server that answered at an address, which may be an alias of the one it advertises.
 *
 * @param heardNanos when it answered
 */
public record Occupant(
    ServerId server,
    long cluster,
    Address advertised,
    Claim claim,
    ClusterFacts facts,
    long heardNanos) {

  static Occupant of(Hello hello, long nowNanos) {
    return new Occupant(
        hello.sender().server(),
        hello.cluster(),
        hello.advertised(),
        hello.claim(),
        hello.facts(),
        nowNanos);
  }

  static Occupant self(ServerId server, Address advertised) {
    return new Occupant(server, 0, advertised, Claim.NONE, ClusterFacts.NONE, 0);
  }
}
