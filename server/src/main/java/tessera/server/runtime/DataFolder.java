package tessera.server.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.io.CarefulFiles;
import tessera.io.FileDisk;
import tessera.io.FileGuard;
import tessera.io.FileSync;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;

/**
 * A data folder that one process holds an exclusive lock on while it is open.
 *
 * <p>Its file {@code owner} holds a server's name and a salted fingerprint of the secret. The file
 * only serves to report an operator's mistake early: the log also records the name and the cluster,
 * and is authoritative. So a damaged {@code owner} is rewritten, and never stops a server from
 * starting. The same holds for the file {@code format}, which turns away a build that is too old
 * for the log before that build has written anything.
 */
public final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final String FORMAT_FILE = "format";

  private final Path path;
  private final FileChannel lock;
  private final FileSync sync;
  private final FileGuard guard;

  /** Tells this folder from one that is later mounted or moved to its path. */
  private final Object folderKey;

  /** What this process has found or put in the file {@code owner}, if anything. */
  private String ownerLine = "";

  private record Owner(String name, String salt, String fingerprint) {
    static Owner of(ServerId name, String salt, Secret secret) {
      byte[] key = secret.keyFor("tessera data folder " + salt);
      return new Owner(name.name(), salt, HexFormat.of().formatHex(key, 0, 16));
    }

    String line() {
      return withChecksum(String.join(" ", name, salt, fingerprint));
    }
  }

  private DataFolder(Path path, FileChannel lock, FileSync sync) throws IOException {
    this.folderKey = keyOf(path);
    this.sync = sync;
    this.path = path;
    this.lock = lock;
    this.guard = FileGuard.start("owner-guard", this::putBackOwner);
  }

  /**
   * Locks the folder, creating it if necessary. The lock ends with the process, however that ends.
   */
  public static DataFolder lock(Path path) {
    return lock(path, new FileSync(FileChannel::force, LOG::error));
  }

  /** Works like {@link #lock(Path)}, for a server, which must stop if a sync fails. */
  public static DataFolder lock(Path path, FileSync sync) {
    try {
      Files.createDirectories(path);
      FileChannel lock = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
      if (lock.tryLock() == null) {
        lock.close();
        throw new StartupException(
            "the data folder " + path + " is in use by another process; stop it, or use another");
      }
      var folder = new DataFolder(path, lock, sync);
      int format = folder.storedFormat();
      if (format > Formats.DISK.newest()) {
        folder.close();
        throw new StartupException(
            String.valueOf(Formats.unreadable("the data folder " + path, format).getMessage()));
      }
      return folder;
    } catch (IOException e) {
      throw unusable(path, e);
    }
  }

  /** Checks that the folder is unowned, or belongs to this server under any of its secrets. */
  public synchronized void claim(ServerId name, Secrets secrets) {
    Path file = path.resolve("owner");
    try {
      if (Files.exists(file)) {
        String line = Files.readString(file, ISO_8859_1);
        String[] words = line.split(" ", -1);
        if (words.length == 4 && new Owner(words[0], words[1], words[2]).line().equals(line)) {
          var found = new Owner(words[0], words[1], words[2]);
          check(found, name, secrets);
          if (found.equals(Owner.of(name, found.salt(), secrets.current()))) {
            ownerLine = line;
            return;
          }
        } else {
          LOG.warn("{} is damaged; writing it afresh", file);
        }
      }
    } catch (IOException e) {
      throw unusable(path, e);
    }
    try {
      assign(name, secrets.current());
    } catch (StartupException fullDisk) {
      LOG.warn("Starting without {}: {}", file, fullDisk.getMessage());
    }
    try {
      syncFolders();
    } catch (IOException e) {
      throw unusable(path, e);
    }
  }

  /**
   * Records this server as the owner, under the secret that it now signs with. If that fails, as on
   * a full disk, the old record is deleted, since it would stop a start under the new secret.
   */
  public synchronized void assign(ServerId name, Secret secret) {
    ownerLine = Owner.of(name, Long.toHexString(new SecureRandom().nextLong()), secret).line();
    try {
      write(path.resolve("owner"), ownerLine);
    } catch (IOException e) {
      try {
        Files.deleteIfExists(path.resolve("owner"));
      } catch (IOException also) {
        e.addSuppressed(also);
      }
      throw unusable(path, e);
    }
  }

  /** Another server's file would stop the next start. A missing one would not. */
  private synchronized boolean putBackOwner() {
    Path file = path.resolve("owner");
    try {
      if (!ownerLine.isEmpty()
          && !Files.readString(file, ISO_8859_1).equals(ownerLine)
          && Objects.equals(folderKey, keyOf(path))) {
        CarefulFiles.setAside(file, ".displaced");
        write(file, ownerLine);
        LOG.warn("Another program has replaced {}; it is put back", file);
      }
    } catch (IOException e) {
      LOG.trace("{} cannot be checked now", file, e);
    }
    return true;
  }

  private static Object keyOf(Path folder) throws IOException {
    return Objects.requireNonNullElse(
        Files.readAttributes(folder, BasicFileAttributes.class).fileKey(), "");
  }

  /** Records the number of lanes. A full disk does not stop a server that has them already. */
  public void storeLanes(int count) {
    try {
      FileDisk.announce(path);
      if (count != LaneFolders.storedCount(path)) {
        write(path.resolve(LaneFolders.COUNT_FILE), count + "\n");
      }
    } catch (IOException e) {
      LOG.warn("Cannot record the number of lanes in {}: {}", path, e.toString());
    }
  }

  /** Whether a server has used the folder, but none in a format that this build writes. */
  public boolean hasOldFormat() {
    return storedFormat() < Formats.OLDEST_WRITTEN && Files.exists(path.resolve("owner"));
  }

  /**
   * Records the format that a lane writes, unless a later one is recorded. Any thread may call it.
   */
  public synchronized void storeFormat(int format) {
    try {
      if (format > storedFormat()) {
        write(path.resolve(FORMAT_FILE), withChecksum(Integer.toString(format)));
      }
    } catch (IOException e) {
      LOG.warn("Cannot record the format in {}: {}", path, e.toString());
    }
  }

  /** Returns 0 if the file is missing or damaged. */
  private int storedFormat() {
    try {
      String line = Files.readString(path.resolve(FORMAT_FILE), ISO_8859_1);
      String number = line.split(" ", -1)[0];
      return withChecksum(number).equals(line) ? Integer.parseInt(number) : 0;
    } catch (IOException | NumberFormatException missingOrDamaged) {
      return 0;
    }
  }

  private static String withChecksum(String text) {
    var checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return text + " " + Long.toHexString(checksum.getValue()) + "\n";
  }

  private void check(Owner found, ServerId self, Secrets secrets) {
    if (!found.name().equals(self.name())) {
      throw new StartupException(
          "the data folder %s belongs to the server named %s, not %s; change --name or --data"
              .formatted(path, found.name(), self.name()));
    }
    if (secrets.all().stream().noneMatch(it -> found.equals(Owner.of(self, found.salt(), it)))) {
      throw new StartupException(
          ("the data folder %s belongs to a cluster with another secret; change --secret-file or --data,"
                  + " or if the secret was rotated while this server was away, delete %s")
              .formatted(path, path.resolve("owner")));
    }
  }

  private void write(Path file, String text) throws IOException {
    Path draft = Path.of(file + ".new");
    try (FileChannel out = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
      Channels.newOutputStream(out).write(text.getBytes(ISO_8859_1));
      sync.force(out, draft, true);
    }
    Files.move(draft, file, ATOMIC_MOVE);
    try (FileChannel entries = FileChannel.open(path, READ)) {
      sync.force(entries, path, true);
    }
  }

  /** A newly created folder must survive a power cut before anything in it is confirmed. */
  private void syncFolders() throws IOException {
    for (Path folder = path.toRealPath(); folder != null; folder = folder.getParent()) {
      if (Files.isReadable(folder) && Files.isWritable(folder)) {
        try (FileChannel entries = FileChannel.open(folder, READ)) {
          entries.force(true);
        }
      }
    }
  }

  private static StartupException unusable(Path path, IOException cause) {
    return new StartupException("cannot use " + path + " as a data folder: " + cause);
  }

  @Override
  public void close() {
    guard.close();
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
