package tessera.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.api.StateDigest;
import tessera.app.App;
import tessera.backup.ArchiveFormat;
import tessera.backup.BackupArchive;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.base.Formats;
import tessera.base.MalformedException;

/**
 * Reads a backup file. The file consists of {@link #MAGIC}, an {@link ArchiveFormat} version,
 * length-prefixed records of which the last is the manifest, and the SHA-256 of all that.
 */
public final class BackupFile implements Closeable {
  static final byte[] MAGIC = "tessera backup\n".getBytes(US_ASCII);

  static final int BUFFER_BYTES = 1 << 20;
  static final int HEADER_BYTES = MAGIC.length + Integer.BYTES;
  private static final int DIGEST_BYTES = 32;

  /** The place of a record in the file. */
  record Span(long offset, int length) {
    byte[] readFrom(FileChannel channel) {
      try {
        return read(channel, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final FileChannel channel;
  private final List<Span> records = new ArrayList<>();
  private final long id;
  private final BackupManifest manifest;

  private BackupFile(Path path, FileChannel channel) throws IOException {
    this.channel = channel;
    long end = channel.size() - DIGEST_BYTES;
    if (end <= HEADER_BYTES || !Arrays.equals(read(channel, 0, MAGIC.length), MAGIC)) {
      throw new BackupException(path + " is not a backup, or its beginning is damaged");
    }
    byte[] digest = read(channel, end, DIGEST_BYTES);
    if (!Arrays.equals(digest, digestUpTo(end, channel))) {
      throw new BackupException(path + " is damaged or cut short: it fails its checksum");
    }
    int format = intAt(MAGIC.length);
    if (!Formats.isReadable(format)) {
      throw new BackupException(
          path
              + " has format "
              + format
              + ", and needs "
              + (format > Formats.DISK.newest() ? "a later" : "an earlier")
              + " release");
    }
    this.id = ByteBuffer.wrap(digest).getLong();
    index(end);
    this.manifest = BackupManifest.fromBytes(record(records.size() - 1));
  }

  /**
   * Opens the file and verifies its checksum, which reads every byte.
   *
   * @throws BackupException if the file is damaged
   */
  public static BackupFile open(Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      throw new BackupException(path + " is not a regular file; a backup is read more than once");
    }
    FileChannel channel = FileChannel.open(path, READ);
    try {
      return new BackupFile(path, channel);
    } catch (MalformedException e) {
      channel.close();
      throw new BackupException(path + " is damaged: " + e.getMessage());
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns an id that distinguishes this backup from all others. */
  public long id() {
    return id;
  }

  /** Returns the contents, which can be read until this file is closed. */
  public BackupArchive archive(List<App> apps) {
    return new BackupArchive(manifest, this::record, apps);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  static byte[] digestUpTo(long end, FileChannel channel) throws IOException {
    MessageDigest digest = StateDigest.newSha256();
    for (long offset = 0; offset < end; offset += BUFFER_BYTES) {
      digest.update(read(channel, offset, (int) Math.min(BUFFER_BYTES, end - offset)));
    }
    return digest.digest();
  }

  private void index(long end) throws IOException {
    for (long offset = HEADER_BYTES; offset < end; ) {
      var span = new Span(offset + Integer.BYTES, intAt(offset));
      offset = span.offset() + span.length();
      if (span.length() < 0 || offset > end) {
        throw new MalformedException("a record runs past the end");
      }
      records.add(span);
    }
  }

  private byte[] record(int number) {
    return records.get(number).readFrom(channel);
  }

  private int intAt(long offset) throws IOException {
    return ByteBuffer.wrap(read(channel, offset, Integer.BYTES)).getInt();
  }

  private static byte[] read(FileChannel channel, long offset, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("the file has shrunk");
      }
    }
    return bytes.array();
  }
}
