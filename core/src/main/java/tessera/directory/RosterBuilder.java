package tessera.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import tessera.base.ServerId;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Load;

/** Builds a roster one server at a time, choosing first by zone and then by load. */
final class RosterBuilder {
  private final List<Load> chosen;

  /**
   * The chosen servers and the current members, all of which are neighbours while the board moves.
   */
  private final List<Load> participants;

  private final int maxNeighbours;
  private boolean isBySize;

  RosterBuilder(List<Load> holders, List<Load> kept, int maxNeighbours) {
    this.chosen = new ArrayList<>(kept);
    this.participants = new ArrayList<>(holders);
    this.maxNeighbours = maxNeighbours;
  }

  /** Says whether the bytes that servers hold count before the number of their replicas. */
  RosterBuilder bySize(boolean isWanted) {
    isBySize = isWanted;
    return this;
  }

  int size() {
    return chosen.size();
  }

  List<Load> chosen() {
    return chosen;
  }

  List<ServerId> servers() {
    return chosen.stream().map(load -> load.id).toList();
  }

  /** Adds eligible servers from the cell until the roster has this size, or none is left. */
  RosterBuilder fill(int size, Cell cell, Predicate<Load> isEligible) {
    Comparator<Load> fittest =
        Comparator.<Load>comparingInt(load -> inZoneOf(load))
            .thenComparing(load -> !hasRoomFor(load))
            .thenComparing(load -> !participants.contains(load))
            .thenComparingLong(load -> isBySize ? load.bytes : 0)
            .thenComparingInt(load -> load.replicas)
            .thenComparingInt(load -> load.preferredSequencerCount);
    while (size() < size) {
      Load best = null;
      for (Load load : cell.members()) {
        if (!chosen.contains(load)
            && isEligible.test(load)
            && (best == null || fittest.compare(load, best) < 0)) {
          best = load;
        }
      }
      if (best == null) {
        break;
      }
      add(best);
    }
    return this;
  }

  void add(Load load) {
    chosen.add(load);
    if (!participants.contains(load)) {
      participants.add(load);
    }
  }

  /**
   * Shrinks the roster to this size, dropping first the servers that are down or full, and then
   * those in the fullest zone.
   */
  RosterBuilder trim(int size) {
    Comparator<Load> worst =
        Comparator.<Load, Boolean>comparing(load -> load.isDown)
            .thenComparing(load -> load.isFull)
            .thenComparingInt(this::inZoneOf)
            .thenComparingInt(load -> load.replicas);
    while (size() > size) {
      chosen.remove(Collections.max(chosen, worst));
    }
    return this;
  }

  /**
   * Returns a measure of how many pairs of servers share a zone. A lower value means that losing a
   * zone costs fewer replicas.
   */
  int crowding() {
    return chosen.stream().mapToInt(this::inZoneOf).sum();
  }

  /** Whether no server gains a neighbour beyond the limit. */
  boolean isWithinLimit() {
    return participants.stream().allMatch(load -> admits(load, load.neighboursWith(participants)));
  }

  private boolean hasRoomFor(Load candidate) {
    for (Load member : participants) {
      boolean isNew = member != candidate && !member.shared.containsKey(candidate);
      if (isNew
          && member.shared.size() + participants.size() > maxNeighbours
          && member.neighboursWith(participants) >= maxNeighbours) {
        return false;
      }
    }
    return candidate.shared.size() + participants.size() <= maxNeighbours
        || admits(candidate, candidate.neighboursWith(participants));
  }

  private boolean admits(Load load, int neighbours) {
    return neighbours <= Math.max(maxNeighbours, load.shared.size());
  }

  private int inZoneOf(Load load) {
    int count = 0;
    for (Load member : chosen) {
      count += member.zone.equals(load.zone) ? 1 : 0;
    }
    return count;
  }
}
