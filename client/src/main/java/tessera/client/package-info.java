/**
 * The Java client. Start at {@link tessera.client.TesseraClient} and {@link
 * tessera.client.Session}.
 *
 * <p>A session's internals run on one thread, and do all their I/O through an {@code Environment}.
 * Each request is a {@code RetryingRequest}, which fails over between servers until it gets a final
 * answer. It is an {@code EditSubmission}, a {@code Query} or a {@code Subscription}. A {@code
 * ServerLink} is one connection, and detects when its server falls silent. The {@code
 * RoutingTable}, which knows where boards are, is shared between sessions and threads, and each
 * session has its own {@code SessionRoutes}. The retry policy is in {@link tessera.client.retry}.
 */
@NullMarked
package tessera.client;

import org.jspecify.annotations.NullMarked;
