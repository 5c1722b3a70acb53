/**
 * Joins the packages below it into one replica, and holds all of a server's replicas. It dispatches
 * messages and decides nothing.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.replica;

import org.jspecify.annotations.NullMarked;
