/**
 * Random simulations. A seed draws a {@link tessera.sim.swarm.Swarm}, which says what fleet to
 * build and which faults to use; clients work while the faults last; and then the fleet must
 * recover.
 *
 * <p>One thread owns each run, and runs share nothing.
 */
@NullMarked
package tessera.sim.swarm;

import org.jspecify.annotations.NullMarked;
