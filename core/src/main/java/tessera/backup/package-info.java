/**
 * Copies a live cluster as one cut, and founds another from the copy.
 *
 * <p>{@link tessera.backup.Backup} and {@link tessera.backup.Restore} are clients. They run in the
 * operator's command, or in the simulator, and speak to any server through a {@link
 * tessera.backup.ClusterClient}. So a backup keeps no state on a server, and has none to lose when
 * one fails. {@link tessera.backup.BackupRequestHandler} is the one part that runs on a server.
 *
 * <p>One thread owns each object. Nothing here reads a clock, socket or disk.
 */
@NullMarked
package tessera.backup;

import org.jspecify.annotations.NullMarked;
