/**
 * The promises, one class each, as judges of what a simulation observes.
 *
 * <p>They use the core's plain data types and none of its logic. Each is told of every event as it
 * happens, and throws a {@link tessera.sim.check.Violation} at the first that breaks its promise.
 * {@link tessera.sim.check.Promises} lists them.
 */
@NullMarked
package tessera.sim.check;

import org.jspecify.annotations.NullMarked;
