/**
 * Basic types that every layer uses: server identities, the binary encoding, metrics and
 * assertions.
 */
@NullMarked
package tessera.base;

import org.jspecify.annotations.NullMarked;
