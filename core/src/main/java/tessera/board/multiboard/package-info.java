/**
 * Drives the atomic commit of an edit that names several boards. The coordinator collects votes and
 * announces the decision, each participant puts the steps into its board's order, and a participant
 * that hears no decision asks for it. The votes and decisions themselves are replicated state, in
 * {@code tessera.board.machine}.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.board.multiboard;

import org.jspecify.annotations.NullMarked;
