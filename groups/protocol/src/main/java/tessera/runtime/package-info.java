/**
 * The protocol's only interfaces to the outside world: a network, a disk and a clock. A real server
 * implements them with sockets and files, and the simulator with models that inject faults. The
 * protocol code does no other I/O.
 *
 * <p>Every call and every callback here happens on the event loop, the one thread that owns the
 * server's state.
 */
@NullMarked
package tessera.runtime;

import org.jspecify.annotations.NullMarked;
