package tessera.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import tessera.base.ClusterId;
import tessera.io.FileSync;
import tessera.server.runtime.StartupException;

/**
 * The file in which a server records its cluster's id, so that it still knows its cluster when its
 * data folder is empty. Only a missing file means that there is none. The servers of one cluster
 * may share a file.
 */
final class PinFile {
  /** A positive 64-bit number whose upper half is not 0. */
  static final String CLUSTER_ID = "(?i)[1-7][0-9a-f]{15}|[1-9a-f][0-9a-f]{8,14}";

  private static final int MAX_BYTES = 64;

  private final Path path;
  private final Path folder;
  private final FileSync sync;
  private long recorded;

  private PinFile(Path path, FileSync sync) {
    this.path = path;
    this.folder = requireNonNull(path.getParent());
    this.sync = sync;
  }

  /** Follows any links, and makes the file's folder if need be. The data folder must exist. */
  static PinFile outside(Path data, Path named, FileSync sync) {
    Path path = named.toAbsolutePath();
    try {
      if (Files.isDirectory(path)) {
        throw new StartupException("--pin-file " + named + " is a folder; name a file");
      }
      Path real =
          Files.exists(path) || Files.isSymbolicLink(path)
              ? path.toRealPath()
              : Files.createDirectories(path.getParent()).toRealPath().resolve(path.getFileName());
      if (real.startsWith(data.toRealPath())) {
        throw new StartupException(
            "--pin-file " + named + " would be lost with the data folder; put it elsewhere");
      }
      return new PinFile(real, sync);
    } catch (IOException e) {
      throw new StartupException("cannot use --pin-file " + named + ": " + e);
    }
  }

  /**
   * Returns the cluster to which the server is pinned, or 0.
   *
   * @param named the one that {@code --cluster} names, or 0
   */
  synchronized long read(long named) {
    String text;
    try (InputStream in = Files.newInputStream(path)) {
      text = new String(in.readNBytes(MAX_BYTES), ISO_8859_1).strip();
    } catch (NoSuchFileException none) {
      if (!Files.isWritable(folder)) {
        throw new StartupException("cannot write --pin-file " + path + "; choose another place");
      }
      return named;
    } catch (IOException e) {
      throw new StartupException("cannot read --pin-file " + path + ": " + e);
    }
    if (!text.matches(CLUSTER_ID)) {
      throw new StartupException(
          "--pin-file " + path + " holds no cluster's id; name another file, or delete this one");
    }
    recorded = Long.parseLong(text, 16);
    if (named != 0 && ClusterId.lineageOf(named) != ClusterId.lineageOf(recorded)) {
      throw new StartupException(
          "--cluster names %x, but --pin-file %s names %x; correct the one, or delete the other"
              .formatted(named, path, recorded));
    }
    return recorded;
  }

  /** Returns once the id is on disk. Any lane may call it. */
  synchronized void store(long cluster, Consumer<String> fatal) {
    if (ClusterId.lineageOf(cluster) == ClusterId.lineageOf(recorded)) {
      return;
    }
    recorded = cluster;
    try {
      replace(path, Long.toHexString(cluster) + "\n", sync);
    } catch (IOException e) {
      fatal.accept("cannot write --pin-file " + path + ": " + e);
    }
  }

  /** Returns once the text is on disk. A crash leaves the former text or this one. */
  static void replace(Path file, String text, FileSync sync) throws IOException {
    Path folder = Files.createDirectories(requireNonNull(file.getParent()));
    Path draft = Files.createTempFile(folder, ".pin", ".new");
    try (FileChannel out = FileChannel.open(draft, WRITE)) {
      Files.writeString(draft, text, ISO_8859_1);
      sync.force(out, draft, true);
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    try (FileChannel entries = FileChannel.open(folder, READ)) {
      sync.force(entries, folder, true);
    }
  }
}
