package tessera.group.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.SetAsideCopy;
import tessera.group.api.View;
import tessera.group.message.MemberStatus;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;

/**
 * Follows the chain of a group's rosters for one replica: which is installed, which should come
 * next, whom the replica must therefore deal with, and whether it is itself still wanted.
 *
 * <p>That a roster is installed is a fact that never ceases to hold, so anyone's word for it will
 * do. A newcomer needs no orders of its own: it is a <em>guest</em> for as long as some member's
 * standing speaks of a next roster with its name on it.
 */
public final class Reconfiguration {
  /** A leaver takes no new work from when it hears, and this is ample to finish what it has. */
  private static final long NOTICE_NANOS = SECONDS.toNanos(1);

  private static final long INQUIRY_NANOS = SECONDS.toNanos(5);

  private final GroupPeers peers;
  private final HardState hardState;
  private final GroupLog groupLog;
  private final StepTrigger trigger;

  private @Nullable Roster intended;
  private long intendedSinceNanos;
  private View seated = View.NONE;
  private long loggedView;
  private long inquiryNanos;
  private Configuration announced;
  private List<Roster> awaited = List.of();
  private boolean hasNews;
  private boolean wasLeftOut;

  public Reconfiguration(
      GroupPeers peers, HardState hardState, GroupLog groupLog, StepTrigger trigger) {
    this.peers = peers;
    this.hardState = hardState;
    this.groupLog = groupLog;
    this.trigger = trigger;
    this.announced = Configuration.of(hardState.roster());
  }

  /** For this replica's standing. A change that it has logged goes before one that it intends. */
  Configuration announced() {
    return announced;
  }

  public void learn(Roster installed) {
    if (hardState.learn(installed, peers.identity().server())) {
      hasNews = true;
      wasLeftOut |= !installed.contains(peers.identity().server());
      review();
    }
  }

  public void intend(Roster installed, @Nullable Roster next) {
    learn(installed);
    if (!Objects.equals(next, intended)) {
      intended = next;
      intendedSinceNanos = trigger.nowNanos();
      review();
    }
  }

  public void onStanding(GroupPeer from, MemberStatus memberStatus) {
    boolean isNews =
        !Objects.equals(
            memberStatus.configuration().next(), from.memberStatus().configuration().next());
    from.onStanding(memberStatus);
    if (isNews || !awaited.isEmpty()) {
      review();
    }
    if (memberStatus.lastView() == 0 && isInviting(from)) {
      from.oweStanding(); // It may have just erased itself, and only a standing opens it again.
    }
  }

  /** The replica needs a peer for each member of the view that it is about to work in. */
  void memberIndex(View view) {
    boolean hasGuests =
        !seated.members().stream().allMatch(this::isOnRoster)
            || !view.members().stream().allMatch(this::isOnRoster);
    seated = view;
    if (hasGuests) {
      review();
    }
  }

  /** Takes up what the log has shown since the last step. */
  public void step() {
    View logged = groupLog.logged().view();
    learn(logged.configuration().installed());
    learn(groupLog.deliveredView().roster());
    if (logged.number() != loggedView) {
      loggedView = logged.number();
      if (announced.next() != null || logged.configuration().next() != null) {
        review();
      }
    }
    // The members may have no reason to speak to a newcomer whose view came to nothing.
    while (!peers.self().isOnRoster() && trigger.isPast(inquiryNanos)) {
      inquiryNanos = trigger.nowNanos() + INQUIRY_NANOS;
      peers.all().forEach(GroupPeer::query);
    }
  }

  /** The intended roster, if the sequencer can bring it in now without holding anyone up. */
  @Nullable Roster dueRoster(Predicate<GroupPeer> isPresent, Predicate<GroupPeer> isJoiner) {
    Roster next = intended;
    if (next == null
        || !next.follows(peers.roster())
        || !next.contains(peers.identity().server())) {
      return null;
    }
    int ready = 0;
    for (GroupPeer peer : peers.all()) {
      boolean stays = next.contains(peer.server());
      if (peer.isOnRoster() && stays) {
        ready += isPresent.test(peer) ? 1 : 0;
      } else if (stays) {
        if (!isJoiner.test(peer)) {
          return null;
        }
        ready++;
      } else if (isPresent.test(peer) && !trigger.isPast(intendedSinceNanos + NOTICE_NANOS)) {
        return null;
      }
    }
    return ready >= next.majority() ? next : null;
  }

