/**
 * Makes a board of a group: an application's state, edited exactly once, read and watched.
 *
 * <p>What replicas agree on is the {@link tessera.board.machine.BoardStateMachine}, which changes
 * only when the group delivers a {@link tessera.board.machine.BoardMessage}. Everything else here
 * belongs to one replica: the {@link tessera.board.EditHandler} and {@link
 * tessera.board.ReadHandler} that wait for the group, the {@link tessera.board.history.EditHistory}
 * on its disk, and its {@link tessera.board.history.BoardWatchers}. {@link tessera.board.Board}
 * joins them. An idle board has no timer and sends nothing.
 *
 * <p>An edit of several boards takes three steps, each a message in one board's own order. The
 * other boards <em>hold</em> their parts and vote ({@link tessera.board.machine.TimestampQueue});
 * the first board by name <em>decides</em> ({@link tessera.board.machine.DecisionTable}); and all
 * <em>apply</em> it in the order of Skeen's timestamps. A {@link
 * tessera.board.multiboard.CommitCoordinator} drives one attempt, and each board's {@link
 * tessera.board.multiboard.InDoubtResolver} finishes those whose driver was lost.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.board;

import org.jspecify.annotations.NullMarked;
