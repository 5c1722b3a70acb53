package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.Admissions;
import tessera.group.message.LogEntry;
import tessera.group.message.LogTrust;
import tessera.group.message.MemberStatus;
import tessera.group.message.QuorumRule;
import tessera.group.message.ViewChangeMessage;
import tessera.group.message.Viewstamp;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupCounters;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;
import tessera.log.Log;

/**
 * The phase of the replica that coordinates a view change. It proposes a view number, collects the
 * members' reports, rechecks them, chooses the cut, and fetches any entries that it lacks up to the
 * cut. It then logs the new view with itself as the sequencer, and its next {@link MemberStatus}
 * tells the other members to flush.
 *
 * <p>The coordinator waits for a quorum of reports and no more. The new view may also name invited
 * members that have not reported, and they flush later. Such a member may have lost its disk and so
 * forgotten a higher promise. That is safe, because its incarnation started before any of these
 * reports was made, so the quorum includes a member that would have remembered.
 */
final class CoordinatingPhase implements MembershipPhase {
  /**
   * The timeout is long because it is a last resort. Abandoning a view change that is only slow
   * adds work to servers that are already overloaded.
   */
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(15);

  /** How long a quorum waits for a sign of life from a log that it is to admit. */
  private static final long SIGN_OF_LIFE_NANOS = SECONDS.toNanos(1);

  private final long number;
  private final Roster roster;
  private final @Nullable Roster wanted;

  private final GroupPeers peers;
  private final HardState hardState;
  private final Log log;
  private final GroupLog groupLog;
  private final StateTransferReceiver transferReceiver;
  private final LongSupplier progress;
  private final StepTrigger trigger;
  private final GroupCounters counters;
  private final RosterProposal rosterProposal;
  private final ViewChangeReports reports;
  private final Map<GroupPeer, Member> invited = new LinkedHashMap<>();

  private final List<Member> guests = new ArrayList<>(0);

  /** Nothing is sent twice, so an invitation lapses with the session that carried it. */
  private final Map<GroupPeer, Integer> sessions = new HashMap<>();

  private final Admissions proposed;
  private final long proposedNanos;
  private final Patience patience;

  private ViewChangeReports.@Nullable Cut cut;
  private boolean hasFetched;

  CoordinatingPhase(
      List<GroupPeer> servers,
      @Nullable Roster wanted,
      boolean founding,
      RosterProposal rosterProposal,
      ReplicaComponents components,
      GroupResources resources) {
    this.roster = components.peers().roster();
    this.wanted = wanted;
    this.rosterProposal = rosterProposal;
    this.peers = components.peers();
    this.hardState = components.hardState();
    this.log = resources.log();
    this.groupLog = components.groupLog();
    this.transferReceiver = components.transferReceiver();
    this.progress = components.progress();
    this.trigger = components.trigger();
    this.counters = resources.counters();
    this.number = nextNumber(peers, components.hardState().promise());
    this.reports =
        new ViewChangeReports(
            number, peers, hardState, swapToCarryOn(), founding, counters.rechecksRestarted);
    this.proposedNanos = trigger.nowNanos();
    this.patience = new Patience(components);

    counters.viewsProposed.increment();
    for (GroupPeer peer : servers) {
      Member incarnation = peer.incarnation();
      if (incarnation != null) {
        invited.put(peer, incarnation);
        sessions.put(peer, peer.sessions());
        admit(peer, incarnation, servers);
        if (components.reconfiguration().mayBeGuest(peer)) {
          guests.add(incarnation);
        }
      }
    }
    hardState.promise(number);
    var own = components.report(number);
    log.afterSync(
        () -> {
          reports.onReport(peers.self(), own);
          trigger.wake();
        });
    this.proposed = hardState.admissions();
    var proposal = new ViewChangeMessage.Propose(number, proposed);
    invited.keySet().forEach(peer -> peer.send(proposal));
  }

  /** Returns the view in which the log ends, if that is a swap which may have been installed. */
  private @Nullable View swapToCarryOn() {
    View last = groupLog.logged().view();
    return last.configuration().given(roster).isSwap() && rosterProposal.cutWithoutIt().isEmpty()
        ? last
        : null;
  }

  /**
   * A new log is not admitted while its promise is below another member's. Its status may then be
   * from before a later log took its place, of which this replica need not have heard, and which
   * the admission would discount. If it lives, this proposal raises its promise for the next one.
   */
  private void admit(GroupPeer peer, Member incarnation, List<GroupPeer> servers) {
    QuorumRule.Voter voter = peers.voterOf(peer);
    long promise = peer.memberStatus().promise();
    if (voter.trust() != LogTrust.NONE
        || servers.stream().allMatch(other -> other.memberStatus().promise() <= promise)) {
      hardState.adopt(hardState.admissions().admit(incarnation, voter, promise, number));
    }
  }

