/**
 * The directory: the replicated record of the fleet's servers, and of each board's current and
 * target roster.
 *
 * <p>The directory is an ordinary application on an ordinary board. It runs in group 0, initially
 * on the seeds. Every server keeps a {@link tessera.directory.DirectoryMirror} of it, whole or as
 * an excerpt, which may be stale but never moves backwards. The directory holds only the intended
 * placement, so neither edits nor failovers wait for it.
 *
 * <p>All placement decisions are made inside its state machine. {@code CellAssignment} divides the
 * servers into cells, {@code Placement} chooses a new board's roster, and {@code RebalancePlanner}
 * chooses later rosters.
 *
 * <p>Nothing in this package sends messages or blocks. It runs on the server's event loop.
 */
@NullMarked
package tessera.directory;

import org.jspecify.annotations.NullMarked;
