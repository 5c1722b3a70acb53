package tessera.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.liveness.Liveness;

/**
 * One server of a group as one replica sees it: what it last said, and what it is owed. Of each
 * kind of message only the latest is owed, so a silent peer costs no memory.
 */
final class Peer {
  private final Neighbours.Neighbour neighbour;
  private final MemoryBudget memory;
  private final Waker waker;
  private @Nullable ArrayDeque<TransferMessage> donation;
  private Links.@Nullable Channel channel;
  private Bulletins.@Nullable Column column;
  private int rank = -1;
  private boolean isClosed;
  private Standing standing;
  private boolean isHeard;

  /** The configuration that it was last told, or null if its next standing must be whole. */
  private @Nullable Configuration toldConfiguration;

  /** The last view that was spelled out to it, if it has been told of no other since. */
  private long toldView;

  /** A view of which it has been told only the number, or 0. */
  private long unnamedView;

  private boolean isOwedStanding;
  private boolean isOwedQuery;
  private @Nullable ChangeMessage change;
  private TransferMessage.@Nullable Fetch request;
  private TransferMessage.@Nullable Fetch unanswered;

  Peer(Roster roster, Neighbours.Neighbour neighbour, MemoryBudget memory, Waker waker) {
    this.neighbour = neighbour;
    this.memory = memory;
    this.waker = waker;
    this.standing = Standing.unheard(roster);
    neighbour.add(this);
  }

  /** The replica's own server has no channel. */
  void connect(Links.Channel channel, Bulletins.Column column) {
    this.channel = channel;
    this.column = column;
    // A session that is yet to begin will bring the peer's standing unasked.
    isOwedQuery = incarnation() != null;
    isOwedStanding = true;
    column.post(false);
  }

  /** Its place on the installed roster, or -1 for a guest: one that is on its way in or out. */
  int rank() {
    return rank;
  }

  boolean isOnRoster() {
    return rank >= 0;
  }

  void onRoster(Roster roster) {
    rank = roster.rankOf(server());
  }

  Neighbours.Neighbour neighbour() {
    return neighbour;
  }

  ServerId server() {
    return neighbour.server();
  }

  @Nullable Member incarnation() {
    return neighbour.incarnation();
  }

  Standing standing() {
    return standing;
  }

  boolean isAlive() {
    return !isClosed && neighbour.verdict() == Liveness.Verdict.ALIVE;
  }

  /** Not the opposite of alive: a server that has not been judged yet is neither. */
  boolean isSuspected() {
    return neighbour.verdict() == Liveness.Verdict.SUSPECTED || isGone();
  }

  boolean isGone() {
    return isClosed || neighbour.verdict() == Liveness.Verdict.GONE;
  }

