/**
 * The interfaces that an application implements in order to be replicated: an {@link
 * tessera.app.App} and its {@link tessera.app.State}.
 *
 * <p>Every replica receives the same edits in the same order, so an application must be a
 * deterministic function of them. It must not use a clock, randomness, I/O, or an iteration order
 * that depends on identity hashes. All JSON here is UTF-8. Only one thread at a time uses a state.
 */
@NullMarked
package tessera.app;

import org.jspecify.annotations.NullMarked;
