/**
 * One complete server, apart from its sockets and files. Each {@link tessera.node.Lane} wires the
 * layers together for one thread, and exposes them as a {@link tessera.api.Service}. What a server
 * does only once is in its {@code Host}, which no edit passes.
 *
 * <p>The rest of the package dispatches clients' requests. Joining the cluster belongs to {@code
 * tessera.discovery}, and creating and moving boards to {@code tessera.control}.
 *
 * <p>A lane is confined to one thread.
 */
@NullMarked
package tessera.node;

import org.jspecify.annotations.NullMarked;
