/**
 * Connects a {@code Node} to the event loop of the group library: the queue in which edits wait to
 * be admitted, the pacing of threads under load, and the lock on the data folder.
 */
@NullMarked
package tessera.server.runtime;

import org.jspecify.annotations.NullMarked;
