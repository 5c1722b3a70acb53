/**
 * What users know of the boards as a whole: their labels, deletion that can be undone, the listing,
 * the feed of changes, and search.
 *
 * <p>A board's {@link tessera.api.BoardMarks} are part of its own replicated state, so a deleted
 * board is repaired, moved and backed up like any other. {@link tessera.catalog.Catalog} is the
 * entry point.
 *
 * <p>The last three begin with a survey of the boards' heads, which a keeper makes for all who ask
 * ({@link tessera.catalog.HeadKeeper}). A head only says which boards are worth asking, so a stale
 * one can delay an event but never lose or falsify one. Nothing here runs while nobody asks.
 *
 * <p>A lane's protocol thread owns everything here.
 */
@NullMarked
package tessera.catalog;

import org.jspecify.annotations.NullMarked;
