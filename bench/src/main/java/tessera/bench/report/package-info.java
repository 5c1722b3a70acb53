/** A run's figures, which merge across threads and machines, as JSON, as text and as a page. */
@NullMarked
package tessera.bench.report;

import org.jspecify.annotations.NullMarked;
