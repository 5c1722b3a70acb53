/**
 * One failure detector for all of a server's groups: it judges each neighbour once, however many
 * boards they share. Its verdicts decide how soon a group recovers, and never what it answers.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.liveness;

import org.jspecify.annotations.NullMarked;
