package tessera.server.runtime;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.github.luben.zstd.util.Native;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.archive.Archive;
import tessera.archive.ArchiveSettings;
import tessera.archive.SharedRoom;
import tessera.group.GroupNode;
import tessera.io.GuardedFolder;

/** Opens the archives of a server's lanes, which share one room on its disk. */
public final class ArchiveDisk {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveDisk.class);

  private final Path data;
  private final List<GuardedFolder> files;
  private final double share;
  private final long copyBytesPerSecond;
  private final int lanes;
  private final List<SharedRoom> room;
  private final AtomicInteger joined = new AtomicInteger();

  /**
   * Holds the files of all lanes open from now on, since the logs may take long to recover.
   *
   * @param share the part of the file system's size to which all archives together are cut, or 0 if
   *     they never are
   * @param copyBytesPerSecond how fast all of them together may fetch history from other servers
   */
  public ArchiveDisk(Path data, double share, long copyBytesPerSecond, int lanes) {
    this.copyBytesPerSecond = copyBytesPerSecond;
    this.data = data;
    this.files =
        IntStream.range(0, lanes)
            .mapToObj(lane -> ArchiveFiles.hold(folderOf(data, lane)))
            .toList();
    this.share = share;
    this.lanes = lanes;
    this.room = SharedRoom.of(lanes);
  }

  /**
   * Opens the archive in a lane's folder. The executor is that lane's protocol thread.
   *
   * @throws StartupException if no history could be written there
   */
  public Archive open(int lane, GroupNode stack, Executor protocolThread) {
    Path folder = folderOf(data, lane);
    requireUsable(folder);
    loadCompressor(LaneFolders.of(data, lane));
    return new Archive(
        new ArchiveFiles(folder, files.get(lane), share, protocolThread),
        room.get(joined.getAndIncrement()),
        ArchiveSettings.forHeap(
            Runtime.getRuntime().maxMemory() / lanes, copyBytesPerSecond / lanes),
        stack.log(),
        stack.clock(),
        stack.random(),
        stack.metrics());
  }

  private static Path folderOf(Path data, int lane) {
    return LaneFolders.of(data, lane).resolve("archive");
  }

  /** A full disk passes this check, so that a server can start on it. */
  private static void requireUsable(Path folder) {
    if (Files.exists(folder, NOFOLLOW_LINKS)
        && !(Files.isDirectory(folder) && Files.isReadable(folder) && Files.isWritable(folder))) {
      throw new StartupException(
          "cannot keep the history: " + folder + " must be a folder that this user may write");
    }
  }

  /**
   * The library unpacks its native code, and hardened machines run none from a temporary folder or
   * a data volume. The folder of the server's own code is the last resort.
   */
  private static void loadCompressor(Path laneFolder) {
    var places = new ArrayList<@Nullable File>();
    places.add(null); // The library's own choice.
    places.add(laneFolder.toFile());
    String firstOfClassPath = System.getProperty("java.class.path").split(File.pathSeparator, 2)[0];
    places.add(new File(firstOfClassPath).getAbsoluteFile().getParentFile());
    for (File place : places) {
      try {
        Native.load(place);
        return;
      } catch (LinkageError e) {
        LOG.debug("The compression library cannot be loaded from {}", place, e);
      }
    }
    throw new StartupException(
        "cannot keep the history, as the compression library cannot be loaded; add"
            + " -Djava.io.tmpdir=FOLDER to TESSERA_JAVA_OPTS, with a folder that has room and is"
            + " not mounted noexec");
  }
}
