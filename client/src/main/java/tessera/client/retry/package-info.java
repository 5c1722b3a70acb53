/**
 * The client's retry policy: when a request is resent, and how many may be.
 *
 * <p>{@link tessera.client.retry.Backoff} spaces one request's attempts. {@link
 * tessera.client.retry.SendWindow} limits one session's unordered edits to one board. {@link
 * tessera.client.retry.RetryBudget} limits all of a session's resends. A resend passes them in that
 * order.
 *
 * <p>These classes do no I/O, read no clock and belong to one thread, so that a simulator can run
 * the same policy as the client. They are public for that reason only.
 */
@NullMarked
package tessera.client.retry;

import org.jspecify.annotations.NullMarked;
