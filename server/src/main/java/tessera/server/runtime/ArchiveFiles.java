package tessera.server.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongBinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.archive.ArchiveFolder;

/** An archive's folder on a real disk. It keeps no file open between two reads. */
final class ArchiveFiles implements ArchiveFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveFiles.class);
  private static final String UNFINISHED = ".new";

  /** A large file is synced in parts, so that no sync of the log waits behind all of it. */
  private static final int SYNC_BYTES = 4 << 20;

  private final Path folder;
  private final File parent;
  private final LongBinaryOperator allowance;
  private final WorkerThread thread;

  /**
   * Starts the thread. The folder is made with its first file.
   *
   * @param allowance gives the size that the archive may have, from its own size and the disk's
   */
  ArchiveFiles(Path folder, LongBinaryOperator allowance, Executor protocolThread) {
    this.folder = folder;
    this.parent = folder.toAbsolutePath().toFile().getParentFile();
    this.allowance = allowance;
    this.thread = new WorkerThread("archive", protocolThread);
  }

  @Override
  public void run(Runnable work, Runnable done) {
    thread.run(work, done);
  }

  @Override
  public List<String> list() throws IOException {
    var names = new ArrayList<String>();
    try (var files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        if (file.toString().endsWith(UNFINISHED)) {
          Files.deleteIfExists(file);
        } else {
          names.add(file.getFileName().toString());
        }
      }
    } catch (NoSuchFileException e) {
      return List.of();
    }
    return names;
  }

  @Override
  public long sizeOf(String name) throws IOException {
    return Files.size(folder.resolve(name));
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    try (var file = FileChannel.open(folder.resolve(name))) {
      readWhatIsThere(file, offset, bytes);
    } catch (NoSuchFileException e) {
      LOG.debug("{} has been deleted", name);
    }
    return bytes.array();
  }

  private static void readWhatIsThere(FileChannel file, long offset, ByteBuffer bytes) {
    try {
      for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
        count = file.read(bytes, offset + bytes.position());
      }
    } catch (IOException e) {
      LOG.debug("A sector of the archive cannot be read", e);
    }
  }

  @Override
  public NewFile create(String name) throws IOException {
    if (!Files.isDirectory(folder)) {
      Files.createDirectory(folder);
      sync(parent.toPath());
    }
    return new UnfinishedFile(name);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public Space space(long usedBytes) throws IOException {
    long freeBytes = parent.getUsableSpace();
    long totalBytes = parent.getTotalSpace();
    if (totalBytes == 0) {
      throw new IOException("the size of the disk of " + parent + " is unknown");
    }
    return new Space(allowance.applyAsLong(usedBytes, totalBytes), freeBytes, totalBytes);
  }

  private static void sync(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  /** A file whose sync has failed is abandoned, so nothing relies on a second sync of it. */
  private final class UnfinishedFile implements NewFile {
    private final String name;
    private final Path path;
    private final FileChannel channel;
    private long unsyncedBytes;

    UnfinishedFile(String name) throws IOException {
      this.name = name;
      this.path = folder.resolve(name + UNFINISHED);
      this.channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    @Override
    public void append(byte[] bytes, int length) throws IOException {
      for (var rest = ByteBuffer.wrap(bytes, 0, length); rest.hasRemaining(); ) {
        unsyncedBytes += channel.write(rest);
      }
      if (unsyncedBytes >= SYNC_BYTES) {
        channel.force(false);
        unsyncedBytes = 0;
      }
    }

    @Override
    public void commit() throws IOException {
      try (channel) {
        channel.force(false);
      }
      Files.move(path, folder.resolve(name), ATOMIC_MOVE);
      sync(folder);
    }

    @Override
    public void abandon() {
      try (channel) {
        Files.deleteIfExists(path);
      } catch (IOException e) {
        LOG.debug("{} stays until the next start", path, e);
      }
    }
  }
}
