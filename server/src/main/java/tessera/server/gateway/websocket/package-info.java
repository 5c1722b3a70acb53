/**
 * The WebSocket API: frames, watches and presence. The event loop of a connection owns its
 * handlers.
 */
@NullMarked
package tessera.server.gateway.websocket;

import org.jspecify.annotations.NullMarked;
