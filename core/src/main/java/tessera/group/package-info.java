/**
 * Virtually synchronous process groups with totally ordered, durable multicast.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.group;

import org.jspecify.annotations.NullMarked;
