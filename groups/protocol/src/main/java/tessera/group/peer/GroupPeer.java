package tessera.group.peer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.message.GroupMessage;
import tessera.group.message.MemberStatus;
import tessera.group.message.PrefixSummary;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.ViewChangeMessage;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepTrigger;
import tessera.link.Links;
import tessera.liveness.Liveness;

/**
 * One server of a group as one replica sees it: what it last said, and what it is owed. Of each
 * kind of message only the latest is owed, so a silent peer costs no memory.
 */
public final class GroupPeer {
  private final NeighbourTable.Neighbour neighbour;
  private final MemoryBudget memory;
  private final StepTrigger trigger;
  private @Nullable ArrayDeque<StateTransferMessage> donation;
  private Links.@Nullable Channel channel;
  private MembershipBatcher.@Nullable GroupSlot groupSlot;
  private int rank = -1;
  private boolean isClosed;
  private MemberStatus memberStatus;
  private boolean isHeard;

  /** The configuration that it was last told, or null if its next standing must be whole. */
  private @Nullable Configuration toldConfiguration;

  /** The last view that was spelled out to it, if it has been told of no other since. */
  private long toldView;

  /** A view of which it has been told only the number, or 0. */
  private long unnamedView;

  private boolean isOwedStanding;
  private boolean isOwedQuery;
  private @Nullable ViewChangeMessage change;
  private StateTransferMessage.@Nullable Fetch request;
  private StateTransferMessage.@Nullable Fetch unanswered;

  public GroupPeer(
      Roster roster, NeighbourTable.Neighbour neighbour, MemoryBudget memory, StepTrigger trigger) {
    this.neighbour = neighbour;
    this.memory = memory;
    this.trigger = trigger;
    this.memberStatus = MemberStatus.unheard(roster);
    neighbour.add(this);
  }

  /** The replica's own server has no channel. */
  public void connect(Links.Channel channel, MembershipBatcher.GroupSlot groupSlot) {
    this.channel = channel;
    this.groupSlot = groupSlot;
    // A session that is yet to begin will bring the peer's standing unasked.
    isOwedQuery = incarnation() != null;
    isOwedStanding = true;
    groupSlot.post(false);
  }

  /** Its place on the installed roster, or -1 for a guest: one that is on its way in or out. */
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

  public MemberStatus memberStatus() {
    return memberStatus;
  }

  public boolean isAlive() {
    return !isClosed && neighbour.verdict() == Liveness.Verdict.ALIVE;
  }

  /** Not the opposite of alive: a server that has not been judged yet is neither. */
  public boolean isSuspected() {
    return neighbour.verdict() == Liveness.Verdict.SUSPECTED || isGone();
  }

