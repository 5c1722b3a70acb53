/** The entry point of {@code ./tessera}. */
@NullMarked
package tessera.server;

import org.jspecify.annotations.NullMarked;
