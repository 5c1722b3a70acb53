package tessera.sim.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.RestoreImage;
import tessera.backup.Backup;
import tessera.backup.BackupArchive;
import tessera.backup.ClusterClient;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.sim.check.WholeBackups;

/**
 * Connects the operator's commands to a simulated fleet. It waits before each request, so that the
 * requests for a few boards are spread over as much time as those for many boards would be.
 */
public final class SimulatedOperator implements ClusterClient {
  private final SimulatedFleet fleet;
  private final long longestPauseNanos;
  private final RandomGenerator random;
  private final WholeBackups checker;

  public SimulatedOperator(SimulatedFleet fleet, long longestPauseNanos) {
    this.fleet = fleet;
    this.longestPauseNanos = longestPauseNanos;
    this.random = fleet.world().newRandom();
    this.checker = new WholeBackups(fleet.reference());
    fleet.world().observe(checker);
  }

  @Override
  public void ask(BackupRequest request, Consumer<Answer> answer) {
    List<ServerId> servers = fleet.serverIds();
    ServerId server = servers.get(random.nextInt(servers.size()));
    fleet
        .world()
        .after(
            random.nextLong(longestPauseNanos),
            () ->
                fleet
                    .planner("archivist")
                    .send(request, server)
                    .whenOver(over -> answer.accept(over.outcome())));
  }

  /** Takes a backup through {@code way}, which leads here, and checks it. One at a time. */
  public void backUp(ClusterClient way, int width, Consumer<BackupArchive> done) {
    var records = new ArrayList<byte[]>();
    checker.onBackupBegun();
    new Backup(
            way,
            record -> {
              records.add(record);
              return records.size() - 1;
            },
            width)
        .start(
            manifest -> {
              var archive = new BackupArchive(manifest, records::get, List.of(new BerthPlanApp()));
              checker.onBackupEnded(imagesIn(archive));
              done.accept(archive);
            });
  }

  public static Map<String, RestoreImage> imagesIn(BackupArchive archive) {
    var images = new TreeMap<String, RestoreImage>();
    archive
        .manifest()
        .boards()
        .forEach(board -> images.put(board.spec().name(), archive.imageOf(board)));
    return images;
  }
}
