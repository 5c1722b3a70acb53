package tessera.server.runtime;

import java.nio.file.Path;
import tessera.api.ServerHeap;

/**
 * What a server may use, and how many threads that is worth.
 * journal/decisions/lanes-in-one-process.md has the measurements.
 *
 * @param cores those that {@code --cpus}, the process's affinity and its container's quota allow
 * @param isShared whether other servers probably run on the same cores
 */
public record Machine(int cores, long heapBytes, long freeDiskBytes, boolean isShared) {

  /** Each log keeps spare segments, which must not fill a small disk. */
  private static final long DISK_PER_LANE = 1 << 30;

  private static final int MAX_LANES = 16;

  /**
   * Every further lane makes all batches smaller, and gains nothing without a core to run on. Nine
   * servers on 32 cores carried half as much with four lanes each. See
   * journal/runs/full-machine.md.
   */
  private static final int MAX_LANES_IF_SHARED = 2;

  /** Measures this process's machine, and the disk of its data folder. */
  public static Machine around(Path data, boolean isShared) {
    Runtime runtime = Runtime.getRuntime();
    return new Machine(
        runtime.availableProcessors(),
        runtime.maxMemory(),
        data.toFile().getUsableSpace(),
        isShared);
  }

  /** The gateway, the logs' writers and the collector need the last third of the cores. */
  static int lanesWorth(int cores) {
    return 2 * cores / 3;
  }

  public int lanes() {
    long affordable =
        Math.min(heapBytes / ServerHeap.BYTES_PER_LANE, freeDiskBytes / DISK_PER_LANE);
    int useful = Math.min(lanesWorth(cores), isShared ? MAX_LANES_IF_SHARED : MAX_LANES);
    return (int) Math.max(1, Math.min(useful, affordable));
  }

  /** The gateway has about half as much work as the lanes. */
  public int gatewayThreads(int lanes) {
    return Math.max(1, Math.min(Math.max(2, lanes / 2 + 1), cores / 2));
  }
}
