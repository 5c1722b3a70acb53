/**
 * Makes a server part of its cluster: founding it, joining it, and keeping a mirror of its
 * directory.
 *
 * <p>A fixed number of <em>keepers</em> mirror it whole, and are fed along a tree. Any other server
 * has an excerpt from a keeper, and refers to one for the rest. Both are kept on disk, so that a
 * server that restarts while the directory is down still knows its way.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.discovery;

import org.jspecify.annotations.NullMarked;
