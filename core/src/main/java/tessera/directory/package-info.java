/**
 * The fleet's directory: its servers, and each board's intended roster.
 *
 * <p>The directory is an ordinary application on an ordinary board, in group 0 on the seeds. Every
 * server keeps a {@link tessera.directory.Mirror} of it, which may be old but never goes back. It
 * holds the intent only: no edit and no failover waits for it.
 *
 * <p>Nothing here sends or waits. The server's one thread owns everything.
 */
@NullMarked
package tessera.directory;

import org.jspecify.annotations.NullMarked;
