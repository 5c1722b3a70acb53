/** Measures where the time of each edit goes, and keeps the slowest edits for the operator. */
@NullMarked
package tessera.server.gateway.timing;

import org.jspecify.annotations.NullMarked;
