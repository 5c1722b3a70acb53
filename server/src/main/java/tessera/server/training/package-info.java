/**
 * The programs behind {@code ./tessera prepare}, which shows the JVM a server's work in advance.
 * The launcher's {@code caches.sh} runs them. Nothing here runs in a real server.
 */
@NullMarked
package tessera.server.training;

import org.jspecify.annotations.NullMarked;
