package tessera.torture.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.torture.fault.Nemesis.Script;
import tessera.torture.load.Http;
import tessera.torture.record.Entry;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;

/**
 * Takes backups during faults. It learns what one holds as an operator would: by restoring it to a
 * new cluster, and reading every board there.
 */
final class BackupTaker {
  private record Taken(Path file, long from, long to) {}

  private final Cluster cluster;
  private final Health health;
  private final RandomChoices choices;
  private final Recorder recorder;

  BackupTaker(Cluster cluster, Health health, RandomChoices choices, Recorder recorder) {
    this.cluster = cluster;
    this.health = health;
    this.choices = choices;
    this.recorder = recorder;
  }

  /** Takes backups during the faults, and restores the slowest, which the faults affected most. */
  void backUpDuring(Script fault) throws IOException, InterruptedException {
    health.requireWhole();
    Path folder = Files.createDirectories(cluster.folder.resolve("backups/" + recorder.now()));
    String url = String.valueOf(cluster.urls().get(choices.some(1).get(0).name));
    var over = new AtomicBoolean();
    var backups = new FutureTask<>(() -> takeUntil(over, url, folder));
    new Thread(backups, "backups").start();
    try {
      choices.sleep(1_500, 2_500);
      fault.play();
      health.requireWhole();
    } finally {
      over.set(true);
    }
    try {
      var slowest = backups.get().stream().max(Comparator.comparingLong(t -> t.to - t.from));
      if (slowest.isPresent()) {
        restore(slowest.get(), folder);
      }
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  private List<Taken> takeUntil(AtomicBoolean over, String url, Path folder)
      throws InterruptedException {
    var taken = new ArrayList<Taken>();
    while (!over.get()) {
      long from = recorder.now();
      Path file = folder.resolve(from + ".backup");
      try {
        cluster.launcher.run("backup", file.toString(), "--url", url, "--parallel", "1");
        taken.add(new Taken(file, from, recorder.now()));
      } catch (IOException e) {
        recorder.write(new Entry.NoBackup(from, recorder.now(), false, e.toString()));
      }
    }
    return taken;
  }

  private void restore(Taken backup, Path folder) throws IOException, InterruptedException {
    try (var copy = cluster.another(folder)) {
      Runtime.getRuntime().addShutdownHook(new Thread(copy::close));
      String server = copy.servers.get(0).name;
      String url = String.valueOf(copy.urls().get(server));
      copy.startFounders();
      try {
        copy.launcher.run("restore", backup.file.toString(), "--url", url, "--keep-seqs");
      } catch (IOException e) {
        recorder.write(new Entry.NoBackup(backup.from, recorder.now(), true, e.toString()));
        return;
      }
      var http = new Http(copy.urls(), recorder::now);
      String token = copy.launcher.run("token", "--subject", "admin", "--admin");
      var boards = new TreeSet<String>();
      for (var listed : http.get(server, token, "/v1/boards").join().answer().path("boards")) {
        boards.add(Json.text(listed, "board"));
      }
      boards.remove(Entry.Rest.DIRECTORY);
      for (String board : boards) {
        var read = http.get(server, token, "/v1/boards/" + board).join();
        recorder.write(board, new Entry.Restored(backup.from, read));
      }
      recorder.write(new Entry.Backup(backup.from, backup.to));
      copy.close();
      copy.discardDisks();
    }
  }
}
