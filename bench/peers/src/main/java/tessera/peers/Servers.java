package tessera.peers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The three server processes of one run, with a watchdog that ends the run before it exhausts the
 * machine.
 */
final class Servers {
  private static final long MAX_THREADS = 27_000,
      MAX_RSS_MB = 50_000,
      MAX_DISK_MB = 28_000,
      MAX_SECONDS = 400;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  Servers(Contender contender, Path dir) throws Exception {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> processes.forEach(p -> p.destroyForcibly().onExit().join())));
    long free = dir.toFile().getUsableSpace(), start = System.nanoTime();
    Wire.daemon(
        () -> {
          for (; ; Thread.sleep(250)) {
            long disk = (free - dir.toFile().getUsableSpace()) >> 20,
                seconds = (System.nanoTime() - start) / Trial.SECOND;
            if (threads() > MAX_THREADS
                || rssMb() > MAX_RSS_MB
                || disk > MAX_DISK_MB
                || seconds > MAX_SECONDS)
              abort(
                  "over a cap after "
                      + seconds
                      + " s, disk="
                      + disk
                      + "MB, groups on server 0="
                      + dir.resolve("s0").toFile().list().length);
          }
        });
    for (int s = 0; s < Peer.SERVERS; s++) {
      Path home = Files.createDirectories(dir.resolve("s" + s));
      processes.add(
          new ProcessBuilder(contender.command(s, home))
              .redirectErrorStream(true)
              .redirectOutput(dir.resolve("s" + s + ".log").toFile())
              .start());
      if (contender.startsInTurn()) await(s);
    }
    for (int s = 0; s < Peer.SERVERS; s++) await(s);
    contender.found();
  }

  private void await(int server) throws InterruptedException {
    for (; ; Thread.sleep(100)) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), Peer.clientPort(server)).close();
        return;
      } catch (IOException notYet) {
        if (!processes.get(server).isAlive()) abort("server " + server + " exited");
      }
    }
  }

  synchronized void abort(String why) {
    System.out.println("ABORT " + why + ", " + this);
    System.exit(1);
  }

  void kill(int server) {
    processes.get(server).destroyForcibly();
  }

  long cpuNanos() {
    return processes.stream()
        .mapToLong(p -> p.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  /** Heap in use after a full collection, since RSS counts the whole pre-touched heap. */
  long liveHeapMb() throws IOException {
    long bytes = 0;
    for (Process p : processes) {
      var jcmd =
          new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/jcmd", "" + p.pid(), "GC.class_histogram")
              .start();
      String[] words = new String(jcmd.getInputStream().readAllBytes()).trim().split("\\s+");
      bytes += Long.parseLong(words[words.length - 1]);
    }
    return bytes >> 20;
  }

  private long threads() {
    return status("Threads:");
  }

  private long rssMb() {
    return status("VmRSS:") >> 10;
  }

  private long status(String field) {
    long sum = 0;
    for (Process p : processes) {
      try {
        for (String line : Files.readAllLines(Path.of("/proc/" + p.pid() + "/status")))
          if (line.startsWith(field)) sum += Long.parseLong(line.replaceAll("\\D", ""));
      } catch (IOException gone) {
        // a killed server uses nothing
      }
    }
    return sum;
  }

  @Override
  public String toString() {
    return "rss=" + rssMb() + "MB threads=" + threads();
  }
}
