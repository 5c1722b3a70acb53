/**
 * The durable state of one replica: its copy of the group's order, its promises, and the tombstone
 * that it leaves when it is removed. The messages that it has multicast and not yet delivered are
 * kept here too, in memory.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.store;

import org.jspecify.annotations.NullMarked;
