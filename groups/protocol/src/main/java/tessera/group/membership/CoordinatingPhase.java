package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.message.ViewChangeMessage;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupCounters;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;

/**
 * Leads a view change: propose, gather the reports, recheck them, cut, and fetch up to the cut. It
 * then logs the new view as its sequencer, and its standing tells the others to flush.
 *
 * <p>It waits for a quorum and nobody else. The view names all who were invited, and the slow ones
 * flush when they get to it. Such a one may have forgotten a higher promise, but its incarnation is
 * older than every report here, so the quorum has someone in it who would have remembered.
 */
final class CoordinatingPhase implements MembershipPhase {
  /** A last resort. Giving up a change that is merely slow adds work where there is too much. */
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(15);

  private final long number;
  private final Roster roster;
  private final @Nullable Roster wanted;
  private final boolean founding;

  private final GroupPeers peers;
  private final GroupLog groupLog;
  private final StateTransferReceiver transferReceiver;
  private final StepTrigger trigger;
  private final GroupCounters counters;
  private final ViewChangeReports reports;
  private final Map<GroupPeer, Member> invited = new LinkedHashMap<>();
  private final long proposedNanos;

  private ViewChangeReports.@Nullable Cut cut;
  private boolean hasFetched;

  CoordinatingPhase(
      List<GroupPeer> servers,
      @Nullable Roster wanted,
      boolean founding,
      ReplicaComponents components,
      GroupResources resources) {
    this.roster = components.peers().roster();
    this.wanted = wanted;
    this.founding = founding;
    this.peers = components.peers();
    this.groupLog = components.groupLog();
    this.transferReceiver = components.transferReceiver();
    this.trigger = components.trigger();
    this.counters = resources.counters();
    this.number = nextNumber(peers, components.hardState().promise());
    this.reports = new ViewChangeReports(number, peers, founding, counters.rechecksRestarted);
    this.proposedNanos = trigger.nowNanos();

    counters.viewsProposed.increment();
    components.hardState().promise(number);
    var own = components.report(number);
    resources
        .log()
        .afterSync(
            () -> {
              reports.onReport(peers.self(), own);
              trigger.wake();
            });
    for (GroupPeer peer : servers) {
      Member incarnation = peer.incarnation();
      if (incarnation != null) {
        invited.put(peer, incarnation);
        peer.send(new ViewChangeMessage.Propose(number));
      }
    }
  }

  /** Above every promise that is known, and one that no other rank would choose. */
  private static long nextNumber(GroupPeers peers, long ownPromise) {
    long highest = Math.max(ownPromise, LogEntry.ViewStart.FOUNDING_VIEW);
    for (GroupPeer peer : peers.all()) {
      highest = Math.max(highest, peer.memberStatus().promise());
    }
    return highest + 1 + Math.floorMod(peers.self().rank() - highest - 1, peers.roster().size());
  }

  @Override
  public void onChangeMessage(GroupPeer from, ViewChangeMessage message) {
    if (cut != null || !isStillInvited(from)) {
      return;
    }
    if (message instanceof ViewChangeMessage.Report report) {
      reports.onReport(from, report);
    } else if (message instanceof ViewChangeMessage.StillWedged answer) {
      reports.onStillWedged(from, answer.round());
    }
  }

  @Override
  public MembershipPhase step(Next next) {
    if (peers.roster().epoch() != roster.epoch()) {
      counters.coordinatorsOutdated.increment();
      return next.seek(); // The reports are being judged by a roster that is no more.
    }
    if (cut == null) {
      invited.keySet().removeIf(peer -> !isStillInvited(peer));
      List<GroupPeer> remaining = List.copyOf(invited.keySet());
      if (!remaining.contains(peers.self())
          || !peers.couldFormQuorum(remaining, founding)
          || trigger.isPast(proposedNanos + GIVE_UP_NANOS)) {
        return next.seek();
      }
      reports.retain(remaining);
      cut = decide().orElse(null);
    }
    return cut == null ? this : flushTo(cut, next);
  }

  @Override
  public MemberStatus.Activity activity() {
    return MemberStatus.Activity.CHANGING;
  }

  private boolean isStillInvited(GroupPeer peer) {
    Member member = invited.get(peer);
    MemberStatus memberStatus = peer.memberStatus();
    boolean isWedged =
        memberStatus.promise() == number
            && memberStatus.activity() == MemberStatus.Activity.CHANGING;
    return member != null
        && member.equals(peer.incarnation())
        && !peer.isSuspected()
        && (memberStatus.promise() < number || isWedged);
  }

  private Optional<ViewChangeReports.Cut> decide() {
    if (!reports.isQuorum()) {
      return Optional.empty();
    }
    if (!reports.isRechecking()) {
      reports.beginRecheck();
    }
    return reports.cut();
  }

  private MembershipPhase flushTo(ViewChangeReports.Cut decided, Next next) {
    if (!isStillInvited(peers.self())) {
      return next.seek();
    }
    if (groupLog.logged().end().compareTo(decided.point()) >= 0) {
      return nextView().map(view -> next.work(logView(view, decided))).orElseGet(next::seek);
    }
    if (!transferReceiver.isIdle()) {
      return this;
    }
    if (hasFetched) {
      return next.seek();
    }
    hasFetched = true;
    transferReceiver.fetchView(decided.holders(), decided.point().view());
    return this;
  }

  /** None if the cut leaves a change of roster half made, and too few are here to finish it. */
  private Optional<View> nextView() {
    List<Member> present =
        invited.keySet().stream()
            .filter(peer -> isStillInvited(peer) && (reports.has(peer) || !peer.isOverdue()))
            .sorted(
                Comparator.<GroupPeer, Boolean>comparing(peer -> !peer.equals(peers.self()))
                    .thenComparingInt(GroupPeer::rank))
            .map(peer -> requireNonNull(invited.get(peer)))
            .toList();
    // The view of the cut may have been installed unseen, and so may the roster that it brings.
    Configuration atCut = groupLog.logged().view().configuration().given(roster);
    if (atCut.next() != null) {
      return viewOf(atCut, present);
    }
    return Optional.ofNullable(roster.isDecreed() ? roster.ratified() : wanted)
        .flatMap(next -> viewOf(new Configuration(roster, next), present))
        .or(() -> viewOf(atCut, present));
  }

  private Optional<View> viewOf(Configuration configuration, List<Member> present) {
    return configuration
        .installersAmong(present)
        .map(members -> new View(number, members, configuration));
  }

  private LogEntry.ViewStart logView(View view, ViewChangeReports.Cut decided) {
    if (view.configuration().next() != null) {
      boolean isNew = !view.roster().equals(groupLog.logged().view().roster());
      (isNew ? counters.rostersProposed : counters.rostersCarriedOn).increment();
    }
    var start = LogEntry.ViewStart.after(groupLog.logged().end(), view);
    groupLog.append(start);

    counters.decidedBy(decided.rule()).increment();
    if (decided.adopts()) {
      counters.viewsAdopted.increment();
    }
    return start;
  }
}
