/**
 * The control plane, which brings the fleet into line with the directory and executes operators'
 * commands.
 *
 * <p>From the bottom up, {@code fleet} has the reconcilers, {@code survey} finds out the state of
 * the servers, {@code recovery} deals with lost majorities, and {@code admin} dispatches the
 * commands.
 *
 * <p>Everything in this package runs on the server's event loop.
 */
@NullMarked
package tessera.control;

import org.jspecify.annotations.NullMarked;
