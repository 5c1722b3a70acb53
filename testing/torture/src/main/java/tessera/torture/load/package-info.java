/**
 * Plays the clients: edits, resends, reads, watches and makes boards through any server, and
 * records all of it. It judges nothing.
 *
 * <p>One thread, the {@link tessera.torture.load.Loop}, owns all state here.
 */
@NullMarked
package tessera.torture.load;

import org.jspecify.annotations.NullMarked;
