/** What a run offers: a workload's settings, and the boards that are drawn from them. Immutable. */
@NullMarked
package tessera.bench.workload;

import org.jspecify.annotations.NullMarked;
