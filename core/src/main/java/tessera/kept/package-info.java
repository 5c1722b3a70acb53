/**
 * Kept copies: superseded replicas that were set aside, and may have edits that their board lacks.
 * Each is a read-only board on three servers, until an operator deletes it or its board is shown to
 * have all its edits.
 *
 * <p>A copy never changes, so its servers need no group: each has the same bytes, and reads them
 * without asking anybody. The directory only tells them of each other. The protocol thread owns
 * this package, except that it lends a {@link tessera.kept.CopyReplay} to a {@link
 * tessera.board.history.Replayer} for one step at a time.
 */
@NullMarked
package tessera.kept;

import org.jspecify.annotations.NullMarked;
