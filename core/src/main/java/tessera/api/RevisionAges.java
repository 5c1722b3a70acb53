package tessera.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Remembers when one server learned of each count of some {@link Revisions}. It uses only that
 * server's monotonic clock, and an age that it tells is never too high.
 */
public final class RevisionAges {
  private record Sighting(long count, long nanos) {}

  private final ArrayDeque<Sighting> sightings = new ArrayDeque<>(1);
  private final int capacity;

  /** The time is one since which the settings exist, as they first were. */
  public RevisionAges(int capacity, long nanos) {
    this.capacity = capacity;
    sightings.add(new Sighting(0, nanos));
  }

  public void note(Revisions present, long nanos) {
    long latest = sightings.getLast().count();
    if (present.count() < latest) {
      sightings.clear();
    }
    if (present.count() != latest) {
      sightings.add(new Sighting(present.count(), nanos));
    }
    if (sightings.size() > capacity) {
      sightings.remove();
    }
  }

  /** Returns the revision, with the time for which none of these settings has been set. */
  public CatalogAnswer.Revision tell(
      Revisions present, long era, List<String> settings, long nanos) {
    note(present, nanos);
    long count = settings.stream().mapToLong(present::countOf).max().orElse(0);
    Sighting first = sightings.stream().filter(it -> it.count() >= count).findFirst().orElseThrow();
    return new CatalogAnswer.Revision(
        present.revisionIn(era), NANOSECONDS.toMillis(nanos - first.nanos()));
  }
}
