/**
 * The HTTP API and the static files of the page. The event loop of a connection owns its handlers.
 */
@NullMarked
package tessera.server.gateway.http;

import org.jspecify.annotations.NullMarked;
