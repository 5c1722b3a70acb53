/**
 * The replicated state of a board: the application's state, the table that makes edits apply at
 * most once, and the holds and decisions of multi-board edits. It changes only when the group
 * delivers a message, so it is the same on every replica.
 */
@NullMarked
package tessera.board.machine;

import org.jspecify.annotations.NullMarked;
