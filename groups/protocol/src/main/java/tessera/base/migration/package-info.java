/**
 * What the group layer and the log need only for data from before disk format 11.
 *
 * <p>Nothing here has a thread of its own.
 */
@NullMarked
package tessera.base.migration;

import org.jspecify.annotations.NullMarked;
