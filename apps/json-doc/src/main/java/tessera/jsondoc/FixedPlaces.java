package tessera.jsondoc;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A tree of the arrays and objects that both sides of a merge have changed. */
final class FixedPlaces {
  private static final int NOT_ASSUMED = -1;

  private final Map<String, FixedPlaces> below = new HashMap<>();
  private int lastIndex = NOT_ASSUMED;
  private boolean bindsOwnEdits;

  /**
   * Notes that no element up to an index may have been inserted or removed.
   *
   * @param isInPlace whether the change itself is taken to shift no element either
   */
  void assume(List<String> array, int last, boolean isInPlace) {
    FixedPlaces node = this;
    for (String token : array) {
      node.bindsOwnEdits |= isInPlace;
      node = node.below.computeIfAbsent(token, unused -> new FixedPlaces());
    }
    node.lastIndex = last;
    node.bindsOwnEdits |= isInPlace;
  }

  /** Notes that no other object may have been put in the place of this one. */
  void assumeUnreplaced(List<String> object) {
    assume(object, NOT_ASSUMED, false);
  }

  boolean isEmpty() {
    return below.isEmpty() && lastIndex == NOT_ASSUMED;
  }

  /** Says where a patch has broken an assumption, if it has. */
  Optional<String> shiftIn(List<Op> patch, boolean isOwn) {
    for (Op op : patch) {
      if (op instanceof Op.Move move && shifts(move.from(), true, isOwn)) {
        return shiftAt(move.from());
      } else if (!(op instanceof Op.Test)
          && shifts(op.path(), !(op instanceof Op.Replace), isOwn)) {
        return shiftAt(op.path());
      }
    }
    return Optional.empty();
  }

  private static Optional<String> shiftAt(Pointer place) {
    return Optional.of(
        "has changed " + place + ", so something else may now be in the changed place");
  }

  private boolean shifts(Pointer place, boolean renumbers, boolean isOwn) {
    FixedPlaces node = this;
    for (int i = 0; i < place.tokens().size() && node != null; i++) {
      String token = place.tokens().get(i);
      if (renumbers && i == place.tokens().size() - 1 && node.lastIndex != NOT_ASSUMED) {
        return isOwn ? node.bindsOwnEdits : Container.parseIndex(token, node.lastIndex + 1) >= 0;
      }
      node = node.below.get(token);
    }
    // What is left is a write of the whole container, or of something around it.
    return node != null && (!isOwn || node.bindsOwnEdits);
  }
}
