/**
 * The core's whole view of the world: a network, a disk and a clock. The server implements them
 * with sockets and files, and the simulator with faults. Nothing else in the core does IO.
 *
 * <p>Every call and every callback here happens on the one thread that owns the server's state.
 */
@NullMarked
package tessera.runtime;

import org.jspecify.annotations.NullMarked;
