/**
 * A test kit for apps. {@link tessera.kit.AppCheck} gives an app random edits, holds and restarts,
 * as a cluster would, and checks each {@link tessera.kit.Rule} after every step. It needs no server
 * and no particular test framework.
 */
@NullMarked
package tessera.kit;

import org.jspecify.annotations.NullMarked;
