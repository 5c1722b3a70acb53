/**
 * One segmented, checksummed log for all of a server's groups, with one sync for all that is
 * pending.
 *
 * <p>The server's one thread owns everything here; the disk works beside it.
 */
@NullMarked
package tessera.log;

import org.jspecify.annotations.NullMarked;
