/**
 * Passes cursors and drags between the people on a board.
 *
 * <p>Presence is the opposite of an edit: never logged, never ordered, and dropped at the first
 * sign of pressure, since a newer word is always on its way. No server keeps it. Clients repeat
 * themselves, and forget those who don't.
 *
 * <p>A server with a seat on a board <em>listens</em> at every server of the board's roster, and
 * <em>offers</em> each word to just one of them, which relays it. So servers need not agree on who
 * the relay is, and a relay's death loses only what was sent before it was noticed. A board on
 * which nobody has a seat costs nothing.
 *
 * <p>The node's thread owns everything here.
 */
@NullMarked
package tessera.presence;

import org.jspecify.annotations.NullMarked;
