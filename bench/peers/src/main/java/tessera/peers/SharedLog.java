package tessera.peers;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryDecoder;
import com.alipay.sofa.jraft.entity.codec.LogEntryEncoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One group's part of a RocksDB that all of a SOFAJRaft server's groups share, as in Apache Ignite.
 * RocksDB commits the writers that wait together with one sync. SOFAJRaft ships no such log.
 *
 * <p>It only ever starts empty, since no server returns in a trial.
 */
final class SharedLog implements LogStorage {
  private interface Change {
    void addTo(WriteBatch batch) throws RocksDBException;
  }

  private final RocksDB db;
  private final int group;
  private final WriteOptions synced = new WriteOptions().setSync(true);
  private LogEntryEncoder encoder;
  private LogEntryDecoder decoder;
  private volatile long first = 1;
  private volatile long last;

  SharedLog(RocksDB db, int group) {
    this.db = db;
    this.group = group;
  }

  /** With 200 writers, one that spins or inserts for itself only takes the leader's processor. */
  static RocksDB open(Path dir) throws RocksDBException {
    RocksDB.loadLibrary();
    var options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setWriteBufferSize(256 << 20)
            .setMaxWriteBufferNumber(4)
            .setMaxBackgroundJobs(4)
            .setEnableWriteThreadAdaptiveYield(false)
            .setAllowConcurrentMemtableWrite(false)
            .setEnablePipelinedWrite(true);
    return RocksDB.open(options, dir.toString());
  }

  @Override
  public boolean init(LogStorageOptions options) {
    encoder = options.getLogEntryCodecFactory().encoder();
    decoder = options.getLogEntryCodecFactory().decoder();
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getFirstLogIndex() {
    return first;
  }

  @Override
  public long getLastLogIndex() {
    return last;
  }

  @Override
  public LogEntry getEntry(long index) {
    try {
      byte[] entry = index < first || index > last ? null : db.get(key(index));
      return entry == null ? null : decoder.decode(entry);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    if (!entries.isEmpty()) {
      write(
          batch -> {
            for (LogEntry entry : entries) {
              batch.put(key(entry.getId().getIndex()), encoder.encode(entry));
            }
          });
      last = entries.get(entries.size() - 1).getId().getIndex();
    }
    return entries.size();
  }

  @Override
  public boolean truncatePrefix(long firstKept) {
    first = firstKept;
    write(batch -> batch.deleteRange(key(0), key(firstKept)));
    return true;
  }

  @Override
  public boolean truncateSuffix(long lastKept) {
    last = Math.min(last, lastKept);
    write(batch -> batch.deleteRange(key(lastKept + 1), key(Long.MAX_VALUE)));
    return true;
  }

  @Override
  public boolean reset(long next) {
    write(batch -> batch.deleteRange(key(0), key(Long.MAX_VALUE)));
    first = next;
    last = next - 1;
    return true;
  }

  private void write(Change change) {
    try (var batch = new WriteBatch()) {
      change.addTo(batch);
      db.write(synced, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] key(long index) {
    return ByteBuffer.allocate(Integer.BYTES + Long.BYTES).putInt(group).putLong(index).array();
  }
}
