/**
 * Takes a consistent backup of a running cluster, and restores it into a new one.
 *
 * <p>{@link tessera.backup.Backup} and {@link tessera.backup.Restore} are clients. They run in the
 * operator's command or in the simulator, and reach any server through a {@link
 * tessera.backup.ClusterClient}. A backup therefore keeps no state on a server, and loses none when
 * a server fails. {@link tessera.backup.BackupRequestHandler} is the only part that runs on a
 * server.
 *
 * <p>Each object is confined to one thread. Nothing in this package uses a clock, socket or disk.
 */
@NullMarked
package tessera.backup;

import org.jspecify.annotations.NullMarked;
