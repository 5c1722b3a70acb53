package tessera.log;

/**
 * The end of the log as recovery found it, from which writing continues.
 *
 * @param oldestSegment the first segment that exists
 * @param endSegment the first segment that has yet to be created
 * @param position the position of the next batch
 * @param serial the serial number of the next batch
 * @param syncedThrough the end of the last accepted batch
 * @param manifest the manifest of that batch
 * @param floor the oldest segment that is needed, according to that batch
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
    long floor) {}
