/**
 * Makes a board of a group: an application's state, edited exactly once, read and watched.
 *
 * <p>What replicas agree on is the {@link tessera.board.Machine}, which changes only when the group
 * delivers a {@link tessera.board.Message}. Everything else here belongs to one replica: the {@link
 * tessera.board.Edits} and {@link tessera.board.Reads} that wait for the group, the {@link
 * tessera.board.History} on its disk, and its {@link tessera.board.Watchers}. {@link
 * tessera.board.Board} joins them. An idle board has no timer and sends nothing.
 *
 * <p>An edit of several boards takes three steps, each a message in one board's own order. The
 * other boards <em>hold</em> their parts and vote ({@link tessera.board.Claims}); the first board
 * by name <em>decides</em> ({@link tessera.board.Decisions}); and all <em>apply</em> it in the
 * order of Skeen's timestamps. A {@link tessera.board.Coordination} drives one attempt, and each
 * board's {@link tessera.board.Vigil} finishes those whose driver was lost.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.board;

import org.jspecify.annotations.NullMarked;
