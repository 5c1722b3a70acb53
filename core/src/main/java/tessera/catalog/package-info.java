/**
 * What users know of the boards as a whole: their labels, and deletion that can be undone.
 *
 * <p>A board's {@link tessera.api.BoardMarks} are part of its own replicated state, so a deleted
 * board is repaired, moved and backed up like any other. {@link tessera.catalog.Catalog} is the
 * entry point.
 *
 * <p>A lane's protocol thread owns everything here.
 */
@NullMarked
package tessera.catalog;

import org.jspecify.annotations.NullMarked;
