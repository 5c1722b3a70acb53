/**
 * Passes presence, such as cursor positions and drags, between the people on a board.
 *
 * <p>Unlike an edit, a presence update is never logged or ordered, and it is dropped under load
 * because a newer one will follow. No server stores presence. Clients resend their own periodically
 * and expire those who stop.
 *
 * <p>A server with a participant on a board <em>listens</em> at every server in the board's roster,
 * and <em>offers</em> each update to just one of them, which relays it. Servers therefore need not
 * agree on which is the relay, and a relay's failure loses only what was sent before it was
 * detected. A board with no participants costs nothing.
 *
 * <p>Everything here runs on the server's event loop.
 */
@NullMarked
package tessera.presence;

import org.jspecify.annotations.NullMarked;
