/**
 * Runs an application that may fail. Whatever it throws, and whatever it had changed by then, the
 * caller gets an {@link tessera.guard.AppFailure} and finds the state as it was.
 *
 * <p>Nothing is copied before an edit. A state is instead kept as a {@link tessera.guard.ReplayLog}
 * too, from which it is made again after a failure. The recipe is replicated state and changes only
 * in the group's order, so every replica fails and recovers alike.
 *
 * <p>The built-in apps try each edit on a draft, and run without a guard. This is no sandbox: it
 * does not stop an application that loops for ever, fills the heap or reads a clock.
 */
@NullMarked
package tessera.guard;

import org.jspecify.annotations.NullMarked;
