package tessera.server.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.archive.ArchiveFolder;
import tessera.io.DiskErrors;
import tessera.io.FileGuard;
import tessera.io.GuardedFolder;

/**
 * An archive's folder on a real disk. Its files are guarded from the start, since files that never
 * change are what a clean-up job takes first.
 */
final class ArchiveFiles implements ArchiveFolder, AutoCloseable {
  private final GuardedFolder files;
  private final FileGuard guard;
  private final File parent;
  private final double share;
  private final WorkerThread thread;
  private final AtomicBoolean wasShortened = new AtomicBoolean();

  /**
   * Starts the threads. The folder is made with its first file.
   *
   * @param share the part of the disk to which all archives on it are cut, or 0 for none
   */
  ArchiveFiles(Path folder, GuardedFolder files, double share, Executor protocolThread) {
    this.files = files;
    files.onShortened(name -> wasShortened.set(true));
    this.guard = FileGuard.start("archive-guard", files::putBack);
    this.parent = folder.toAbsolutePath().toFile().getParentFile();
    this.share = share;
    this.thread = new WorkerThread("archive", protocolThread);
  }

  /** Opens the files, after which no other program can take their contents by deleting them. */
  static GuardedFolder hold(Path folder) {
    return new GuardedFolder(folder, name -> name.endsWith(".pack"));
  }

  @Override
  public void run(Runnable work, Runnable done) {
    thread.run(work, done);
  }

  @Override
  public List<String> list() throws IOException {
    return files.names();
  }

  @Override
  public long sizeOf(String name) throws IOException {
    try {
      return files.sizeOf(name);
    } catch (NoSuchFileException lost) {
      return 0;
    }
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    byte[] bytes = files.read(name, offset, length);
    return bytes.length == length ? bytes : Arrays.copyOf(bytes, length);
  }

  @Override
  public NewFile create(String name) throws IOException {
    return new UnfinishedFile(files.create(name));
  }

  @Override
  public void delete(String name) throws IOException {
    files.delete(name);
  }

  @Override
  public boolean pollShortened() {
    return wasShortened.getAndSet(false);
  }

  @Override
  public Space space() throws IOException {
    long freeBytes = parent.getUsableSpace();
    long totalBytes = parent.getTotalSpace();
    if (totalBytes == 0) {
      throw new IOException("the size of the disk of " + parent + " is unknown");
    }
    return new Space(
        share == 0 ? Space.NO_SHARE : (long) (share * totalBytes), freeBytes, totalBytes);
  }

  @Override
  public void close() {
    guard.close();
  }

  private record UnfinishedFile(GuardedFolder.Draft draft) implements NewFile {
    @Override
    public void append(byte[] bytes, int length) throws IOException {
      try {
        draft.append(bytes, length);
      } catch (IOException e) {
        throw DiskErrors.isOutOfRoom(e) ? new NoRoomException(String.valueOf(e.getMessage())) : e;
      }
    }

    @Override
    public void commit() throws IOException {
      draft.commit();
    }

    @Override
    public void abandon() {
      draft.abandon();
    }
  }
}
