package tessera.control;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tessera.backup.Backup;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.backup.ClusterClient;
import tessera.backup.Restore;
import tessera.berthplan.BerthPlanApp;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedOperator;

/** Backs up and restores fleets whose boards the checkers do not follow. */
public final class BackupOfFleet {
  private BackupOfFleet() {}

  static BackupArchive take(SimulatedFleet fleet) {
    List<BackupArchive> taken = begin(fleet);
    fleet.runUntil(() -> !taken.isEmpty());
    return taken.get(0);
  }

  /** Returns a list that gets the backup once it is whole. */
  static List<BackupArchive> begin(SimulatedFleet fleet) {
    return begin(new SimulatedOperator(fleet, 1));
  }

  public static List<BackupArchive> begin(ClusterClient cluster) {
    var records = new ArrayList<byte[]>();
    var taken = new ArrayList<BackupArchive>();
    ToIntFunction<byte[]> file =
        record -> {
          records.add(record);
          return records.size() - 1;
        };
    Consumer<BackupManifest> done =
        manifest ->
            taken.add(
                new BackupArchive(
                    BackupManifest.fromBytes(manifest.toBytes()),
                    records::get,
                    List.of(new BerthPlanApp())));
    var backup = new Backup(cluster, file, 2);
    backup.start(states -> backup.addHistories(states, file, done));
    return taken;
  }

  static void restore(BackupArchive archive, SimulatedFleet fleet) {
    var done = new ArrayList<Restore.Summary>();
    new Restore(new SimulatedOperator(fleet, 1), archive, 1, OptionalLong.empty(), 2, done::add)
        .start();
    fleet.runUntil(() -> !done.isEmpty());
  }
}
