/**
 * Runs hundreds of production servers under Harborline's peak load, to show which costs grow with
 * the size of the fleet.
 *
 * <p>The swarm simulation checks a few servers in detail. This one gives up detail for size: time
 * advances in ticks, so that servers can run on several threads, and it makes only the checks that
 * cost a few instructions per edit. A run depends on its seed, and not on the number of threads.
 *
 * <p>Within a tick, each {@link tessera.sim.scale.SimulatedMachine} is confined to one thread.
 * Between ticks the calling thread owns everything, and that is when clients act.
 */
@NullMarked
package tessera.sim.scale;

import org.jspecify.annotations.NullMarked;
