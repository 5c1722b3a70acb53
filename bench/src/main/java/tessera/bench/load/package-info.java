/**
 * Sends edits on schedule, measures their latency, and checks every answer.
 *
 * <p>Boards are divided among {@code Driver}s by port. A driver, with its boards, planners and
 * watchers, runs on one event loop and shares nothing. It is the only writer of its boards, so it
 * knows what each answer and each final state must be.
 */
@NullMarked
package tessera.bench.load;

import org.jspecify.annotations.NullMarked;
