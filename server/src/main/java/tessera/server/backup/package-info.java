/**
 * The file and network I/O for {@link tessera.backup}, and the checks of {@code ./tessera verify}.
 * All of it runs in the operator's command, and none in a server.
 */
@NullMarked
package tessera.server.backup;

import org.jspecify.annotations.NullMarked;
