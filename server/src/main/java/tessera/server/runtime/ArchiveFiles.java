package tessera.server.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.util.Native;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongBinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.archive.ArchiveFolder;

/**
 * An archive's folder on a real disk. It keeps its files open, and puts back any that another
 * program deletes. Files that never change are what a clean-up job takes first, and on all servers
 * alike.
 */
final class ArchiveFiles implements ArchiveFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveFiles.class);
  private static final String UNFINISHED = ".new";

  /** A large file is synced in parts, so that no sync of the log waits behind all of it. */
  private static final int SYNC_BYTES = 4 << 20;

  private static final int COPY_BYTES = 128 << 10;

  private final Path folder;
  private final File parent;
  private final LongBinaryOperator allowance;
  private final WorkerThread thread;
  private final Map<String, FileChannel> opened = new HashMap<>();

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
    loadCompressor(); // An archive lists its files before it reads or writes any.
    var names = new ArrayList<String>();
    for (String name : namesInFolder()) {
      if (name.endsWith(UNFINISHED)) {
        delete(name);
      } else {
        names.add(name);
      }
    }
    return names;
  }

  /** The library unpacks its native code, and many machines run none from a temporary folder. */
  private void loadCompressor() throws IOException {
    try {
      Native.load();
    } catch (LinkageError inTemporaryFolder) {
      try {
        Native.load(parent);
      } catch (LinkageError e) {
        throw new IOException(
            "the compression library cannot be loaded; set -Djava.io.tmpdir to a folder from which programs may run",
            e);
      }
    }
  }

  private Set<String> namesInFolder() throws IOException {
    var names = new HashSet<String>();
    try (var files = Files.newDirectoryStream(folder)) {
      files.forEach(file -> names.add(file.getFileName().toString()));
      return names;
    } catch (NoSuchFileException e) {
      return names;
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private FileChannel open(String name) throws IOException {
    FileChannel file = opened.get(name);
    if (file == null) {
      file = FileChannel.open(folder.resolve(name));
      opened.put(name, file);
    }
    return file;
  }

  @Override
  public long sizeOf(String name) throws IOException {
    return open(name).size();
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
      count = open(name).read(bytes, offset + bytes.position());
    }
    return bytes.array();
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
    try (FileChannel unused = opened.remove(name)) {
      Files.deleteIfExists(folder.resolve(name));
    }
  }

  @Override
  public void putBackDeleted() throws IOException {
    var deleted = new HashSet<>(opened.keySet());
    deleted.removeAll(namesInFolder());
    for (String name : deleted) {
      long bytes = sizeOf(name);
      if (2 * bytes < parent.getUsableSpace()) {
        copy(name, bytes);
        LOG.warn("Another program has deleted {}, and it has been put back", folder.resolve(name));
      }
    }
  }

  private void copy(String name, long bytes) throws IOException {
    NewFile copy = create(name);
    try {
      for (long offset = 0; offset < bytes; offset += COPY_BYTES) {
        int length = (int) Math.min(COPY_BYTES, bytes - offset);
        copy.append(read(name, offset, length), length);
      }
      copy.commit();
    } finally {
      copy.abandon();
    }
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
    private boolean isCommitted;

    UnfinishedFile(String name) throws IOException {
      this.name = name;
      this.path = folder.resolve(name + UNFINISHED);
      this.channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE);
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
      channel.force(false);
      Files.move(path, folder.resolve(name), ATOMIC_MOVE);
      isCommitted = true;
      try (FileChannel unused = opened.put(name, channel)) {
        sync(folder);
      }
    }

    @Override
    public void abandon() {
      if (isCommitted) {
        return;
      }
      try (channel) {
        Files.deleteIfExists(path);
      } catch (IOException e) {
        LOG.debug("{} stays until the next start", path, e);
      }
    }
  }
}
