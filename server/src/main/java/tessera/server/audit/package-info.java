/**
 * Records who asked for each administrative action, and when.
 *
 * <p>Each run of a server appends to a <em>journal</em> of its own, and no other server ever writes
 * to that journal. Every copy of a journal is therefore a prefix of the original, and copies are
 * repaired by comparing lengths. No quorum is needed, so actions are recorded even while the
 * directory and every board have lost their majorities.
 *
 * <p>The protocol thread owns everything here but {@link JournalFiles}, which has its own thread.
 */
@NullMarked
package tessera.server.audit;

import org.jspecify.annotations.NullMarked;
