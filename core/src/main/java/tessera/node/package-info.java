/**
 * One whole server, without its sockets and files: {@link tessera.node.Node} wires the layers
 * together and offers them as a {@link tessera.api.Service}.
 *
 * <p>The rest of the package takes a client's request from a board's name to its answer. Joining
 * the cluster belongs to {@code tessera.cluster}, and making and moving boards to {@code
 * tessera.fleet}.
 *
 * <p>One thread owns a node.
 */
@NullMarked
package tessera.node;

import org.jspecify.annotations.NullMarked;
