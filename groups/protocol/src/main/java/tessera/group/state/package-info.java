/**
 * Delivers safe entries to the application, checkpoints its state, and transfers that state to
 * members that are behind. Replicas compare state hashes, and no state is written or sent until a
 * second member has had the same hash.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.state;

import org.jspecify.annotations.NullMarked;
