/**
 * Runs hundreds of production servers under Harborline's peak, to show what grows with the fleet.
 *
 * <p>The swarm looks at a few servers through a microscope. This looks at many from afar: time goes
 * in ticks, so that servers can run on several threads, and the only checks are those that cost a
 * few instructions an edit. A run depends on its seed, and not on the number of threads.
 *
 * <p>Within a tick each {@code BoardStateMachine} belongs to one thread. Between ticks all belongs
 * to the caller's, and that is when clients act.
 */
@NullMarked
package tessera.sim.scale;

import org.jspecify.annotations.NullMarked;
