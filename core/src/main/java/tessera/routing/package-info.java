/**
 * Lets any server take any request: it serves from its own replica if it can, and otherwise asks
 * the board's roster, one member after another.
 *
 * <p>A request is answered once, by its deadline. An edit is called refused or invalid only if no
 * attempt can have taken effect. A watch moves from member to member with no gap and no repeat. A
 * forwarded request is never forwarded again. Finding a board's roster belongs to {@code
 * tessera.node}.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.routing;

import org.jspecify.annotations.NullMarked;
