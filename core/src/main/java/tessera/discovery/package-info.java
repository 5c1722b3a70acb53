/**
 * Founds a cluster, joins it, keeps a mirror of its directory, and resolves board names to groups.
 *
 * <p>A fixed number of <em>keepers</em> mirror the whole directory, and receive its edits through a
 * tree. Every other server gets an excerpt from a keeper, and asks a keeper about anything else.
 * Both kinds of mirror are stored on disk, so a server that restarts while the directory is down
 * can still route requests.
 *
 * <p>Everything in this package runs on the server's event loop.
 */
@NullMarked
package tessera.discovery;

import org.jspecify.annotations.NullMarked;
