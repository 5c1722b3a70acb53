package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.io.CarefulFiles;
import tessera.io.ReadOnlyDisk;
import tessera.runtime.Disk;
import tessera.server.runtime.DataFolder;
import tessera.server.runtime.LaneFolders;
import tessera.server.runtime.StartupException;

/**
 * A data folder that is locked, so that its logs can be read.
 *
 * @param disks those of the lanes that have a log
 * @param lostLogs how many lanes have none
 */
record StoppedServer(DataFolder lock, List<Disk> disks, int lostLogs) implements AutoCloseable {
  static StoppedServer in(Path data) throws IOException {
    // The first look keeps the lock's file out of a folder that is no server's.
    if (disksIn(data).isEmpty()) {
      throw new StartupException(data + " holds no server's log");
    }
    DataFolder lock = DataFolder.lock(data);
    List<Disk> disks = disksIn(data);
    return new StoppedServer(lock, disks, LaneFolders.in(data).size() - disks.size());
  }

  private static List<Disk> disksIn(Path data) throws IOException {
    var disks = new ArrayList<Disk>();
    for (Path folder : LaneFolders.in(data)) {
      if (CarefulFiles.isFolder(folder)) {
        disks.add(new ReadOnlyDisk(folder));
      }
    }
    disks.removeIf(disk -> disk.segments().isEmpty());
    return disks;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
