package tessera.group.membership;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.base.Counter;
import tessera.group.message.QuorumRule;
import tessera.group.message.ViewChangeMessage;
import tessera.group.message.Viewstamp;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;

/**
 * The reports on one proposal, and the Recheck round that makes them simultaneous.
 *
 * <p>Reports that were each true once prove nothing together. A member may report, lose its disk,
 * be flushed into an <em>earlier</em> view by members that have not wedged yet, and there help to
 * confirm an edit that its report knows nothing of. So a report counts only if the same incarnation
 * is still on the same promise after all the others have come in.
 */
final class ViewChangeReports {
  /** Where the old view ends, and who can give it. */
  record Cut(Viewstamp point, List<GroupPeer> holders, QuorumRule rule, boolean adopts) {}

  private final long number;
  private final GroupPeers peers;
  private final boolean founding;
  private final Counter restarts;
  private final Map<GroupPeer, ViewChangeMessage.Report> reports =
      new TreeMap<>(Comparator.comparing(GroupPeer::server));
  private final Set<GroupPeer> rechecked = new TreeSet<>(Comparator.comparing(GroupPeer::server));
  private int round;
  private boolean isRechecking;

  ViewChangeReports(long number, GroupPeers peers, boolean founding, Counter restarts) {
    this.number = number;
    this.peers = peers;
    this.founding = founding;
    this.restarts = restarts;
  }

  void onReport(GroupPeer from, ViewChangeMessage.Report report) {
    // It may have erased its log on leaving. Its standing is about to end this change.
    if (report.rosterEpoch() > peers.roster().epoch()) {
      return;
    }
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

  /** Forgets all but these servers. */
  void retain(List<GroupPeer> servers) {
    reports.keySet().retainAll(servers);
    rechecked.retainAll(servers);
  }

  boolean has(GroupPeer peer) {
    return reports.containsKey(peer);
  }

  boolean isQuorum() {
    return reports.containsKey(peers.self()) && ruleMetBy(reports.keySet()).isPresent();
  }

  boolean isRechecking() {
    return isRechecking;
  }

  void beginRecheck() {
    isRechecking = true;
    round++;
    rechecked.add(peers.self());
    for (GroupPeer reporter : reports.keySet()) {
      if (!reporter.equals(peers.self())) {
        reporter.send(new ViewChangeMessage.Recheck(number, round));
      }
    }
  }

  /**
   * The furthest point in the latest view, if the rechecked reports are enough. A view that a dead
   * coordinator left half installed is thereby adopted: a majority may have logged it unseen.
   */
  Optional<Cut> cut() {
    return ruleMetBy(rechecked)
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

  private Optional<QuorumRule> ruleMetBy(Collection<GroupPeer> servers) {
    var witnesses =
        servers.stream().filter(GroupPeer::isOnRoster).map(peer -> reportOf(peer).voter()).toList();
    return QuorumRule.metBy(witnesses, peers.roster(), founding);
  }

  private ViewChangeMessage.Report reportOf(GroupPeer peer) {
    return requireNonNull(reports.get(peer));
  }
}
