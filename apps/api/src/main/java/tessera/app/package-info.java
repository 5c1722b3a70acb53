/**
 * What an application implements in order to be replicated: an {@link tessera.app.App} and its
 * {@link tessera.app.State}.
 *
 * <p>Every replica is given the same edits in the same order, so an application must be a pure
 * function of them: no clock, no randomness, no IO, and no order that depends on identity hashes.
 * All JSON here is UTF-8. One thread at a time uses a state.
 */
@NullMarked
package tessera.app;

import org.jspecify.annotations.NullMarked;