  boolean isOverdue() {
    return neighbour.isOverdue();
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isSteady() {
    return neighbour.isSteady();
  }

  boolean isSlow() {
    return neighbour.isSlow();
  }

  boolean hasRoom() {
    return neighbour.hasRoom();
  }

  void onStanding(Standing standing) {
    this.standing = standing;
    isHeard = true;
    isOwedQuery = false;
    if (unnamedView != 0 && !isBoundFor(unnamedView)) {
      // It may have lost its coordinator, and then needs another member's invitation.
      oweUpdate();
    }
  }

  /** False until a whole standing has come, for updates to apply to. */
  boolean isHeard() {
    return isHeard;
  }

  /** A new incarnation knows nothing of what the last one said or asked. */
  void onSession() {
    standing = Standing.unheard(standing.roster());
    isHeard = false;
    change = null;
    request = null;
    dropDonation();
    toldConfiguration = null;
    isOwedStanding = true;
    if (column != null) {
      column.post(false);
    }
    waker.wakeWithMany();
  }

  void onJudged() {
    if (isSuspected() && (unanswered != null || donation != null)) {
      // A snapshot is too large to keep for a peer that may be dead. If it is not, it asks again.
      long id = unanswered != null ? unanswered.id() : requireNonNull(donation).getFirst().id();
      dropDonation();
      enqueue(List.of(unavailable(id)));
    }
    waker.wakeWithMany();
  }

  /** It is more or less steady or slow than it was, which is nothing to a settled follower. */
  void onPaceJudged() {
    if (!waker.isSettledFollower()) {
      waker.wakeWithMany();
    }
  }

  /** For one that may know nothing of this replica. */
  void oweStanding() {
    toldConfiguration = null;
    oweUpdate();
  }

  void oweUpdate() {
    isOwedStanding = true;
    post();
  }

  void query() {
    isOwedQuery = true;
    post();
  }

  void send(ChangeMessage message) {
    change = message;
    post();
  }

  void request(TransferMessage.Fetch fetch) {
    request = fetch;
    wake();
  }

  /** Notes a fetch that is about to be answered. It supersedes any earlier one. */
  void onFetch(TransferMessage.Fetch fetch) {
    dropDonation();
    unanswered = fetch;
  }

  /** Answers a fetch, unless it was superseded while the disk was being read. */
  @SuppressWarnings("ReferenceEquality") // An equal one may be another incarnation's.
  void donate(TransferMessage.Fetch fetch, List<? extends TransferMessage> answer) {
    if (unanswered == fetch) {
      unanswered = null;
      // A flush waits for its tail, and must not wait for other peers' snapshots too.
      boolean isPressing = fetch.view() != TransferMessage.Fetch.DELIVERED && answer.size() == 1;
      enqueue(isPressing || mayBeGiven() ? answer : List.of(unavailable(fetch.id())));
    }
  }

  /** Whether there is memory for an answer to a fetch. */
  boolean mayBeGiven() {
    return memory.mayDonate();
  }

  /** Somebody waits for the replica now, so its news must linger no longer. */
  void hurry() {
    if (hasNews()) {
      post();
    }
  }

  /** Words the news that is owed. A standing goes before whatever presumes it. */
  void tellNews(Peer self, Consumer<GroupMessage> out) {
    if (isOwedStanding) {
      out.accept(tell(self.standing(), self.server()));
    }
    if (isOwedQuery) {
      out.accept(new Standing.Query());
    }
    if (change != null) {
      out.accept(change);
    }
    isOwedStanding = false;
    isOwedQuery = false;
    change = null;
  }

  @Nullable TransferMessage pollTransfer() {
    TransferMessage next = request;
    request = null;
    if (next == null && donation != null) {
      next = donation.remove();
      memory.addDonated(-next.weight());
      donation = donation.isEmpty() ? null : donation;
    }
    return next;
  }

  /** Asks for a column in the next bulletin. */
  void post() {
    if (column != null) {
      column.post(waker.isPressed());
    }
  }

  void wake() {
    if (channel != null) {
      channel.wake();
    }
  }

  void close() {
    isClosed = true;
    dropDonation();
    neighbour.remove(this);
  }

  private GroupMessage tell(Standing own, ServerId self) {
    long view = own.workingView();
    boolean knowsView = view == 0 || view == toldView;
    boolean isBrief =
        own.configuration().equals(toldConfiguration)
            && own.configuration().equals(standing.configuration())
            && standing.lastView() > 0
            && (knowsView || (isBoundFor(view) && !awaitsWordFrom(own, self)));
    toldConfiguration = own.configuration();
    unnamedView = isBrief && !knowsView ? view : 0;
    toldView = unnamedView == 0 ? view : 0;
    return isBrief ? own.asUpdate() : own;
  }

  /** Whether it works in that view, or waits to hear of it from its coordinator. */
  private boolean isBoundFor(long view) {
    return standing.workingView() == view
        || (standing.promise() == view && standing.mood() == Standing.Mood.CHANGING);
  }

  /** A coordinator is its view's first member. */
  private boolean awaitsWordFrom(Standing own, ServerId self) {
    return standing.workingView() != own.workingView()
        && requireNonNull(own.workingIn()).view().members().get(0).server().equals(self);
  }

  private static TransferMessage unavailable(long id) {
    return new TransferMessage.Unavailable(id, Prefix.EMPTY.end());
  }

  private boolean hasNews() {
    return isOwedStanding || isOwedQuery || change != null;
  }

  private void enqueue(List<? extends TransferMessage> answer) {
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
