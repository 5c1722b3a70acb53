/**
 * The command {@code ./tessera dev}: a local cluster of server processes, with demo boards and
 * simulated planners.
 */
@NullMarked
package tessera.server.cli.dev;

import org.jspecify.annotations.NullMarked;
