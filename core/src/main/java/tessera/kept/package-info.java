/**
 * Kept copies: superseded replicas that were set aside, and may have edits that their board lacks.
 * Each is a read-only board on one server, until an operator deletes it or its board is shown to
 * have all its edits.
 *
 * <p>The server's log is the only record of them, so they need no directory. The protocol thread
 * owns this package, except that it lends a {@link tessera.kept.CopyReplay} to a {@link
 * tessera.kept.Worker} for one step at a time.
 */
@NullMarked
package tessera.kept;

import org.jspecify.annotations.NullMarked;
