/**
 * What HTTP and WebSocket connections share: validating requests, passing them to the protocol
 * thread, timeouts, TLS, and limits on memory. Unless a class says otherwise, one of Netty's event
 * loops owns each object.
 */
@NullMarked
package tessera.server.gateway.connection;

import org.jspecify.annotations.NullMarked;
