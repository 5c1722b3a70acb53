package tessera.group.membership;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.group.api.View;
import tessera.group.message.Admissions;
import tessera.group.message.QuorumRule;
import tessera.group.message.ViewChangeMessage;
import tessera.group.message.Viewstamp;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.LaneInquiry;
import tessera.group.store.HardState;

/**
 * Collects the members' reports for one proposal, and runs the recheck round, which shows that all
 * the reports were true at the same moment.
 *
 * <p>Reports that were true at different times do not form a quorum. A member may report, lose its
 * disk, be flushed into an <em>earlier</em> view by members that have not wedged yet, and there
 * help to confirm an edit that its report does not mention. So a report counts only if the same
 * incarnation still holds the same promise after all the other reports have arrived.
 *
 * <p>If the cut ends in a swap, its new roster may have confirmed edits that no quorum of the old
 * one has. The reports must then be a quorum of both.
 */
final class ViewChangeReports {
  /**
   * The point at which the old view ends.
   *
   * @param holders the reporters whose logs reach that point
   * @param rule the quorum rule that the reports satisfied
   * @param adopts whether the point lies in a view that is not known to have been installed
   */
  record Cut(Viewstamp point, List<GroupPeer> holders, QuorumRule rule, boolean adopts) {}

  private final long number;
  private final GroupPeers peers;
  private final HardState hardState;
  private final @Nullable View swap;
  private final boolean founding;
  private final Counter restarts;
  private final Map<GroupPeer, ViewChangeMessage.Report> reports =
      new TreeMap<>(Comparator.comparing(GroupPeer::server));
  private final Set<GroupPeer> rechecked = new TreeSet<>(Comparator.comparing(GroupPeer::server));
  private final Map<GroupPeer, LaneInquiry.Recheck> missing = new HashMap<>();
  private int round;
  private boolean isRechecking;

  /**
   * Begins with no report.
   *
   * @param swap the view of the unfinished swap in which the coordinator's log ends, if it does
   */
  ViewChangeReports(
      long number,
      GroupPeers peers,
      HardState hardState,
      @Nullable View swap,
      boolean founding,
      Counter restarts) {
    this.swap = swap;
    this.hardState = hardState;
    this.number = number;
    this.peers = peers;
    this.founding = founding;
    this.restarts = restarts;
  }

  void onReport(GroupPeer from, ViewChangeMessage.Report report) {
    // The sender knows a later roster, and may have erased its log when it left this one.
    // Its member status is about to end this view change.
    if (report.rosterEpoch() > peers.roster().epoch()) {
      return;
    }
    hardState.adopt(report.admissions());
    reports.put(from, report);
    if (isRechecking) {
      restarts.increment();
      isRechecking = false;
      rechecked.clear();
    }
  }

  void onStillWedged(GroupPeer from, int answeredRound) {
    if (isRechecking && answeredRound == round && reports.containsKey(from)) {
      rechecked.add(from);
    }
  }

  /** Discards the reports of all servers except these. */
  void retain(List<GroupPeer> servers) {
    reports.keySet().retainAll(servers);
    rechecked.retainAll(servers);
  }

  boolean has(GroupPeer peer) {
    return reports.containsKey(peer);
  }

  boolean isQuorum() {
    return reports.containsKey(peers.self())
        && ruleMetBy(reports.keySet(), this::mayProveMissing).isPresent();
  }

  /** A member that has become proven since its report still counts as that report says. */
  boolean mayBecomeQuorum(List<GroupPeer> servers) {
    return ruleMetBy(servers, this::mayProveMissing).isPresent();
  }

  /** Whether a cut that ends in this unfinished swap has had the reports that it needs. */
  boolean haveCovered(View unfinished) {
    return unfinished.equals(swap);
  }

  private boolean mayProveMissing(GroupPeer lane) {
    return isRechecking
        ? missing.containsKey(lane) && missing.get(lane).mayPass()
        : lane.missingLane().isPresent();
  }

  boolean isRechecking() {
    return isRechecking;
  }

  /** Asks the other reporters, and returns the round, which the coordinator must answer too. */
  int beginRecheck(Admissions carriedOut) {
    isRechecking = true;
    round++;
    missing.clear();
    for (GroupPeer peer : peers.all()) {
      peer.missingLane().ifPresent(inquiry -> missing.put(peer, inquiry.recheck()));
    }
    for (GroupPeer reporter : reports.keySet()) {
      if (!reporter.equals(peers.self())) {
        reporter.send(new ViewChangeMessage.Recheck(number, round, carriedOut));
      }
    }
    return round;
  }

  /**
   * Returns the cut if the rechecked reports form a quorum. The cut is the furthest reported
   * position in the latest reported view. A view that a failed coordinator left half installed is
   * therefore adopted, which is necessary because a majority may have logged it without any
   * reporter knowing.
   */
  Optional<Cut> cut() {
    return ruleMetBy(rechecked, lane -> missing.containsKey(lane) && missing.get(lane).hasPassed())
        .filter(unused -> rechecked.contains(peers.self()))
        .map(
            rule -> {
              List<GroupPeer> members = List.copyOf(rechecked);
              Viewstamp point =
                  Collections.max(members.stream().map(peer -> reportOf(peer).last()).toList());
              List<GroupPeer> holders =
                  members.stream().filter(peer -> reportOf(peer).last().equals(point)).toList();
              return new Cut(point, holders, rule, isHalfInstalled(point.view()));
            });
  }

  private boolean isHalfInstalled(long view) {
    var inView =
        rechecked.stream()
            .map(this::reportOf)
            .filter(report -> report.last().view() == view)
            .toList();
    return inView.size() < peers.roster().majority()
        && inView.stream().noneMatch(ViewChangeMessage.Report::installed);
  }

  private Optional<QuorumRule> ruleMetBy(
      Collection<GroupPeer> servers, Predicate<GroupPeer> isMissing) {
    return peers
        .ruleMetBy(servers, this::claimOf, isMissing, founding)
        .filter(
            unused ->
                swap == null
                    || servers.stream().anyMatch(peer -> lastViewOf(peer) > swap.number())
                    || peers.areQuorumAfter(swap, servers, this::claimOf, isMissing));
  }

  private QuorumRule.Voter claimOf(GroupPeer peer) {
    return has(peer) ? reportOf(peer).voter() : peer.memberStatus().voter();
  }

  private long lastViewOf(GroupPeer peer) {
    return has(peer) ? reportOf(peer).last().view() : peer.memberStatus().lastView();
  }

  private ViewChangeMessage.Report reportOf(GroupPeer peer) {
    return requireNonNull(reports.get(peer));
  }
}
