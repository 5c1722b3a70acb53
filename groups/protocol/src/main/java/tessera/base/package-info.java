/** The vocabulary that every layer shares: names, encodings, counters and invariants. */
@NullMarked
package tessera.base;

import org.jspecify.annotations.NullMarked;
