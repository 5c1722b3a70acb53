/** The definition of a run's load: a workload's settings, and the boards generated from them. */
@NullMarked
package tessera.bench.workload;

import org.jspecify.annotations.NullMarked;
