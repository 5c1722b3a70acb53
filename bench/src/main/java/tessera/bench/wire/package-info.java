/**
 * Reads JSON and frames WebSocket messages with little allocation, so that one machine can play
 * thousands of planners.
 *
 * <p>These classes do no I/O and belong to one thread.
 */
@NullMarked
package tessera.bench.wire;

import org.jspecify.annotations.NullMarked;
