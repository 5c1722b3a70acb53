/**
 * The results of a run. They can be merged across threads and machines, and written as JSON, text
 * or HTML.
 */
@NullMarked
package tessera.bench.report;

import org.jspecify.annotations.NullMarked;
