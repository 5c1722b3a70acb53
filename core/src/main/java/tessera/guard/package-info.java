/**
 * Isolates failures of a user's application. Whatever the application throws, and whatever it had
 * changed by then, the caller gets an {@link tessera.guard.AppFailure} and the state is unchanged.
 *
 * <p>Nothing is copied before an edit. Instead each state has a {@link tessera.guard.ReplayLog},
 * from which it is rebuilt after a failure. The log is replicated state and changes only in the
 * group's delivery order, so every replica fails and recovers in the same way.
 *
 * <p>The built-in apps try each edit on a draft, and run without a guard. The guard is not a
 * sandbox: it does not stop an application that loops forever, fills the heap or reads a clock.
 */
@NullMarked
package tessera.guard;

import org.jspecify.annotations.NullMarked;
