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
import org.jspecify.annotations.Nullable;
import tessera.backup.ArchiveFormat;
import tessera.backup.BackupManifest;
import tessera.server.backup.BackupFile.Span;

/** Writes a {@link BackupFile} as a draft, which reaches its destination only when it is whole. */
public final class BackupWriter implements Closeable {
  private static final long SPARED_BYTES = 2L << 30;

  private final BackupDestination destination;
  private final Path draft;
  private final FileChannel channel;
  private final DataOutputStream out;
  private final List<Span> records = new ArrayList<>();
  private long end = BackupFile.HEADER_BYTES;
  private boolean isIncomplete;
  private long sparedBytes;

  /** The file of the draft that this one continues, which is the only one that it may destroy. */
  private @Nullable Object continuedKey;

  private @Nullable Object key;

  public BackupWriter(Path target) throws IOException {
    this(BackupDestination.of(target));
  }

  private BackupWriter(BackupDestination destination) throws IOException {
    this.destination = destination;
    this.draft = destination.newDraft();
    draft.toFile().deleteOnExit();
    this.channel = FileChannel.open(draft, READ, WRITE).position(end);
    this.out =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), BackupFile.BUFFER_BYTES));
  }

  public BackupDestination destination() {
    return isIncomplete ? destination.ofIncomplete() : destination;
  }

  /**
   * Begins another draft with the same records. What is added to it is dispensable, so it fails
   * before it has filled a disk that a server may be using too.
   */
  public BackupWriter continued() throws IOException {
    var next = new BackupWriter(destination);
    next.continuedKey = key;
    next.sparedBytes = Math.min(SPARED_BYTES, next.draft.toFile().getUsableSpace() / 2);
    try {
      records.forEach(record -> next.append(record.readFrom(channel)));
    } catch (UncheckedIOException e) {
      next.close();
      throw e;
    }
    return next;
  }

  /** Appends a record, and returns its number. */
  public int append(byte[] record) {
    try {
      if (sparedBytes > 0 && draft.toFile().getUsableSpace() < sparedBytes) {
        throw new IOException("its disk is nearly full");
      }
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
   * depends on the records. A further call supersedes the manifest.
   */
  public BackupFile finish(BackupManifest manifest) throws IOException {
    isIncomplete = !manifest.missing().isEmpty();
    out.flush();
    channel.truncate(end); // Drops the digest of an earlier call.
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
    key = ReplacedBackups.keyOf(draft);
    if (!replacesContinuedDraft()) {
      destination().keepPresent();
    }
    destination().publish(draft);
    return channel.size();
  }

  private boolean replacesContinuedDraft() throws IOException {
    return continuedKey != null
        && destination() instanceof BackupDestination.RegularFile it
        && Files.exists(it.file())
        && continuedKey.equals(ReplacedBackups.keyOf(it.file()));
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(draft);
  }
}
