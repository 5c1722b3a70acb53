/**
 * Lets a board or the directory go on after it has lost its majority, and brings returning servers
 * back into the fleet.
 *
 * <p>Only an operator's command gives up a server. These commands work even when the directory is
 * down.
 */
@NullMarked
package tessera.control.recovery;

import org.jspecify.annotations.NullMarked;
