/**
 * One whole server, without its sockets and files: {@link tessera.node.Node} wires the layers
 * together and offers them as a {@link tessera.api.Service}.
 *
 * <p>The rest of the package ties a server to the directory: founding the cluster, joining it,
 * founding boards, and finding a board by its name. Each of these compares the mirror with what
 * should be, and does what is missing, so it does not matter where a crash interrupts them.
 *
 * <p>One thread owns a node.
 */
@NullMarked
package tessera.node;

import org.jspecify.annotations.NullMarked;
