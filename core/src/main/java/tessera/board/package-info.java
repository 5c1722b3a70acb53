/**
 * Implements a board on top of a process group: an application's state that is edited exactly once
 * per request, read and watched.
 *
 * <p>The replicated state is the {@link tessera.board.machine.BoardStateMachine}, which changes
 * only when the group delivers a {@link tessera.board.machine.BoardMessage}. Everything else here
 * is local to one replica: the {@link tessera.board.EditHandler} and {@link
 * tessera.board.ReadHandler} that wait for the group, the {@link tessera.board.history.EditHistory}
 * on its disk, and its {@link tessera.board.history.BoardWatchers}. {@link tessera.board.Board}
 * connects them. An idle board has no timer and sends nothing.
 *
 * <p>An edit of several boards takes three steps, each a message in one board's own order. The
 * other boards <em>hold</em> their parts and vote ({@link tessera.board.machine.TimestampQueue});
 * the first board by name <em>decides</em> ({@link tessera.board.machine.DecisionTable}); and all
 * <em>apply</em> it in the order of Skeen's timestamps. A {@link
 * tessera.board.multiboard.CommitCoordinator} drives one attempt, and each board's {@link
 * tessera.board.multiboard.InDoubtResolver} finishes the attempts whose coordinator failed.
 *
 * <p>The server's protocol thread owns everything here.
 */
@NullMarked
package tessera.board;

import org.jspecify.annotations.NullMarked;
