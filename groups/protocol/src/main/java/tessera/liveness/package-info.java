/**
 * One failure detector for all of a server's groups. It monitors each neighbour once, however many
 * groups they share. Its verdicts affect how soon a group recovers, but never the correctness of an
 * answer.
 *
 * <p>Everything here runs on the server's event loop.
 */
@NullMarked
package tessera.liveness;

import org.jspecify.annotations.NullMarked;
