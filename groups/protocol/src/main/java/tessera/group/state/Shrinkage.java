package tessera.group.state;

import tessera.base.Prefetch;
import tessera.group.api.Application;

/**
 * Notices when a state takes much less memory than it did at its checkpoint, or at some time after
 * that. A restart passes through those larger states, and the other groups may have taken their
 * memory meanwhile.
 */
final class Shrinkage {
  private final Application application;
  private final long leastBytes;
  private long checkpointBytes;
  private long peakBytes;

  /** The peak before the checkpoint, which the log may still have the messages for. */
  private long earlierPeakBytes;

  // The same two, for the snapshot that is to become the next checkpoint.
  private long draftBytes;
  private long peakSinceDraftBytes;

  Shrinkage(Application application, long leastBytes) {
    this.application = application;
    this.leastBytes = leastBytes;
  }

  int prefetch() {
    return (int) leastBytes + Prefetch.field(application);
  }

  void beforeDelivery() {
    peakSinceDraftBytes = Math.max(peakSinceDraftBytes, application.memoryBytes());
    peakBytes = Math.max(peakBytes, peakSinceDraftBytes);
  }

  void onDrafted() {
    draftBytes = application.memoryBytes();
    peakSinceDraftBytes = draftBytes;
  }

  void onLogged() {
    earlierPeakBytes = Math.max(earlierPeakBytes, peakBytes);
    checkpointBytes = draftBytes;
    peakBytes = peakSinceDraftBytes;
  }

  boolean isSinceCheckpoint() {
    return isSince(checkpointBytes);
  }

  boolean isSincePeak() {
    return isSince(peakBytes);
  }

  /** Returns how much more than now the state has ever taken, or 0 if that is not much. */
  long sinceHighestPeak() {
    long highestBytes = Math.max(earlierPeakBytes, peakBytes);
    return isSince(highestBytes) ? highestBytes - application.memoryBytes() : 0;
  }

  /** A fifth keeps the checkpoints of a shrinking state to four times the size of the first. */
  private boolean isSince(long formerBytes) {
    return formerBytes > leastBytes
        && formerBytes - application.memoryBytes() > Math.max(leastBytes, formerBytes / 5);
  }
}
