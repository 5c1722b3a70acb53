/**
 * The deterministic simulator, which runs production servers under faults and checks every promise.
 *
 * <p>From the bottom up: {@code check} holds the checkers, {@code world} simulates networks, disks
 * and time, {@code fleet} assembles servers and clients for scenarios, and {@code swarm} generates
 * random scenarios from a seed. {@code scale} measures fleets of hundreds of servers.
 */
@NullMarked
package tessera.sim;

import org.jspecify.annotations.NullMarked;
