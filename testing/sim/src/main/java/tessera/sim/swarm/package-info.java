/**
 * Randomised simulations. A seed determines a {@link tessera.sim.swarm.Swarm}, which says what
 * fleet to build and which faults to use. Clients send requests while the faults are active, and
 * afterwards the fleet must recover.
 *
 * <p>Each run is confined to one thread, and runs share nothing.
 */
@NullMarked
package tessera.sim.swarm;

import org.jspecify.annotations.NullMarked;
