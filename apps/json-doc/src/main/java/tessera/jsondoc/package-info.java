/**
 * The app named {@code json}: any JSON document, edited with JSON Patch (RFC 6902).
 *
 * <p>A {@link tessera.jsondoc.Value} is immutable, and shares all that an edit left alone with its
 * predecessor. So a rejected patch needs no undoing, {@code copy} and {@code move} cost the same
 * for any value, and each operation pays only for the logarithms of the containers on its path.
 * Holds are locks on paths. {@code docs/hashes.md} defines the hash.
 */
@NullMarked
package tessera.jsondoc;

import org.jspecify.annotations.NullMarked;
