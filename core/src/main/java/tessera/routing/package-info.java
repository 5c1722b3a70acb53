/**
 * Lets any server accept any request. The server uses its own replica if it can, and otherwise
 * tries the members of the board's roster one after another.
 *
 * <p>A request is answered once, by its deadline. An edit is reported as refused or invalid only if
 * no attempt can have taken effect. A watch fails over from member to member with no gap and no
 * duplicate. A forwarded request is never forwarded again. Finding a board's roster is the job of
 * {@code tessera.node}.
 *
 * <p>Everything here runs on the server's event loop.
 */
@NullMarked
package tessera.routing;

import org.jspecify.annotations.NullMarked;
