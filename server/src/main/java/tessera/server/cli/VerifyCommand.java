package tessera.server.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.backup.BackupArchive;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.backup.Restore;
import tessera.log.UnreadableLogException;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupFile;
import tessera.server.backup.DiskAudit;
import tessera.server.backup.ReplicaAudit.Finding;
import tessera.server.backup.ReplicaAudit.Verdict;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "verify",
    description =
        "Compares all replicas by SHA-256, or checks a stopped server's disk or a backup.",
    footer = "Exits with 0 if all is well, 1 if not, and 3 if some replicas could not be compared.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class VerifyCommand implements Callable<Integer> {
  private static final int FLAWED = 1;
  private static final int INCOMPLETE = 3;
  private static final int MAX_BOARDS_NAMED = 20;

  @Mixin RemoteOptions remote;

  @Option(names = "--data", paramLabel = "DIR", description = "A stopped server's data folder.")
  @Nullable Path data;

  @Option(names = "--backup", paramLabel = "FILE", description = "A backup.")
  @Nullable Path backup;

  @Option(names = "--app", paramLabel = "FILE.jar", description = "For a backup: your own app.")
  List<Path> appJars = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    if (data != null && backup != null) {
      throw new StartupException("give --data or --backup, not both");
    }
    try {
      return data != null ? disk(data) : backup != null ? backup(backup) : cluster();
    } catch (BackupException | UnreadableLogException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("cannot read " + (data != null ? data : backup) + ": " + e);
    }
  }

  private int backup(Path path) throws IOException {
    try (BackupFile file = BackupFile.open(path)) {
      BackupArchive archive = file.archive(AppLoader.with(appJars));
      Restore.rehearse(archive);
      int boards = archive.manifest().boards().size();
      ObjectNode json = RemoteOptions.object().put("boards", boards);
      if (remote.json) {
        listStates(archive, json.putObject("states"));
      }
      Map<String, String> missing = BackupCommand.missingFrom(archive.manifest());
      if (!missing.isEmpty()) {
        json.putPOJO("missing", missing);
      }
      if (!archive.manifest().missing().isEmpty()) {
        remote.say(json, path + " is sound, but " + archive.manifest().describeMissing());
        return BackupCommand.INCOMPLETE;
      }
      remote.say(
          json,
          path
              + " is whole, and each of its "
              + boards
              + " boards has its hash."
              + BackupCommand.describeWrittenOff(archive.manifest()));
      return 0;
    }
  }

  private static void listStates(BackupArchive archive, ObjectNode states) {
    for (BackupManifest.Entry board : archive.manifest().boards()) {
      ObjectNode state = states.putObject(board.spec().name()).put("seq", board.seq());
      archive.sha256Of(board).ifPresent(sha256 -> state.put("sha256", sha256));
    }
  }

  private int disk(Path path) throws IOException {
    DiskAudit audit;
    try (var server = StoppedServer.in(path)) {
      audit =
          server.disks().stream()
              .map(DiskAudit::of)
              .reduce(DiskAudit.ofLostLogs(server.lostLogs()), DiskAudit::plus);
    }
    ObjectNode json =
        RemoteOptions.object().put("sound", audit.isSound()).put("flaws", audit.flaws());
    audit.damaged().forEach(json.putArray("damaged")::add);
    remote.say(json, path + describe(audit));
    return audit.isSound() ? 0 : FLAWED;
  }

  private static String describe(DiskAudit audit) {
    if (audit.isSound()) {
      return " is sound: %d replicas in %d segments.".formatted(audit.replicas(), audit.segments())
          + (audit.hasTornTail() ? " Its last write was cut short, and never confirmed." : "");
    }
    return " is damaged in %d places, and %d of its %d replicas with it: %s%nStart the server, and it mends them from their peers."
        .formatted(
            audit.flaws(),
            audit.damaged().size(),
            audit.replicas(),
            audit.damaged().stream().limit(MAX_BOARDS_NAMED).toList());
  }

  private int cluster() throws InterruptedException {
    var verifier = new ReplicaVerifier(remote);
    Map<String, Finding> findings = verifier.run();
    ObjectNode json = RemoteOptions.object().put("boards", findings.size());
    List<String> differing = describe(findings, Verdict.DIFFERS, json.putObject("differing"));
    List<String> incomplete = describe(findings, Verdict.INCOMPLETE, json.putObject("incomplete"));
    if (verifier.whyOutOfDate().isPresent()) {
      String why = verifier.whyOutOfDate().orElseThrow();
      json.put("unlisted", why);
      incomplete.add(0, "There may be more boards than this server knows of: " + why);
    }
    var lines = new ArrayList<String>();
    differing.stream().limit(MAX_BOARDS_NAMED).forEach(lines::add);
    incomplete.stream().limit(MAX_BOARDS_NAMED).forEach(lines::add);
    lines.add(
        lines.isEmpty()
            ? "All replicas of all " + findings.size() + " boards agree."
            : "Of %d boards, %d have replicas that differ, and %d could not be compared in full."
                .formatted(findings.size(), differing.size(), incomplete.size()));
    remote.say(json, String.join(System.lineSeparator(), lines));
    return !differing.isEmpty() ? FLAWED : !incomplete.isEmpty() ? INCOMPLETE : 0;
  }

  private static List<String> describe(
      Map<String, Finding> findings, Verdict verdict, ObjectNode json) {
    var lines = new ArrayList<String>();
    findings.forEach(
        (board, finding) -> {
          if (finding.verdict() == verdict) {
            json.put(board, finding.grounds());
            lines.add(board + ": " + finding.grounds());
          }
        });
    return lines;
  }
}
