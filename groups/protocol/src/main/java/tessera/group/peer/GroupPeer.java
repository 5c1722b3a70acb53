package tessera.group.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.Prefetch;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.message.GroupMessage;
import tessera.group.message.MemberStatus;
import tessera.group.message.ProofClaim;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.ViewChangeMessage;
import tessera.group.schedule.StepTrigger;
import tessera.link.Links;
import tessera.liveness.Liveness;

/**
 * One replica's record of another server in its group: the last status received from it, and the
 * messages that have yet to be sent to it. Only the latest message of each kind is pending, so an
 * unresponsive peer causes no memory growth.
 */
public final class GroupPeer implements Links.Source {
  /** The replica, as the source of the messages on its stream to each peer. */
  public interface Outbox {
    boolean poll(GroupPeer peer, Encoder out);
  }

  /** The response to one of the peer's fetches. */
  public interface Donation {
    long id();

    /** Returns the next message, or null if it is not ready. */
    @Nullable StateTransferMessage poll();

    /** Returns whether the last poll gave the last message. */
    boolean isSent();

    /** Returns whether the peer is too likely to be dead for the response to be kept. */
    boolean hasLostPeer();

    void raisePriority();

    void close();
  }

  private static final long REGISTRY_POLL_NANOS = MILLISECONDS.toNanos(100);

  private final NeighbourTable.Neighbour neighbour;
  private final StepTrigger trigger;
  private final Outbox outbox;
  private @Nullable Donation donation;
  private Links.@Nullable Channel channel;
  private MembershipBatcher.@Nullable GroupSlot groupSlot;
  private @Nullable PeerOutlet outlet;
  private int rank = -1;
  private boolean isClosed;
  private MemberStatus memberStatus;
  private boolean isHeard;
  private boolean isEstranged;
  private Liveness.@Nullable Verdict ownVerdict;

  /** The latest proposal that gave up waiting for that process. */
  private long unansweredProposal = Long.MAX_VALUE;

  /** The configuration last sent to the peer, or null if the next status must be sent in full. */
  private @Nullable Configuration sentConfiguration;

  /** The last view sent to the peer in full, provided that no other view was announced since. */
  private long sentView;

  /** A view of which the peer was sent only the number, or 0. */
  private long unnamedView;

  private boolean isStatusPending;
  private boolean isQueryPending;
  private @Nullable ViewChangeMessage change;
  private @Nullable ProofClaim proof;
  private @Nullable StateTransferMessage request;
  private @Nullable StateTransferMessage refusal;

  public GroupPeer(
      Roster roster, NeighbourTable.Neighbour neighbour, StepTrigger trigger, Outbox outbox) {
    this.outbox = outbox;
    this.neighbour = neighbour;
    this.trigger = trigger;
    this.memberStatus = MemberStatus.unheard(roster);
    neighbour.add(this);
  }

  /** Attaches the channels to the peer. This is not called for the replica's own server. */
  public void connect(
      PeerOutlet outlet, Links.Channel channel, MembershipBatcher.GroupSlot groupSlot) {
    this.outlet = outlet;
    this.channel = channel;
    this.groupSlot = groupSlot;
    // If there is no session yet, the peer will send its status unasked when one begins.
    isQueryPending = incarnation() != null;
    isStatusPending = true;
    groupSlot.post(false);
  }

  /**
   * Returns the peer's rank in the installed roster, or -1 for a learner: a non-voting server that
   * is joining or leaving.
   */
  public int rank() {
    return rank;
  }

  public boolean isOnRoster() {
    return rank >= 0;
  }

  void onRoster(Roster roster) {
    rank = roster.rankOf(server());
  }

  NeighbourTable.Neighbour neighbour() {
    return neighbour;
  }

  public ServerId server() {
    return neighbour.server();
  }

  public @Nullable Member incarnation() {
    return neighbour.incarnation();
  }

  /** Grows with each session, which loses what was on its way, even to the same incarnation. */
  public int sessions() {
    return neighbour.sessions();
  }

  /**
   * Returns whether the registry of names lists this process. If not, schedules a step to look
   * again. Few replicas ever ask, so the registry does not wake them all at each change.
   */
  boolean isListed() {
    return neighbour.isListed() || trigger.isPast(trigger.nowNanos() + REGISTRY_POLL_NANOS);
  }

  /**
   * Whether the peer has promised this proposal, or an earlier one that it answered too late. A
   * process that is always late would otherwise be proposed and left out for ever.
   */
  public boolean hasAnswered(long proposal) {
    return memberStatus.promise() >= Math.min(proposal, unansweredProposal);
  }

  public void onUnanswered(long proposal) {
    unansweredProposal = proposal;
  }

  public MemberStatus memberStatus() {
    return memberStatus;
  }

  public boolean isAlive() {
    return !isClosed && !isEstranged && verdict() == Liveness.Verdict.ALIVE;
  }

  /**
   * Returns whether the peer is suspected, estranged or gone. This is not the opposite of {@link
   * #isAlive}: a server without a failure-detector verdict is neither.
   */
  public boolean isSuspected() {
    return verdict() == Liveness.Verdict.SUSPECTED || isEstranged || isGone();
  }

