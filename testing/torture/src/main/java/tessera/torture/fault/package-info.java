/**
 * Runs a local cluster of real server processes and breaks it, never beyond what the design assumes
 * of disks. One thread makes the faults; a shutdown hook may undo them.
 */
@NullMarked
package tessera.torture.fault;

import org.jspecify.annotations.NullMarked;
