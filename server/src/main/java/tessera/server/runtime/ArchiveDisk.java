package tessera.server.runtime;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongBinaryOperator;
import tessera.archive.Archive;
import tessera.archive.ArchiveSettings;
import tessera.group.GroupNode;

/** Opens the archives of a server's lanes, and divides its share of the disk among them. */
public final class ArchiveDisk {
  private final double share;
  private final int lanes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Takes the share of the file system's size that all archives together may have. */
  public ArchiveDisk(double share, int lanes) {
    this.share = share;
    this.lanes = lanes;
  }

  /** Opens the archive in a lane's folder. The executor is that lane's protocol thread. */
  public Archive open(Path laneFolder, GroupNode stack, Executor protocolThread) {
    return new Archive(
        new ArchiveFiles(laneFolder.resolve("archive"), newAllowance(), protocolThread),
        ArchiveSettings.forHeap(Runtime.getRuntime().maxMemory() / lanes),
        stack.log(),
        stack.clock(),
        stack.random(),
        stack.metrics());
  }

  /**
   * Returns what gives one lane the size that its archive may have, from its present size and the
   * disk's. A lane may use what the others leave, and can always claim an equal part back.
   */
  LongBinaryOperator newAllowance() {
    var reportedBytes = new AtomicLong();
    return (ownBytes, diskBytes) -> {
      long allBytes = usedBytes.addAndGet(ownBytes - reportedBytes.getAndSet(ownBytes));
      long sharedBytes = (long) (share * diskBytes);
      return Math.max(sharedBytes / lanes, sharedBytes - (allBytes - ownBytes));
    };
  }
}
