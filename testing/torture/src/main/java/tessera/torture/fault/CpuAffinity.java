package tessera.torture.fault;

import java.io.IOException;
import java.util.List;

/** Which processors a process may use. Where there is no {@code taskset}, this does nothing. */
final class CpuAffinity {
  private CpuAffinity() {}

  /** Those of this process, which the servers inherit, such as {@code 0-3,8}. */
  static String ours() throws InterruptedException {
    String said = taskset("-cp", Long.toString(ProcessHandle.current().pid()));
    return said.substring(said.lastIndexOf(' ') + 1);
  }

  static String firstOf(String processors) {
    return processors.replaceFirst("[-,].*", "");
  }

  static void confine(long pid, String processors) throws InterruptedException {
    taskset("-acp", processors, Long.toString(pid));
  }

  private static String taskset(String... arguments) throws InterruptedException {
    // taskset fails if a thread exits while it runs, so retry.
    for (int tries = 0; tries < 3; tries++) {
      try {
        return Shell.run("", List.of(("taskset " + String.join(" ", arguments)).split(" ")));
      } catch (IOException e) {
        Thread.sleep(10);
      }
    }
    return "";
  }
}