  /** Works like {@link #isSuspected}, but is false of a peer that this group only bypasses. */
  public boolean seemsDead() {
    return isSuspected()
        && (isEstranged || isClosed || neighbour.verdict() != Liveness.Verdict.ALIVE);
  }

  private Liveness.Verdict verdict() {
    return ownVerdict != null ? ownVerdict : neighbour.verdict();
  }

  /** If the peer is suspected but still in contact, schedules a step for when that may end. */
  boolean isOnlyLate() {
    return neighbour.isInContactAsSuspect() && !trigger.isPast(neighbour.contactEndNanos());
  }

  /**
   * Sets what this group goes by instead of the failure detector. See {@link GroupPeers#review}.
   */
  void overrule(Liveness.@Nullable Verdict verdict) {
    ownVerdict = verdict;
  }

  /**
   * Returns whether the peer goes by another chain of rosters. It then counts as failed, although
   * its server is alive. Otherwise it could keep the token for good, and never use it.
   */
  public boolean isEstranged() {
    return isEstranged;
  }

  public void setEstranged(boolean isEstranged) {
    this.isEstranged = isEstranged;
  }

  /** Whether the peer is a silent lane that its host may have lost with its disk. */
  boolean mayBeMissing() {
    return isSuspected() && server().lane() > 0;
  }

  /** Returns the inquiry about such a lane, if its host has lately said that it lacks it. */
  public Optional<LaneInquiry> missingLane() {
    return Optional.ofNullable(neighbour.inquiry()).filter(LaneInquiry::seemsMissing);
  }

  public boolean isGone() {
    return isClosed || neighbour.verdict() == Liveness.Verdict.GONE;
  }

  /** Returns whether the peer is gone and should be removed from views. */
  public boolean isEvictable() {
    return isClosed || neighbour.isEvictable();
  }

  public boolean isOverdue() {
    return neighbour.isOverdue();
  }

  public boolean isClosed() {
    return isClosed;
  }

  public boolean isSteady() {
    return neighbour.isSteady();
  }

  /** Returns whether this peer says that it reaches the other, or nothing if it does not say. */
  public Optional<Boolean> reaches(GroupPeer other) {
    return neighbour.reaches(other.neighbour);
  }

  public boolean isStopping() {
    return neighbour.isStopping();
  }

  public boolean isSlow() {
    return neighbour.isSlow();
  }

  /** See {@link Liveness#isShedding}. It is known only of this server itself. */
  public boolean isShedding() {
    return neighbour.isShedding();
  }

  /** Returns whether the peer has the disk space and the memory for new messages. */
  public boolean hasRoom() {
    return neighbour.hasRoom() && !memberStatus.lacksMemory() && !memberStatus.lacksDisk();
  }

  /** Whether its event loop has had no time to spare over the last second or so. */
  public boolean isFullyBusy() {
    return neighbour.isFullyBusy();
  }

  /** See {@link Liveness#hasFullStore}. */
  public boolean hasFullStore() {
    return neighbour.hasFullStore();
  }

  public void onMemberStatus(MemberStatus memberStatus) {
    this.memberStatus = memberStatus;
    isHeard = true;
    isQueryPending = false;
    if (unnamedView != 0 && !isBoundFor(unnamedView)) {
      // The peer may have lost its coordinator, and then needs the view from another member.
      queueStatusUpdate();
    }
  }

  /** Returns whether a full status has arrived, to which updates can be applied. */
  public boolean isHeard() {
    return isHeard;
  }

  /** Resets the state for a new incarnation, which knows nothing of what the previous one sent. */
  void onSession() {
    memberStatus = MemberStatus.unheard(memberStatus.roster());
    unansweredProposal = Long.MAX_VALUE;
    isHeard = false;
    change = null;
    proof = null;

    request = null;
    refusal = null;
    dropDonation();
    sentConfiguration = null;
    isStatusPending = true;
    if (groupSlot != null) {
      groupSlot.post(false);
    }
    trigger.wakeWithMany();
  }

  void onJudged() {
    if (donation != null && donation.hasLostPeer()) {
      // A snapshot is too large to keep for a peer that may be dead. A live peer asks again.
      long id = donation.id();
      dropDonation();
      refuse(id);
    }
    trigger.wakeWithMany();
  }

  /** Works like {@link #onJudged}, for a suspicion that is the only one and will be repeated. */
  void onSuspectedAlone() {
    if (donation == null) {
      trigger.wakeUnlessIdle();
    } else {
      onJudged();
    }
  }

  void rouse() {
    if (trigger.isDisturbed()) {
      trigger.wakeWithMany();
    }
  }

  /**
   * Is called when the peer's steadiness or slowness changes, which does not affect a follower in a
   * stable view.
   */
  void onSpeedChanged() {
    if (!trigger.isSettledFollower()) {
      trigger.wakeWithMany();
    }
  }

  /** Schedules a full status, for a peer that may know nothing about this replica. */
  public void queueFullStatus() {
    sentConfiguration = null;
    queueStatusUpdate();
  }

  void queueStatusUpdate() {
    isStatusPending = true;
    post();
  }

