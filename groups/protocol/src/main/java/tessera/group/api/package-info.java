/**
 * The types that a program uses to work with a group: the {@link tessera.group.api.Application}
 * that it implements, the {@link tessera.group.api.Group} that it calls, and views and rosters.
 * Code outside the group layer uses only this package and the entry points in {@code
 * tessera.group}.
 */
@NullMarked
package tessera.group.api;

import org.jspecify.annotations.NullMarked;