  public boolean isGone() {
    return isClosed || neighbour.verdict() == Liveness.Verdict.GONE;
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

  public boolean isSlow() {
    return neighbour.isSlow();
  }

  public boolean hasRoom() {
    return neighbour.hasRoom();
  }

  public void onStanding(MemberStatus memberStatus) {
    this.memberStatus = memberStatus;
    isHeard = true;
    isOwedQuery = false;
    if (unnamedView != 0 && !isBoundFor(unnamedView)) {
      // It may have lost its coordinator, and then needs another member's invitation.
      oweUpdate();
    }
  }

  /** False until a whole standing has come, for updates to apply to. */
  public boolean isHeard() {
    return isHeard;
  }

  /** A new incarnation knows nothing of what the last one said or asked. */
  void onSession() {
    memberStatus = MemberStatus.unheard(memberStatus.roster());
    isHeard = false;
    change = null;
    request = null;
    dropDonation();
    toldConfiguration = null;
    isOwedStanding = true;
    if (groupSlot != null) {
      groupSlot.post(false);
    }
    trigger.wakeWithMany();
  }

  void onJudged() {
    if (isSuspected() && (unanswered != null || donation != null)) {
      // A snapshot is too large to keep for a peer that may be dead. If it is not, it asks again.
      long id = unanswered != null ? unanswered.id() : requireNonNull(donation).getFirst().id();
      dropDonation();
      enqueue(List.of(unavailable(id)));
    }
    trigger.wakeWithMany();
  }

  /** It is more or less steady or slow than it was, which is nothing to a settled follower. */
  void onPaceJudged() {
    if (!trigger.isSettledFollower()) {
      trigger.wakeWithMany();
    }
  }

  /** For one that may know nothing of this replica. */
  public void oweStanding() {
    toldConfiguration = null;
    oweUpdate();
  }

  void oweUpdate() {
    isOwedStanding = true;
    post();
  }

  public void query() {
    isOwedQuery = true;
    post();
  }

  public void send(ViewChangeMessage message) {
    change = message;
    post();
  }

  public void request(StateTransferMessage.Fetch fetch) {
    request = fetch;
    wake();
  }

  /** Notes a fetch that is about to be answered. It supersedes any earlier one. */
  public void onFetch(StateTransferMessage.Fetch fetch) {
    dropDonation();
    unanswered = fetch;
  }

  /** Answers a fetch, unless it was superseded while the disk was being read. */
  @SuppressWarnings("ReferenceEquality")
  public // An equal one may be another incarnation's.
  void donate(StateTransferMessage.Fetch fetch, List<? extends StateTransferMessage> answer) {
    if (unanswered == fetch) {
      unanswered = null;
      // A flush waits for its tail, and must not wait for other peers' snapshots too.
      boolean isPressing =
          fetch.view() != StateTransferMessage.Fetch.DELIVERED && answer.size() == 1;
      enqueue(isPressing || mayBeGiven() ? answer : List.of(unavailable(fetch.id())));
    }
  }

  /** Whether there is memory for an answer to a fetch. */
  public boolean mayBeGiven() {
    return memory.mayDonate();
  }

  /** Somebody waits for the replica now, so its news must linger no longer. */
  public void hurry() {
    if (hasNews()) {
      post();
    }
  }

  /** Words the news that is owed. A standing goes before whatever presumes it. */
  public void tellNews(GroupPeer self, Consumer<GroupMessage> out) {
    if (isOwedStanding) {
      out.accept(tell(self.memberStatus(), self.server()));
    }
    if (isOwedQuery) {
      out.accept(new MemberStatus.Query());
    }
    if (change != null) {
      out.accept(change);
    }
    isOwedStanding = false;
    isOwedQuery = false;
    change = null;
  }

  public @Nullable StateTransferMessage pollTransfer() {
    StateTransferMessage next = request;
    request = null;
    if (next == null && donation != null) {
      next = donation.remove();
      memory.addDonated(-next.weight());
      donation = donation.isEmpty() ? null : donation;
    }
    return next;
  }

  /** Asks for a column in the next bulletin. */
  public void post() {
    if (groupSlot != null) {
      groupSlot.post(trigger.isPressed());
    }
  }

  public void wake() {
    if (channel != null) {
      channel.wake();
    }
  }

  public void close() {
    isClosed = true;
    dropDonation();
    neighbour.remove(this);
  }

  private GroupMessage tell(MemberStatus own, ServerId self) {
    long view = own.workingView();
    boolean knowsView = view == 0 || view == toldView;
    boolean isBrief =
        own.configuration().equals(toldConfiguration)
            && own.configuration().equals(memberStatus.configuration())
            && memberStatus.lastView() > 0
            && (knowsView || (isBoundFor(view) && !awaitsWordFrom(own, self)));
    toldConfiguration = own.configuration();
    unnamedView = isBrief && !knowsView ? view : 0;
    toldView = unnamedView == 0 ? view : 0;
    return isBrief ? own.asUpdate() : own;
  }

  /** Whether it works in that view, or waits to hear of it from its coordinator. */
  private boolean isBoundFor(long view) {
    return memberStatus.workingView() == view
        || (memberStatus.promise() == view
            && memberStatus.activity() == MemberStatus.Activity.CHANGING);
  }

  /** A coordinator is its view's first member. */
  private boolean awaitsWordFrom(MemberStatus own, ServerId self) {
    return memberStatus.workingView() != own.workingView()
        && requireNonNull(own.workingIn()).view().members().get(0).server().equals(self);
  }

  private static StateTransferMessage unavailable(long id) {
    return new StateTransferMessage.Unavailable(id, PrefixSummary.EMPTY.end());
  }

  private boolean hasNews() {
    return isOwedStanding || isOwedQuery || change != null;
  }

  private void enqueue(List<? extends StateTransferMessage> answer) {
    donation = new ArrayDeque<>(answer);
    answer.forEach(piece -> memory.addDonated(piece.weight()));
    wake();
  }

  private void dropDonation() {
    unanswered = null;
    if (donation != null) {
      donation.forEach(piece -> memory.addDonated(-piece.weight()));
      donation = null;
    }
  }
}
