/**
 * The app named {@code json}: any JSON document, edited with JSON Patch (RFC 6902).
 *
 * <p>A {@link tessera.jsondoc.Value} is a persistent data structure: it is immutable, and shares
 * every unchanged part with its predecessor. A rejected patch therefore needs no rollback, {@code
 * copy} and {@code move} cost the same for any value, and each operation takes time logarithmic in
 * the size of each container on its path. Holds are locks on paths. {@code docs/hashes.md} defines
 * the hash.
 */
@NullMarked
package tessera.jsondoc;

import org.jspecify.annotations.NullMarked;
