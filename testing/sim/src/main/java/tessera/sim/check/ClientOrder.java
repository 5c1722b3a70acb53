package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import tessera.group.api.GroupId;

/**
 * Checks that a board applies the edits of a feed in the order in which they were made. It knows
 * nothing of {@code follows}, by which the feed's client asks for that.
 */
final class ClientOrder implements Observer {
  private static final String PROMISE = "an edit is never applied before one that it follows";

  private record Place(String feed, int index) {}

  private final ReferenceHistory reference;

  /** The edits that no replica has applied yet. */
  private final Map<Tag, Place> places = new HashMap<>();

  private final Map<String, Integer> lastApplied = new HashMap<>();

  ClientOrder(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onEditOfFeed(Tag edit, String feed, int index) {
    places.put(edit, new Place(feed, index));
  }

  /** A late copy of a confirmed edit that was lost may be applied again, after its successors. */
  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    places.clear();
    lastApplied.clear();
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    Place place = reference.isCurrent(copy, board) ? places.remove(edit) : null;
    if (place != null) {
      int last = lastApplied.getOrDefault(place.feed(), -1);
      require(
          last < place.index(), PROMISE, "%s applied %s, %s, after %d", copy, edit, place, last);
      lastApplied.put(place.feed(), place.index());
    }
  }
}
