/**
 * One complete server, apart from its sockets and files. {@link tessera.node.Node} wires the layers
 * together and exposes them as a {@link tessera.api.Service}.
 *
 * <p>The rest of the package dispatches clients' requests. Joining the cluster belongs to {@code
 * tessera.discovery}, and creating and moving boards to {@code tessera.control}.
 *
 * <p>A node is confined to one thread.
 */
@NullMarked
package tessera.node;

import org.jspecify.annotations.NullMarked;
