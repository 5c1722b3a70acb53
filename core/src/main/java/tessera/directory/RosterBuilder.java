package tessera.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.directory.LoadIndex.Cell;
import tessera.directory.LoadIndex.Host;
import tessera.directory.LoadIndex.Load;

/**
 * Builds a roster one server at a time, choosing first by zone and then by load. Each host offers
 * one lane and competes with that lane's load, so its share of the replicas follows its lanes.
 */
final class RosterBuilder {
  /** An aligned lane may hold one replica more than its lightest sibling, or this fraction more. */
  private static final int ALIGNMENT_DIVISOR = 16;

  private final List<Load> chosen;

  /**
   * The chosen servers and the current members, all of which are neighbours while the board moves.
   */
  private final List<Load> participants;

  private final int maxNeighbours;
  private @Nullable Integer boardBytes;
  private Predicate<Load> isAvoided = load -> false;

  RosterBuilder(List<Load> holders, List<Load> kept, int maxNeighbours) {
    this.chosen = new ArrayList<>(kept);
    this.participants = new ArrayList<>(holders);
    this.maxNeighbours = maxNeighbours;
  }

  /** Given the board's size, the servers' heaps count before the number of their replicas. */
  RosterBuilder bySize(@Nullable Integer bytes) {
    boardBytes = bytes;
    return this;
  }

  /** These servers come after all others that serve the board's zones and neighbours as well. */
  RosterBuilder avoiding(Predicate<Load> test) {
    isAvoided = test;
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
    boolean knowsHeaps =
        boardBytes != null && cell.members().stream().allMatch(host -> host.heapBytes > 0);
    Comparator<Load> fittest =
        Comparator.<Load, Boolean>comparing(this::replacesSibling)
            .thenComparingInt(this::inZoneOf)
            .thenComparing(load -> !hasRoomFor(load))
            .thenComparing(load -> !participants.contains(load))
            .thenComparing(isAvoided::test)
            .thenComparingDouble(
                load -> bytesWithBoardOn(load.host) / (knowsHeaps ? load.host.heapBytes : 1))
            .thenComparingInt(load -> load.replicas)
            .thenComparingInt(load -> load.preferredSequencerCount);
    while (size() < size) {
      Load best = null;
      for (Host host : cell.members()) {
        if (includes(host)) {
          continue;
        }
        Load load = laneOn(host);
        if (isEligible.test(load) && (best == null || fittest.compare(load, best) < 0)) {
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

  private double bytesWithBoardOn(Host host) {
    return boardBytes == null ? 0 : (double) (host.bytes + boardBytes);
  }

  /** Such a lane is the last resort, because the roster must shrink before it can join. */
  private boolean replacesSibling(Load load) {
    return load.host.hasOneOf(participants) && !participants.contains(load);
  }

  boolean includes(Host host) {
    return host.hasOneOf(chosen);
  }

  /**
   * Returns the lane on which this host would hold the board. A lane that has the board keeps it,
   * since no roster may have two lanes of a host. Otherwise it is a light lane that is aligned with
   * the chosen ones. A lane then has about as many neighbours as its host, and each of its
   * datagrams and heartbeats serves many boards.
   */
  Load laneOn(Host host) {
    for (Load load : participants) {
      if (load.host == host && !load.isGone()) {
        return load;
      }
    }
    if (host.lanes.size() == 1) {
      return host.lanes.get(0);
    }
    int least = host.lanes.stream().mapToInt(lane -> lane.replicas).min().orElseThrow();
    return host.lanes.stream()
        .filter(lane -> lane.replicas <= least + Math.max(1, least / ALIGNMENT_DIVISOR))
        .min(
            Comparator.<Load>comparingLong(
                    lane -> -chosen.stream().filter(lane::isAlignedWith).count())
                .thenComparingInt(lane -> lane.replicas)
                .thenComparingLong(lane -> lane.weight))
        .orElseThrow();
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
        Comparator.<Load, Boolean>comparing(Load::isDown)
            .thenComparing(load -> load.host.isFull)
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
    return participants.stream().allMatch(load -> admits(load.host));
  }

  private boolean hasRoomFor(Load candidate) {
    for (Load participant : participants) {
      Host member = participant.host;
      boolean isNew = member != candidate.host && !member.shared.containsKey(candidate.host);
      if (isNew
          && member.shared.size() + participants.size() > maxNeighbours
          && member.neighboursWith(participants) >= maxNeighbours) {
        return false;
      }
    }
    return candidate.host.shared.size() + participants.size() <= maxNeighbours
        || admits(candidate.host);
  }

  private boolean admits(Host host) {
    return host.neighboursWith(participants) <= Math.max(maxNeighbours, host.shared.size());
  }

  private int inZoneOf(Load load) {
    int count = 0;
    for (Load member : chosen) {
      count += member.host.zone.equals(load.host.zone) ? 1 : 0;
    }
    return count;
  }
}
