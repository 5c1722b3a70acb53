/**
 * The public API: HTTP and WebSocket in, {@link tessera.api.Service} out.
 *
 * <p>Everything that can be decided without a board (syntax, sizes, tokens, rights) is decided
 * here, on the gateway's own event loops, so bad input costs the protocol nothing. A connection
 * belongs to one loop. Its requests cross to the protocol's thread through a {@link
 * tessera.server.gateway.connection.ServiceBridge}, which brings answers and events back a turn's
 * worth at a time. The loop answers for the service if that is late: see {@link
 * tessera.server.gateway.connection.PendingCall}.
 */
@NullMarked
package tessera.server.gateway;

import org.jspecify.annotations.NullMarked;
