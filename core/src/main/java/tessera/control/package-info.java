/**
 * The control plane, which brings the fleet into line with the directory and executes operators'
 * commands.
 *
 * <p>The components that found, move and delete boards, and that report failed servers, are
 * reconcilers: each compares the mirror with the actual state and does what is missing. None holds
 * essential state, so a crash at any point is safe. Fleet status and the recovery of a stalled
 * board work even when the directory is down.
 *
 * <p>Everything in this package runs on the server's event loop.
 */
@NullMarked
package tessera.control;

import org.jspecify.annotations.NullMarked;
