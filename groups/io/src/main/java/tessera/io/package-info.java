/**
 * Runs process groups on real sockets and files. {@link tessera.io.GroupServer} is the entry point
 * of the library, and {@code groups/README.md} is its guide.
 *
 * <p>One thread runs the event loop and owns all protocol state. Other threads wait for the disk,
 * for DNS and for room in the socket, and hand their results to that loop.
 */
@NullMarked
package tessera.io;

import org.jspecify.annotations.NullMarked;
