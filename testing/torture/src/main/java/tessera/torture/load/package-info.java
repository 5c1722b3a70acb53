/**
 * Simulates the clients: it edits, resends, reads, watches and creates boards through any server,
 * and records all of it. It checks nothing.
 *
 * <p>One thread, the {@link tessera.torture.load.Loop}, owns all state here.
 */
@NullMarked
package tessera.torture.load;

import org.jspecify.annotations.NullMarked;
