/**
 * Runs a local cluster of real server processes and injects faults, within the design's assumptions
 * about disks. One thread injects the faults; a shutdown hook may undo them.
 */
@NullMarked
package tessera.torture.fault;

import org.jspecify.annotations.NullMarked;
