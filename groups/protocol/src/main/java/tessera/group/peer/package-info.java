/**
 * What a replica knows of the other servers of its group, and what it has yet to send them. The
 * messages of many groups to one server are batched, so a failure costs datagrams per server and
 * not per group.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.peer;

import org.jspecify.annotations.NullMarked;
