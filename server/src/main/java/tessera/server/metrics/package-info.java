/**
 * Exports a server's metrics through the Prometheus client library.
 *
 * <p>The protocol thread only copies its numbers. A thread of this package does the rest.
 */
@NullMarked
package tessera.server.metrics;

import org.jspecify.annotations.NullMarked;
