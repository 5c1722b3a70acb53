package tessera.server.backup;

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
import java.util.ArrayList;
import java.util.List;
import tessera.backup.ArchiveFormat;
import tessera.backup.BackupManifest;
import tessera.server.backup.BackupFile.Span;

/** Writes a {@link BackupFile} as a draft, which reaches its destination only when it is whole. */
public final class BackupWriter implements Closeable {
  private final BackupDestination destination;
  private final Path draft;
  private final FileChannel channel;
  private final DataOutputStream out;
  private final List<Span> records = new ArrayList<>();
  private long end = BackupFile.HEADER_BYTES;

  public BackupWriter(Path target) throws IOException {
    this.destination = BackupDestination.of(target);
    this.draft = destination.newDraft();
    draft.toFile().deleteOnExit();
    this.channel = FileChannel.open(draft, READ, WRITE).position(end);
    this.out =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), BackupFile.BUFFER_BYTES));
  }

  public BackupDestination destination() {
    return destination;
  }

  /** Appends a record, and returns its number. */
  public int append(byte[] record) {
    try {
      out.writeInt(record.length);
      out.write(record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    records.add(new Span(end + Integer.BYTES, record.length));
    end += Integer.BYTES + record.length;
    return records.size() - 1;
  }

  /**
   * Completes the draft on the disk, and reads it back. The header comes last, because its version
   * depends on the records.
   */
  public BackupFile finish(BackupManifest manifest) throws IOException {
    append(manifest.toBytes());
    out.flush();
    channel.position(0);
    out.write(BackupFile.MAGIC);
    out.writeInt(ArchiveFormat.of(manifest, number -> records.get(number).readFrom(channel)));
    out.flush();
    channel.position(end);
    out.write(BackupFile.digestUpTo(end, channel));
    out.flush();
    channel.force(true);
    return BackupFile.open(draft);
  }

  /** Hands the finished draft to the destination, and returns its size. */
  public long publish() throws IOException {
    destination.publish(draft);
    return channel.size();
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(draft);
  }
}
