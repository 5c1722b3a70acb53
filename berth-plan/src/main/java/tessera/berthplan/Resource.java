package tessera.berthplan;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A berth or a crane, and the bookings that hold it. They never overlap, so sorted by their starts
 * they are sorted by their ends too, and no interval tree is needed.
 */
final class Resource {
  private final String name;
  private final SortedIndex<Booking> byTime = new SortedIndex<>();

  // Its neighbours in the list, which belong to its Equipment.
  @Nullable Resource previous;
  @Nullable Resource next;

  Resource(String name) {
    this.name = name;
  }

  String name() {
    return name;
  }

  void hold(Booking booking) {
    byTime.insert(other -> other.start() >= booking.start(), booking);
  }

  void release(Booking booking) {
    byTime.remove(other -> other.start() >= booking.start());
  }

  /** The earliest booking that holds it within {@code [start, end)}, other than those ignored. */
  @Nullable Booking firstHolder(long start, long end, Predicate<Booking> ignored) {
    Booking holder = firstEndingAfter(start);
    while (holder != null && holder.start() < end) {
      if (!ignored.test(holder)) {
        return holder;
      }
      holder = firstEndingAfter(holder.end());
    }
    return null;
  }

  long visits() {
    return byTime.visits();
  }

  private @Nullable Booking firstEndingAfter(long time) {
    return byTime.first(booking -> booking.end() > time);
  }
}
