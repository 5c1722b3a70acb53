/**
 * Parses the JSON of requests and writes the JSON of answers and events, for HTTP and WebSocket
 * alike.
 */
@NullMarked
package tessera.server.gateway.json;

import org.jspecify.annotations.NullMarked;
