package tessera.log;

import java.util.List;

/**
 * The end of the log as recovery found it, from which writing continues.
 *
 * @param oldestSegment the first segment that exists
 * @param endSegment the first segment that has yet to be created
 * @param position the position of the next batch
 * @param serial the serial number of the next batch
 * @param syncedThrough the end of the last accepted batch
 * @param manifest the manifest of that batch
 * @param floor the oldest segment that is needed, according to the last batch in the segments
 * @param replayed the last accepted batches, if only the front log has them so far
 */
record LogTail(
    long salt,
    int segmentBytes,
    long oldestSegment,
    long endSegment,
    long position,
    long serial,
    long syncedThrough,
    byte[] manifest,
    long floor,
    List<BatchBuilder.Batch> replayed) {}
