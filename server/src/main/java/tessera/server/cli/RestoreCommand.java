package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.zip.CRC32C;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.backup.BackupArchive;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.backup.Restore;
import tessera.base.ClusterId;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupFile;
import tessera.server.backup.HttpCluster;
import tessera.server.backup.OldServers;
import tessera.server.runtime.StartupException;

@Command(
    name = "restore",
    description = "Founds a new cluster from a backup. If it is interrupted, run it again.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class RestoreCommand implements Callable<Integer> {
  private static final int FEWEST_SERVERS = 3;
  private static final long STEADY_MILLIS = 2_000;
  private static final String END = "/v1/init?restored=1";
  private static final String GIVES_WAY =
      "This cluster was restored before, and is now a trial. It stays fenced, and stops fencing the old cluster as soon as they are in touch.";
  private static final String STAYS_FENCED =
      "The old cluster stays fenced, although this restore has failed. Run this again to finish it. If the new cluster has never served, you can instead start its servers on empty folders, which lets the old one serve again.";

  @Parameters(paramLabel = "FILE", description = "What `tessera backup` wrote.")
  Path file;

  @Mixin RemoteOptions remote;
  @Mixin ArchiveOptions options;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Waits until so many have joined; else until none has for 2 s.")
  int servers;

  // This makes the new cluster outrank the old one, now and whenever they meet. It is off because
  // the old one may be live, and the restore a trial or a mistake. Turn it on for every restore
  // whose cluster is to serve the old one's clients. See journal/decisions/replacing-a-cluster.md.
  @Option(
      names = "--replace",
      description = "Fences the old cluster's servers, now and whenever they return.")
  boolean replaces;

  // This makes the new cluster give way to the old one, whatever edits it has confirmed. It is off
  // because those edits then leave service. Turn it on for every drill that has the real cluster's
  // secret. See journal/decisions/edits-on-both-sides.md.
  @Option(
      names = "--trial",
      description = "Never stops the old cluster: this one is fenced whenever they meet.")
  boolean isTrial;

  // This keeps each seq as it was, instead of a jump to 16 digits. It is off because the numbers
  // beyond the backup are then given again, and an old watcher would apply new edits to the wrong
  // state. Turn it on only for a copy that no old client reaches, or if an earlier restore ran on a
  // clock that was ahead. The gain was not measured. See journal/decisions/backup.md and
  // docs/backup.md.
  @Option(
      names = "--keep-seqs",
      description = "Keeps every board's seq. Safe only if no client of the old cluster is left.")
  boolean keepsSeqs;

  @Option(names = "--app", paramLabel = "FILE.jar", description = "Your own app; may be repeated.")
  List<Path> appJars = new ArrayList<>();

  @Option(
      names = "--without",
      paramLabel = "BOARD",
      description = "Leaves out a board that cannot be rebuilt, as if deleted; may be repeated.")
  Set<String> leftOut = new TreeSet<>();

  @Option(
      names = "--allow-incomplete",
      description = "Takes a backup that lacks boards, and treats those as deleted.")
  boolean allowsIncomplete;

  @Override
  public Integer call() throws InterruptedException {
    if (replaces && isTrial) {
      throw new StartupException("give either --replace or --trial");
    }
    try (BackupFile backup = BackupFile.open(file)) {
      BackupArchive archive = select(backup.archive(AppLoader.with(appJars)));
      Restore.Rehearsal rehearsal = Restore.rehearse(archive);
      var old = new OldServers(archive.manifest());
      if (!replaces) {
        try (HttpCluster entrance = options.connectToEntrance(remote)) {
          old.requireSilent(entrance);
        }
      }
      int lineage = ClusterId.lineageOf(archive.manifest().cluster());
      String begin = "/v1/init?restore=" + lineage;
      options
          .admin(remote)
          .send(
              "POST",
              () -> keepsSeqs ? begin : begin + "&clock=" + System.currentTimeMillis(),
              "",
              Duration.ZERO);
      OldServers.Fenced fenced;
      try (HttpCluster entrance = options.connectToEntrance(remote)) {
        fenced = old.succeed(entrance, replaces, isTrial, options.patience());
      }
      if (fenced == OldServers.Fenced.NEW) {
        remote.say(RemoteOptions.object().put("fenced", true), GIVES_WAY);
        return 0;
      }
      try {
        awaitServers();
        report(restore(rehearsal, idOf(backup.id(), leftOut)), archive.manifest());
      } catch (BackupException | StartupException e) {
        if (fenced == OldServers.Fenced.OLD) {
          System.err.println(STAYS_FENCED);
        }
        throw e;
      }
      return 0;
    } catch (BackupException e) {
      throw new StartupException("nothing was restored: " + e.getMessage());
    } catch (IOException e) {
      throw new StartupException("cannot read " + file + ": " + e);
    }
  }

  private BackupArchive select(BackupArchive all) {
    if (!allowsIncomplete && !leftOut.containsAll(all.manifest().missing().keySet())) {
      throw new BackupException(
          "the backup needs --allow-incomplete, because it " + all.manifest().describeMissing());
    }
    return (options.isWithoutHistory ? all.withoutHistory() : all).without(leftOut);
  }

  /** A restore of other boards is another restore, and must not continue this one. */
  static long idOf(long backupId, Set<String> leftOut) {
    var names = new CRC32C();
    names.update(String.join(",", new TreeSet<>(leftOut)).getBytes(UTF_8));
    return backupId + 2 * names.getValue();
  }

  private Restore.Summary restore(Restore.Rehearsal rehearsal, long id)
      throws InterruptedException {
    OptionalLong firstSeq =
        keepsSeqs
            ? OptionalLong.empty()
            : OptionalLong.of(Restore.seqAt(System.currentTimeMillis()));
    try (HttpCluster cluster = options.connect(remote)) {
      Restore.Summary summary =
          cluster.await(
              done -> new Restore(cluster, rehearsal, id, firstSeq, options.width, done).start());
      options.admin(remote).send("POST", END, "");
      return summary;
    } catch (BackupException.UsedCluster e) {
      options
          .admin(remote)
          .send("POST", END, ""); // The cluster would otherwise make no board ever again.
      throw e;
    } catch (BackupException e) {
      throw new StartupException("the restore has stopped: " + e.getMessage());
    }
  }

  /**
   * Waits for the servers to join. A board is placed only on servers that have joined, and would
   * otherwise keep too few replicas.
   */
  private void awaitServers() throws InterruptedException {
    Instant deadline = Instant.now().plus(options.patience());
    int wanted = Math.max(servers, FEWEST_SERVERS);
    for (int before = 0; ; ) {
      int joined = options.describeCluster(remote).path("servers").size();
      if (joined >= wanted && (servers > 0 || joined == before)) {
        return;
      } else if (joined < wanted && Instant.now().isAfter(deadline)) {
        throw new BackupException("only " + joined + " of " + wanted + " servers have joined");
      }
      before = joined;
      Thread.sleep(servers > 0 ? STEADY_MILLIS / 10 : STEADY_MILLIS);
    }
  }

  private void report(Restore.Summary summary, BackupManifest manifest) {
    var lines =
        new ArrayList<>(
            List.of(
                "Restored "
                    + summary.boards()
                    + " boards."
                    + BackupCommand.describeWrittenOff(manifest)));
    if (summary.shrunk() > 0) {
      lines.add(summary.shrunk() + " have fewer replicas than before, for want of servers.");
    }
    if (summary.unpinned() > 0) {
      lines.add(summary.unpinned() + " were pinned on other servers, and are not pinned now.");
    }
    long unretained = manifest.boardsWithoutRetention();
    if (unretained > 0) {
      lines.add(
          unretained
              + " keep their history for 7 days, because an earlier release could not pass on their retainDays; see `tessera board retain`.");
    }
    if (summary.withoutHistory() > 0) {
      lines.add(summary.withoutHistory() + " lack some or all of their history.");
    }
    if (!leftOut.isEmpty()) {
      lines.add("Left out, with their names retired: " + String.join(", ", leftOut) + ".");
    }
    if (isTrial) {
      lines.add("This is a trial, so it is fenced if it meets a server of the old cluster.");
    } else if (!replaces) {
      lines.add(
          "Should the old cluster return after this one has taken an edit, neither serves. Repeat this with --replace or --trial to say which is to.");
    }
    if (keepsSeqs) {
      lines.add("Restart the old cluster's clients: the seqs that they know may be given again.");
    }
    remote.say(
        RemoteOptions.object()
            .put("boards", summary.boards())
            .put("shrunk", summary.shrunk())
            .put("unpinned", summary.unpinned())
            .put("withoutHistory", summary.withoutHistory()),
        String.join(System.lineSeparator(), lines));
  }
}
