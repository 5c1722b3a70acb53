/**
 * Decides when a client's edit may start, and refuses the edits that a server has no capacity for.
 *
 * <p>An admitted edit costs work on every replica, and can no longer be refused. Excess load must
 * therefore accumulate in {@link tessera.admission.AdmissionQueue}, and not in the sockets and
 * groups, where it would delay everything and look like a failure. The only signals are how many
 * edits are open, and whether the queue grows. Limits elsewhere in the server bound memory, and are
 * not meant to be reached.
 *
 * <p>Everything here runs on the server's event loop.
 */
@NullMarked
package tessera.admission;

import org.jspecify.annotations.NullMarked;
