/**
 * Offers edits when they are due, times them, and checks every answer.
 *
 * <p>Boards are shared out by port among {@code Driver}s. A driver, with its boards, planners and
 * watchers, belongs to one event loop and shares nothing. It alone edits its boards, so it knows
 * what each answer and each final state must be.
 */
@NullMarked
package tessera.bench.load;

import org.jspecify.annotations.NullMarked;
