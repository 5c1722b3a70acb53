package tessera.log;

/**
 * Where recovery leaves off and writing goes on.
 *
 * @param oldestSegment the first that exists
 * @param endSegment the first that has yet to be created
 * @param position where the next batch goes
 * @param serial the next batch's
 * @param syncedThrough the end of the last batch that counts
 * @param manifest that batch's
 * @param floor that batch's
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
