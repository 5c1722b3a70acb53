/**
 * The deterministic simulator, which runs production servers under faults and checks every promise.
 *
 * <p>Bottom up: {@code check} judges, {@code world} stands in for networks, disks and time, {@code
 * fleet} joins servers and clients for scenarios, and {@code swarm} makes random ones from a seed.
 */
@NullMarked
package tessera.sim;

import org.jspecify.annotations.NullMarked;
