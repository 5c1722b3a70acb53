/**
 * Keeps the fleet as the directory says it should be, and takes the operator's commands.
 *
 * <p>Founding, moving and deleting boards, and reporting the dead, each compare the mirror with
 * what is, and do what is missing. None keeps anything that matters, so a crash may come anywhere.
 * Looking at the fleet and rescuing a stalled board need no directory.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.control;

import org.jspecify.annotations.NullMarked;
