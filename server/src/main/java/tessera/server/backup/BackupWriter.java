package tessera.server.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import tessera.backup.BackupManifest;
import tessera.base.Formats;

/**
 * Writes a {@link BackupFile} to a temporary file beside the target, which only its owner can read.
 * A backup that fails therefore leaves the previous one intact.
 */
public final class BackupWriter implements Closeable {
  private final Path target;
  private final Path folder;
  private final Path draft;
  private final FileChannel channel;
  private final MessageDigest digest = BackupFile.newDigest();
  private final DataOutputStream out;
  private int records;

  public BackupWriter(Path target) throws IOException {
    this.target = target;
    this.folder = target.toAbsolutePath().resolveSibling(".");
    this.draft = Files.createTempFile(folder, target.getFileName() + ".", ".partial");
    draft.toFile().deleteOnExit();
    this.channel = FileChannel.open(draft, WRITE);
    var file = new DigestOutputStream(Channels.newOutputStream(channel), digest);
    this.out = new DataOutputStream(new BufferedOutputStream(file, BackupFile.BUFFER_BYTES));
    out.write(BackupFile.MAGIC);
    out.writeInt(Formats.DISK_WRITTEN);
  }

  /** Appends a record, and returns its number. */
  public int append(byte[] record) {
    try {
      out.writeInt(record.length);
      out.write(record);
      return records++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Completes the draft on the disk, and reads it back. */
  public BackupFile finish(BackupManifest manifest) throws IOException {
    append(manifest.toBytes());
    out.flush();
    out.write(digest.digest());
    out.flush();
    channel.force(true);
    return BackupFile.open(draft);
  }

  /** Atomically renames the finished draft to the target. */
  public void publish() throws IOException {
    Files.move(draft, target, ATOMIC_MOVE);
    try (FileChannel entries = FileChannel.open(folder, READ)) {
      entries.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(draft);
  }
}
