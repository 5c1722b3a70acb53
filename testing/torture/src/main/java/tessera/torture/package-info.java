/**
 * The {@code tessera torture} command: loads real servers while they fail, records what happened,
 * and checks the record against {@code testing/torture/promises.md}.
 *
 * <p>This module was written from the promises alone and sees a server only as a client does.
 */
@NullMarked
package tessera.torture;

import org.jspecify.annotations.NullMarked;
