/**
 * Totally ordered multicast within one view (Isis's ABCAST). The sequencer assigns positions, every
 * member logs them, and an entry is safe once a majority of the roster has synced it. Linearizable
 * reads use a round of read-index messages and no clock.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.order;

import org.jspecify.annotations.NullMarked;
