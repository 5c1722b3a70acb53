/**
 * One encrypted link to each peer, shared by all of a server's groups.
 *
 * <p>A <em>session</em> joins two incarnations and lasts as long as both do. Within it each stream
 * is reliable and in order, and streams do not wait for each other.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.link;

import org.jspecify.annotations.NullMarked;
