/**
 * Times the feed, past states, the listing and search beside a load that another process offers. It
 * uses the Java client alone, and checks each answer that it times.
 */
@NullMarked
package tessera.bench.readers;

import org.jspecify.annotations.NullMarked;
