/**
 * Makes a board of a group: an application's state, edited exactly once, read and watched.
 *
 * <p>What replicas agree on is the {@link tessera.board.Machine}, which changes only when the group
 * delivers a {@link tessera.board.Message}. Everything else here belongs to one replica: the {@link
 * tessera.board.Edits} and {@link tessera.board.Reads} that wait for the group, the {@link
 * tessera.board.History} on its disk, and its {@link tessera.board.Watchers}. {@link
 * tessera.board.Board} joins them. An idle board has no timer and sends nothing.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.board;

import org.jspecify.annotations.NullMarked;
