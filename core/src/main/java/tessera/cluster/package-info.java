/**
 * Makes a server part of its cluster: founding it, joining it, and keeping a mirror of its
 * directory.
 *
 * <p>Mirrors are fed along a tree, so no server's steady traffic or links grow with the fleet, and
 * are kept on disk, so that a server that restarts while the directory is down still knows its way.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.cluster;

import org.jspecify.annotations.NullMarked;