  /**
   * Returns a view number above every known promise. Modulo the roster's size it equals this
   * server's rank, so no other server of the roster chooses the same number.
   */
  private static long nextNumber(GroupPeers peers, long ownPromise) {
    long highest = Math.max(ownPromise, LogEntry.ViewStart.FOUNDING_VIEW);
    for (GroupPeer peer : peers.all()) {
      highest = Math.max(highest, peer.memberStatus().promise());
    }
    return highest + 1 + Math.floorMod(peers.self().rank() - highest - 1, peers.roster().size());
  }

  @Override
  public void onChangeMessage(GroupPeer from, ViewChangeMessage message) {
    if (cut != null || !isTakingPart(from)) {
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
      return next.seek(); // The reports were being judged against an obsolete roster.
    }
    if (cut == null) {
      if (patience.outlastsSuspicions()) {
        return this;
      }
      invited.keySet().removeIf(peer -> !isStillInvited(peer));
      List<GroupPeer> remaining = List.copyOf(invited.keySet());
      if (!remaining.contains(peers.self())
          || !reports.mayBecomeQuorum(remaining)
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
    return isTakingPart(peer) && !peer.isSuspected();
  }

  private boolean isTakingPart(GroupPeer peer) {
    Member member = invited.get(peer);
    MemberStatus memberStatus = peer.memberStatus();
    boolean isWedged =
        memberStatus.promise() == number
            && memberStatus.activity() == MemberStatus.Activity.CHANGING;
    return member != null
        && member.equals(peer.incarnation())
        && sessions.getOrDefault(peer, -1) == peer.sessions()
        && !peers.isBarred(peer)
        && (memberStatus.promise() < number || isWedged);
  }

  /** A member that fails this test is left out, and a later proposal admits it. */
  private boolean mayBeNamed(GroupPeer peer) {
    return isAdmitted(peer) && !owesSignOfLife(peer);
  }

  private boolean isAdmitted(GroupPeer peer) {
    return proposed.mayName(requireNonNull(invited.get(peer)), peers.voterOf(peer), number);
  }

  /**
   * A replaced process usually stops soon after it wakes, and is suspected only later. A view that
   * admitted its log meanwhile, even an empty one, would supplant its successor for nothing. Its
   * promise is sign enough, since its report waits for a disk that may be slow.
   */
  private boolean owesSignOfLife(GroupPeer peer) {
    return peer.isOnRoster()
        && peers.voterOf(peer).trust() == LogTrust.NONE
        && isAdmitted(peer)
        && !reports.has(peer)
        && !peer.hasAnswered(number);
  }

  private Optional<ViewChangeReports.Cut> decide() {
    if (!reports.isQuorum()
        || (invited.keySet().stream().anyMatch(this::owesSignOfLife)
            && !trigger.isPast(proposedNanos + SIGN_OF_LIFE_NANOS))) {
      return Optional.empty();
    }
    // An answer during the recheck must not add a member whose admission the quorum has not logged.
    for (GroupPeer silent : invited.keySet().stream().filter(this::owesSignOfLife).toList()) {
      silent.onUnanswered(number);
      invited.remove(silent);
    }
    if (!reports.isRechecking()) {
      beginRecheck();
    }
    return reports.cut();
  }

  /** Before the view names a new log, a quorum logs that it may. */
  private void beginRecheck() {
    List<Member> members =
        invited.keySet().stream().filter(this::mayBeNamed).map(invited::get).toList();
    Admissions carriedOut = proposed.carriedOutBy(members, number);
    int round = reports.beginRecheck(carriedOut);
    if (carriedOut.equals(Admissions.NONE)) {
      reports.onStillWedged(peers.self(), round);
    } else {
      hardState.log(carriedOut);
      log.afterSync(
          () -> {
            reports.onStillWedged(peers.self(), round);
            trigger.wake();
          });
    }
  }

  private MembershipPhase flushTo(ViewChangeReports.Cut decided, Next next) {
    if (!isStillInvited(peers.self()) || !mayBeNamed(peers.self())) {
      return next.seek();
    }
    if (groupLog.logged().end().compareTo(decided.point()) >= 0) {
      return nextView().map(start -> next.work(logView(start, decided))).orElseGet(next::seek);
    }
    if (!transferReceiver.isIdle()) {
      // The members stay wedged meanwhile, so a full disk must not keep another from leading.
      boolean isInTheWay =
          transferReceiver.awaitsRoom() && !peers.self().hasRoom() && peers.couldAnyLead();
      return isInTheWay ? next.seek() : this;
    }
    if (hasFetched) {
      return next.seek();
    }
    hasFetched = true;
    transferReceiver.fetchView(decided.holders(), decided.point().view());
    return this;
  }

  /**
   * Builds the new view. The result is empty if the cut leaves a roster change unfinished and too
   * few members are present to finish it, unless this replica can withdraw that change.
   */
  private Optional<LogEntry.ViewStart> nextView() {
    List<Member> present =
        invited.keySet().stream()
            .filter(peer -> isStillInvited(peer) && (reports.has(peer) || !peer.isOverdue()))
            .filter(this::mayBeNamed)
            .sorted(
                Comparator.<GroupPeer, Boolean>comparing(peer -> !peer.equals(peers.self()))
                    .thenComparingInt(GroupPeer::rank))
            .map(peer -> requireNonNull(invited.get(peer)))
            .toList();
    // The cut's view, and so its roster, may have been installed without this replica knowing.
    Configuration atCut = groupLog.logged().view().configuration().given(roster);
    Viewstamp end = groupLog.logged().end();
    Configuration unchanged = Configuration.of(roster);
    if (atCut.isSwap()) {
      View swap = swapToCarryOn();
      if (swap == null) {
        return rosterProposal.cutWithoutIt().flatMap(before -> viewOf(unchanged, present, before));
      }
      // If this replica has only now fetched the swap, its next proposal asks both rosters.
      return reports.haveCovered(swap) ? viewOf(atCut, present, end) : Optional.empty();
    } else if (atCut.next() != null) {
      List<Member> reliable = present.stream().filter(this::hasRoom).toList();
      return rosterProposal
          .cutWithoutIt()
          .filter(
              unused ->
                  !(atCut.areMajorityOfBoth(reliable) && atCut.hasNewcomerAmong(present))
                      && unchanged.areMajorityOfBoth(reliable))
          .flatMap(before -> viewOf(unchanged, present, before))
          .or(() -> viewOf(atCut, present, end));
    }
    return Optional.ofNullable(roster.isDecreed() ? roster.ratified() : wanted)
        .map(next -> new Configuration(roster, next.asProposedBy(number, roster)))
        .filter(changing -> changing.hasNewcomerAmong(present))
        .flatMap(changing -> viewOf(changing, present, end))
        .or(() -> viewOf(atCut, present, end));
  }

  private boolean hasRoom(Member member) {
    return requireNonNull(peers.find(member.server())).hasRoom();
  }

  private boolean isSlow(Member member) {
    return requireNonNull(peers.find(member.server())).isSlow();
  }

  private Optional<LogEntry.ViewStart> viewOf(
      Configuration configuration, List<Member> present, Viewstamp after) {
    boolean beginsEra = configuration.latest().era() > groupLog.era();
    long eraBeganMillis = beginsEra ? Math.max(1, trigger.wallMillis()) : 0;
    long certainProgress = beginsEra ? progress.getAsLong() : 0;
    if (certainProgress == ReplicaComponents.NO_PROGRESS) {
      return Optional.empty(); // A guess would renumber confirmed messages, or reuse numbers.
    }
    return configuration
        .installersAmong(present, member -> hasRoom(member) && !isSlow(member))
        .map(members -> configuration.next() == null ? withGuests(members, present) : members)
        .filter(members -> ServerId.onDistinctHosts(members.stream().map(Member::server).toList()))
        .map(
            members ->
                new View(number, members, configuration, eraBeganMillis, certainProgress, false))
        .map(view -> LogEntry.ViewStart.after(after, view));
  }

  private List<Member> withGuests(List<Member> members, List<Member> present) {
    return guests.isEmpty()
        ? members
        : Stream.concat(members.stream(), guests.stream().filter(present::contains)).toList();
  }

  private LogEntry.ViewStart logView(LogEntry.ViewStart start, ViewChangeReports.Cut decided) {
    if (start.view().configuration().next() != null) {
      boolean isCarriedOn = start.view().roster().equals(groupLog.logged().view().roster());
      (isCarriedOn ? counters.rostersCarriedOn : counters.rostersProposed).increment();
      rosterProposal.onProposed(start, isCarriedOn);
    } else if (start.position() <= groupLog.last()) {
      counters.rostersWithdrawn.increment();
    }
    groupLog.append(start);

    counters.decidedBy(decided.rule()).increment();
    if (decided.adopts()) {
      counters.viewsAdopted.increment();
    }
    return start;
  }
}
