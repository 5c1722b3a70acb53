/**
 * The public API. It translates HTTP and WebSocket requests into calls of {@link
 * tessera.api.Service}.
 *
 * <p>Everything that can be checked without a board (syntax, sizes, tokens, rights) is checked
 * here, on the gateway's own event loops, so bad input costs the protocol thread nothing. A
 * connection belongs to one loop. Its requests cross to the protocol thread through a {@link
 * tessera.server.gateway.connection.ServiceBridge}, which returns answers and events in one batch
 * per turn. If the service is late, the loop answers in its place: see {@link
 * tessera.server.gateway.connection.PendingCall}.
 */
@NullMarked
package tessera.server.gateway;

import org.jspecify.annotations.NullMarked;
