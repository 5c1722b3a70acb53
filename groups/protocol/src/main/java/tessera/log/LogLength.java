package tessera.log;

import tessera.base.migration.IndexHorizon;

/**
 * How much of its past a log keeps. A restart reads all of it, but each time that the log goes
 * round, every ledger needs a new base. So the length is a multiple of what those bases cost. They
 * then take about a tenth of the writes, and reading the log takes about as long as restoring them.
 *
 * @param maxRecords how many records a start indexes. See {@link IndexHorizon}
 */
public record LogLength(long minBytes, long maxBytes, long maxRecords) {
  static final LogLength DEFAULT = new LogLength(64 << 20, Long.MAX_VALUE);

  private static final int BYTES_PER_BASE_BYTE = 10;

  private static final int LENGTHS_PER_DISK = 5;

  /** A record takes about nine bytes of the index, which may have a quarter of the heap. */
  private static final int HEAP_BYTES_PER_RECORD = 4 * 9;

  LogLength(long minBytes, long maxBytes) {
    this(minBytes, maxBytes, Long.MAX_VALUE);
  }

  long bytesFor(long costOfBases) {
    return Math.min(Math.max(minBytes, BYTES_PER_BASE_BYTE * costOfBases), maxBytes);
  }

  LogLength dividedBy(int logs) {
    return new LogLength(minBytes / logs, maxBytes / logs, maxRecords);
  }

  LogLength forDisk(long diskBytes) {
    return new LogLength(minBytes, Math.min(maxBytes, diskBytes / LENGTHS_PER_DISK), maxRecords);
  }

  LogLength forHeap(long heapBytes) {
    return new LogLength(minBytes, maxBytes, heapBytes / HEAP_BYTES_PER_RECORD);
  }
}
