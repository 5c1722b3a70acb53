/**
 * The test rig, which starts servers, injects faults, and measures the servers and the machine from
 * outside.
 */
@NullMarked
package tessera.bench.rig;

import org.jspecify.annotations.NullMarked;
