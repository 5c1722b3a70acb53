/**
 * Reads JSON and frames WebSocket messages, with little allocation.
 *
 * <p>These classes do no I/O and belong to one thread. They are public only so that the load
 * generator can use them too.
 */
@NullMarked
package tessera.client.wire;

import org.jspecify.annotations.NullMarked;
