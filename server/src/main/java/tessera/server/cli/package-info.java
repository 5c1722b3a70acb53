/** The commands of {@code ./tessera}, and the wiring of one server process. */
@NullMarked
package tessera.server.cli;

import org.jspecify.annotations.NullMarked;
