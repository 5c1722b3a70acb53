package tessera.io;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks btrfs to overwrite a folder's new files in place, so that their zeros reserve room as they
 * do elsewhere. That also turns off its checksums, which the log does not need. Files that a
 * snapshot shares are still copied, as are all on ZFS, and {@link RoomWait} covers those.
 */
final class CopyOnWrite {
  private static final Logger LOG = LoggerFactory.getLogger(CopyOnWrite.class);

  private CopyOnWrite() {}

  static void turnOffIn(Path folder) {
    if (isOnBtrfs(folder) && !setAttribute(folder)) {
      LOG.warn(
          "`chattr +C {}` has failed, so the log will have no reserve for a full disk", folder);
    }
  }

  private static boolean isOnBtrfs(Path folder) {
    try {
      return Files.getFileStore(folder).type().equals("btrfs");
    } catch (IOException noMountTable) {
      return false;
    }
  }

  private static boolean setAttribute(Path folder) {
    try {
      var chattr = new ProcessBuilder("chattr", "+C", folder.toRealPath().toString());
      return chattr.redirectError(Redirect.DISCARD).start().onExit().join().exitValue() == 0;
    } catch (IOException noSuchProgram) {
      return false;
    }
  }
}
