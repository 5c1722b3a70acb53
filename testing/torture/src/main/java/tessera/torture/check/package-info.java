/**
 * Judges a record against every {@link tessera.torture.check.Promise}.
 *
 * <p>Every answer names a {@code seq}, so no search for a linearization is needed: the servers
 * claim an order, and the rules test that claim. Boards are judged one at a time, each by one
 * thread; only what concerns multi-board edits is kept for the rules that span boards.
 */
@NullMarked
package tessera.torture.check;

import org.jspecify.annotations.NullMarked;
