package tessera.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import tessera.base.ServerId;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Load;

/** A roster that is being chosen, one server at a time: by zone first, and then by load. */
final class RosterBuilder {
  private final List<Load> chosen;

  /** The chosen, and those who hold the board now: they are all neighbours while it moves. */
  private final List<Load> company;

  private final int maxNeighbours;

  RosterBuilder(List<Load> holders, List<Load> kept, int maxNeighbours) {
    this.chosen = new ArrayList<>(kept);
    this.company = new ArrayList<>(holders);
    this.maxNeighbours = maxNeighbours;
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

  /** Adds eligible servers of the cell until there are so many, or none is left. */
  RosterBuilder fill(int size, Cell cell, Predicate<Load> isEligible) {
    Comparator<Load> fittest =
        Comparator.<Load>comparingInt(load -> inZoneOf(load))
            .thenComparing(load -> !hasRoomFor(load))
            .thenComparing(load -> !company.contains(load))
            .thenComparingInt(load -> load.replicas)
            .thenComparingInt(load -> load.homes);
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
    if (!company.contains(load)) {
      company.add(load);
    }
  }

  /** Drops servers until there are so many: those that are down, then from the fullest zone. */
  RosterBuilder trim(int size) {
    Comparator<Load> worst =
        Comparator.<Load, Boolean>comparing(load -> load.isDown)
            .thenComparingInt(this::inZoneOf)
            .thenComparingInt(load -> load.replicas);
    while (size() > size) {
      chosen.remove(Collections.max(chosen, worst));
    }
    return this;
  }

  /** How many pairs share a zone, roughly. The fewer, the less the loss of one zone takes. */
  int crowding() {
    return chosen.stream().mapToInt(this::inZoneOf).sum();
  }

  /** Whether nobody gains a neighbour beyond the limit. */
  boolean isWithinLimit() {
    return company.stream().allMatch(load -> admits(load, load.neighboursWith(company)));
  }

  private boolean hasRoomFor(Load candidate) {
    for (Load member : company) {
      boolean isNew = member != candidate && !member.shared.containsKey(candidate);
      if (isNew
          && member.shared.size() + company.size() > maxNeighbours
          && member.neighboursWith(company) >= maxNeighbours) {
        return false;
      }
    }
    return candidate.shared.size() + company.size() <= maxNeighbours
        || admits(candidate, candidate.neighboursWith(company));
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
