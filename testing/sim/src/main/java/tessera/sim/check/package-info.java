/**
 * The checkers, one class for each promise, which verify the events of a simulation.
 *
 * <p>They use the core's plain data types and none of its logic. Each receives every event as it
 * happens, and throws a {@link tessera.sim.check.Violation} at the first one that breaks its
 * promise. {@link tessera.sim.check.Promises} lists them.
 */
@NullMarked
package tessera.sim.check;

import org.jspecify.annotations.NullMarked;
