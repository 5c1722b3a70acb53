/**
 * The real world for one {@code Node}: a thread that takes turns, a UDP socket, and a locked data
 * folder. The simulator stands in for exactly this.
 */
@NullMarked
package tessera.server.runtime;

import org.jspecify.annotations.NullMarked;