  public boolean isLeaving(GroupPeer peer) {
    if (!peer.isOnRoster()) {
      return !isAwaited(peer);
    }
    return !awaited.isEmpty() && awaited.stream().anyMatch(next -> !next.contains(peer.server()));
  }

  /** Whether this replica, or one on its roster, speaks of a next roster with that peer on it. */
  boolean isAwaited(GroupPeer peer) {
    return awaited.stream().anyMatch(next -> next.contains(peer.server()));
  }

  /**
   * Whether the replica may erase itself. A newcomer that has logged the view that brings it in may
   * not, whatever is intended by now: that view may have been installed on its word.
   *
   * <p>One that hears of a roster without it goes even if it is awaited, and starts afresh. So does
   * one that a decree left out, even if it is on the roster again: what it has delivered may be no
   * part of the group's order.
   */
  public boolean isUnwanted() {
    return hardState.isDeclaredLost()
        || (!peers.self().isOnRoster() && (wasLeftOut || !isAwaited(peers.self())));
  }

  /**
   * Why an unwanted replica's log may be the last copy of something, if it may. A group that was
   * seen at work just now holds all that was confirmed, and no edit rests on a mere guest.
   */
  public SetAsideCopy.@Nullable Cause causeToSetAside(boolean seesGroupAtWork) {
    if (hardState.isDeclaredLost()) {
      return SetAsideCopy.Cause.DECLARED_LOST;
    }
    boolean wasMember =
        groupLog.logged().view().configuration().includes(peers.identity().server());
    return wasMember && !seesGroupAtWork ? SetAsideCopy.Cause.REPLACED : null;
  }

  /** Whether the roster, or this replica's prospects on it, have changed since the last call. */
  public boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  private boolean isInviting(GroupPeer guest) {
    return peers.self().isOnRoster()
        && !guest.isOnRoster()
        && announced.latest().contains(guest.server());
  }

  private boolean isOnRoster(Member member) {
    return hardState.roster().contains(member.server());
  }

  private void review() {
    Configuration logged = groupLog.logged().view().configuration();
    hardState.learn(logged.installed(), peers.identity().server());
    Roster installed = hardState.roster();
    Roster next = wasPassedOver(installed) ? null : logged.given(installed).next();
    if (next == null && intended != null && intended.follows(installed)) {
      next = intended;
    }
    announced = new Configuration(installed, next);

    List<Roster> before = awaited;
    awaited = successorsOf(installed);
    hasNews |= !awaited.equals(before) || installed.epoch() != peers.roster().epoch();
    var guests = new ArrayList<ServerId>();
    awaited.forEach(roster -> guests.addAll(roster.servers()));
    seated.members().forEach(member -> guests.add(member.server()));
    peers.keep(installed, guests);
    trigger.wake();
  }

  /** Whether a newcomer's last view was never installed, since a later one has kept the roster. */
  private boolean wasPassedOver(Roster installed) {
    return !installed.contains(peers.identity().server())
        && peers.all().stream()
            .map(GroupPeer::memberStatus)
            .anyMatch(
                theirs ->
                    theirs.lastView() > groupLog.lastView()
                        && theirs.configuration().latest().epoch() == installed.epoch());
  }

  private List<Roster> successorsOf(Roster installed) {
    return Stream.concat(
            Stream.of(announced),
            peers.all().stream()
                .filter(peer -> !peer.equals(peers.self()) && installed.contains(peer.server()))
                .map(peer -> peer.memberStatus().configuration()))
        .map(Configuration::next)
        .filter(next -> next != null && next.follows(installed))
        .distinct()
        .toList();
  }
}
