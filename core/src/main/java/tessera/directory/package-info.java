/**
 * The fleet's directory: its servers, each board's roster, and where that should go next.
 *
 * <p>The directory is an ordinary application on an ordinary board, in group 0, at first on the
 * seeds. Every server keeps a {@link tessera.directory.DirectoryMirror} of it, whole or as an
 * excerpt, which may be old but never goes back. It holds the intent only: no edit and no failover
 * waits for it.
 *
 * <p>Every choice of servers is made here, inside the state machine: {@code CellAssignment} divides
 * them into cells, {@code Placement} gives a new board its roster, and {@code RebalancePlanner} its
 * next one.
 *
 * <p>Nothing here sends or waits. The server's one thread owns everything.
 */
@NullMarked
package tessera.directory;

import org.jspecify.annotations.NullMarked;
