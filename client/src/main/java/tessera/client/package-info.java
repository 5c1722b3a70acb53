/**
 * The Java client. Start at {@link tessera.client.TesseraClient} and {@link
 * tessera.client.Session}.
 *
 * <p>Under a session lies a core that touches the world only through an {@code Environment}, and
 * that one thread owns. Each request is an {@code RetryingRequest}, which goes from server to
 * server until it has an answer worth keeping: a {@code Submission} of an edit, a {@code Query}, or
 * a {@code Subscription}. A {@code Link} is one connection, and notices when its server falls
 * silent. Only the {@code Fleet}, which knows where boards are, is shared between sessions and
 * threads.
 */
@NullMarked
package tessera.client;

import org.jspecify.annotations.NullMarked;