  public void query() {
    isQueryPending = true;
    post();
  }

  public void send(ViewChangeMessage message) {
    change = message;
    post();
  }

  public void send(ProofClaim message) {
    proof = message;
    post();
  }

  public void request(StateTransferMessage.Fetch fetch) {
    request = fetch;
    wake();
  }

  /** Reminds the peer of a fetch, unless that has yet to be sent. */
  public void remind(long id) {
    if (request == null) {
      request = new StateTransferMessage.Reminder(id);
      wake();
    }
  }

  public void cancel(long id) {
    request = new StateTransferMessage.Cancel(id);
    wake();
  }

  /** Notes that entries or a piece of a snapshot have come from the peer. */
  public void onDonated(long nowNanos) {
    neighbour.onDonated(nowNanos);
  }

  /** Returns when the peer's server last donated anything, for any group. */
  public long donatedNanos() {
    return neighbour.donatedNanos();
  }

  /** Sets the response to the peer's latest fetch, which supersedes any earlier one. */
  public void donate(Donation response) {
    dropDonation();
    donation = response;
  }

  /** If the response was sent already, the refusal arrives after it and is ignored. */
  public void onReminder(long id) {
    if (donation == null || donation.id() != id) {
      refuse(id);
    }
  }

  public void onCancel(long id) {
    if (donation != null && donation.id() <= id) {
      dropDonation();
    }
  }

  /**
   * Raises the priority of the pending messages, because a request is now waiting for the replica.
   */
  public void raisePriority() {
    if (donation != null) {
      donation.raisePriority();
    }
    if (hasPendingMessages()) {
      post();
    }
  }

  /**
   * Builds the pending membership messages. The status goes first, because the others depend on it.
   */
  public void writePending(GroupPeer self, Consumer<GroupMessage> out) {
    if (isStatusPending) {
      out.accept(buildStatus(self.memberStatus(), self.server()));
    }
    if (isQueryPending) {
      out.accept(new MemberStatus.Query());
    }
    if (change != null) {
      out.accept(change);
    }
    if (proof != null) {
      out.accept(proof);
    }
    isStatusPending = false;
    isQueryPending = false;
    change = null;
    proof = null;
  }

  @Override
  public boolean poll(Member peer, Encoder out) {
    return !isClosed && outbox.poll(this, out);
  }

  public @Nullable StateTransferMessage pollTransfer() {
    if (donation != null && donation.isSent()) {
      // The link polls again only when it has framed all of the previous message.
      dropDonation();
    }
    StateTransferMessage next = request;
    request = null;
    if (next == null) {
      next = refusal;
      refusal = null;
    }
    return next == null && donation != null ? donation.poll() : next;
  }

  /** Requests a slot in the next membership batch. */
  public void post() {
    if (groupSlot != null) {
      groupSlot.post(trigger.isHighPriority());
    }
  }

  /** Reads what waking the channel and being polled by it need. */
  int prefetchChannel(int depth) {
    if (depth == 0) {
      return rank + Prefetch.field(channel) + Prefetch.field(refusal);
    }
    return channel == null || outlet == null ? 0 : channel.prefetch() + outlet.prefetch();
  }

  public void wake() {
    if (channel != null) {
      channel.wake();
    }
  }

  public void wakeLazily() {
    if (channel != null) {
      channel.wakeLazily();
    }
  }

  public void close() {
    isClosed = true;
    dropDonation();
    neighbour.remove(this);
    if (outlet != null) {
      outlet.close();
    }
  }

  private GroupMessage buildStatus(MemberStatus own, ServerId self) {
    long view = own.workingView();
    boolean knowsView = view == 0 || view == sentView;
    boolean isBrief =
        own.configuration().equals(sentConfiguration)
            && own.configuration().equals(memberStatus.configuration())
            && memberStatus.lastView() > 0
            && (knowsView || (isBoundFor(view) && !awaitsViewFrom(own, self)));
    sentConfiguration = own.configuration();
    unnamedView = isBrief && !knowsView ? view : 0;
    sentView = unnamedView == 0 ? view : 0;
    return isBrief ? own.asUpdate() : own;
  }

  /**
   * Returns whether the peer is working in that view, or expects it from the view's coordinator.
   */
  private boolean isBoundFor(long view) {
    return memberStatus.workingView() == view
        || (memberStatus.promise() == view
            && memberStatus.activity() == MemberStatus.Activity.CHANGING);
  }

  /**
   * Returns whether this server coordinates the view and the peer has yet to enter it. The
   * coordinator is the view's first member.
   */
  private boolean awaitsViewFrom(MemberStatus own, ServerId self) {
    return memberStatus.workingView() != own.workingView()
        && requireNonNull(own.workingIn()).view().members().get(0).server().equals(self);
  }

  private boolean hasPendingMessages() {
    return isStatusPending || isQueryPending || change != null || proof != null;
  }

  private void refuse(long id) {
    refusal = StateTransferMessage.Unavailable.of(id);
    wake();
  }

  private void dropDonation() {
    if (donation != null) {
      donation.close();
      donation = null;
    }
  }
}
