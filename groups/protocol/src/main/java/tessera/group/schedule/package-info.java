/**
 * Decides when each replica gets processor time, and limits the work and memory that all of a
 * server's groups use together. One failure disturbs thousands of groups, so the groups that a
 * client is waiting for go first.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.schedule;

import org.jspecify.annotations.NullMarked;
