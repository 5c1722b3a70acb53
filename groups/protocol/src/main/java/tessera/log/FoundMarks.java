package tessera.log;

import static tessera.log.WriteMarks.NO_BATCH;
import static tessera.runtime.Disk.MARK_SLOTS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** The {@link WriteMarks} that recovery has found, and what they say about the end of the log. */
final class FoundMarks {
  private record Slot(long segment, int number, OptionalLong serial) {}

  private final List<Slot> slots = new ArrayList<>();
  private final long begun;
  private final WriteMarks marks;
  private final List<Long> segments;

  FoundMarks(WriteMarks marks, List<Long> segments) {
    this.marks = marks;
    this.segments = segments;
    long copied = NO_BATCH;
    for (int number = 0; number < MARK_SLOTS; number++) {
      copied = Math.max(copied, marks.readCopy(number).orElse(NO_BATCH));
      for (long segment : segments) {
        slots.add(new Slot(segment, number, marks.read(segment, number)));
      }
    }
    begun = Math.max(copied, latest(slots));
  }

  /** Returns a batch that was begun, so that all earlier ones were synced, or -1. */
  long begun() {
    return begun;
  }

  /** Returns whether the batch after this one was synced. */
  boolean proveLossAfter(long serial) {
    return begun > serial + 1;
  }

  /**
   * Returns whether at most one batch follows this one. Marks that are older than the batch, as in
   * a folder that was copied file by file, say nothing. Neither does the copy, which a full disk
   * does without.
   *
   * @param mayHoldEnd tells the segments that may hold this batch or a later one
   */
  boolean ruleOutTwoAfter(long serial, LongPredicate mayHoldEnd) {
    List<Slot> used = slots.stream().filter(slot -> mayHoldEnd.test(slot.segment())).toList();
    long lost =
        used.stream().filter(slot -> slot.serial().isEmpty()).map(Slot::number).distinct().count();
    // A slot that is lost may have held the next mark.
    return !proveLossAfter(serial)
        && lost < MARK_SLOTS
        && latest(used) >= serial
        && latest(used) + lost <= serial + 1;
  }

  /** Returns whether the batch after this one was never synced, since its mark would show. */
  boolean ruleOutOneAfter(long serial, LongPredicate mayHoldEnd) {
    return ruleOutTwoAfter(serial - 1, mayHoldEnd);
  }

  /**
   * Returns the listing of the batch with this serial number that covers these sectors. A discarded
   * batch may have had the same number, and lain elsewhere.
   */
  Optional<WriteMarks.Listed> listingOf(long serial, List<Long> sectors, int unitBytes) {
    return marks.listingsOf(serial, segments).stream()
        .filter(
            batch ->
                sectors.get(0) >= batch.start()
                    && sectors.get(sectors.size() - 1)
                        < batch.end() + Math.floorMod(-LogOffset.offset(batch.end()), unitBytes))
        .findFirst();
  }

  private static long latest(List<Slot> slots) {
    return slots.stream().flatMapToLong(slot -> slot.serial().stream()).max().orElse(NO_BATCH);
  }
}
