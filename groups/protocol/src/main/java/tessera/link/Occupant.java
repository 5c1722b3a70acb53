package tessera.link;

import tessera.base.Address;
import tessera.base.ServerId;

/**
 * The server that answered at an address, which may be an alias of the one it advertises.
 *
 * @param founded when its cluster was founded, in seconds, or zero if it did not know
 * @param heardNanos when it answered
 */
public record Occupant(
    ServerId server, long cluster, Address advertised, Claim claim, long founded, long heardNanos) {

  static Occupant of(Hello hello, long nowNanos) {
    return new Occupant(
        hello.sender().server(),
        hello.cluster(),
        hello.advertised(),
        hello.claim(),
        hello.founded(),
        nowNanos);
  }

  static Occupant self(ServerId server, Address advertised) {
    return new Occupant(server, 0, advertised, Claim.NONE, 0, 0);
  }
}
