/**
 * Records the edits that one replica has applied, and streams them to its watchers. Nothing here is
 * replicated state.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.board.history;

import org.jspecify.annotations.NullMarked;
