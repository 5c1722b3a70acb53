/**
 * Brings the fleet into line with the directory: founds, moves and deletes boards, and reports
 * failed and full servers.
 *
 * <p>Each component is a reconciler, which compares the mirror with the actual state and does what
 * is missing. None holds essential state, so a crash at any point is safe.
 */
@NullMarked
package tessera.control.fleet;

import org.jspecify.annotations.NullMarked;
