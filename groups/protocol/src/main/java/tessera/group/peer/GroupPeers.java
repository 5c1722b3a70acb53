package tessera.group.peer;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Roster;
import tessera.group.api.ShutdownImpact;
import tessera.group.message.MemberStatus;
import tessera.group.message.QuorumReachability;
import tessera.group.message.QuorumRule;

/** The servers that one replica deals with: its roster and its guests, itself included. */
public final class GroupPeers {
  /** Begins and ends the dealings with one server. */
  public interface Contacts {
    GroupPeer open(ServerId server);

    void part(GroupPeer peer);
  }

  private final Member identity;
  private final Contacts contacts;
  private final GroupPeer self;
  private Roster roster;
  private List<GroupPeer> all;

  public GroupPeers(Roster roster, Member identity, Contacts contacts) {
    this.identity = identity;
    this.contacts = contacts;
    this.self = contacts.open(identity.server());
    this.roster = roster;
    this.all = List.of(self);
    keep(roster, List.of());
  }

  /** Deals from now on with just these servers. */
  public void keep(Roster installed, Collection<ServerId> guests) {
    var servers = new LinkedHashSet<>(installed.servers());
    servers.addAll(guests);
    servers.add(identity.server());
    List<GroupPeer> before = all;
    roster = installed;
    all = servers.stream().map(this::findOrOpen).toList();
    all.forEach(peer -> peer.onRoster(installed));
    before.stream().filter(peer -> !servers.contains(peer.server())).forEach(contacts::part);
  }

  private GroupPeer findOrOpen(ServerId server) {
    GroupPeer peer = find(server);
    return peer != null ? peer : contacts.open(server);
  }

  public Roster roster() {
    return roster;
  }

  /** This replica's own incarnation. */
  public Member identity() {
    return identity;
  }

  public GroupPeer self() {
    return self;
  }

  /** The roster by rank, and then the guests. */
  public List<GroupPeer> all() {
    return all;
  }

  public @Nullable GroupPeer find(ServerId server) {
    for (GroupPeer peer : all) {
      if (peer.server().equals(server)) {
        return peer;
      }
    }
    return null;
  }

  /** The servers that are alive and match, this one among them if it does. */
  public List<GroupPeer> alive(Predicate<GroupPeer> test) {
    return all.stream().filter(peer -> peer.isAlive() && test.test(peer)).toList();
  }

  /** The other servers that are alive and match. */
  public List<GroupPeer> othersAlive(Predicate<GroupPeer> test) {
    return alive(peer -> !peer.equals(self) && test.test(peer));
  }

  public boolean isMajority(Predicate<GroupPeer> test) {
    int count = 0;
    for (GroupPeer peer : all) {
      count += peer.isOnRoster() && test.test(peer) ? 1 : 0;
    }
    return count >= roster.majority();
  }

  /** Whether these servers' reports would be enough, going by what they last said. */
  public boolean couldFormQuorum(List<GroupPeer> servers, boolean founding) {
    var witnesses =
        servers.stream()
            .filter(GroupPeer::isOnRoster)
            .map(peer -> peer.memberStatus().voter())
            .toList();
    return QuorumRule.metBy(witnesses, roster, founding).isPresent();
  }

  /** The latest view that any server is known to have worked in. */
  public long latestWorkingView() {
    long latest = 0;
    for (GroupPeer peer : all) {
      latest = Math.max(latest, peer.memberStatus().workingView());
    }
    return latest;
  }

  /** Tells the others, if it is news. */
  public void publish(MemberStatus own) {
    if (!own.equals(self.memberStatus())) {
      self.onStanding(own);
      all.forEach(GroupPeer::oweUpdate);
    }
  }

  /** Says what this replica could do as the sequencer, given the servers that it reaches. */
  public QuorumReachability reachability() {
    if (!isMajority(peer -> !peer.isSuspected())) {
      return QuorumReachability.NO_MAJORITY;
    }
    return self().hasRoom() && isMajority(peer -> peer.hasRoom() && !peer.isSuspected())
        ? QuorumReachability.ENOUGH
        : QuorumReachability.STARVED;
  }

  /** Says what would happen to the group if this server stopped now. */
  public ShutdownImpact shutdownImpact() {
    Predicate<GroupPeer> other = peer -> !peer.equals(self()) && peer.isAlive();
    // The new holder must say so itself: a token pass that only this server has logged would be
    // lost with it.
    boolean isTokenElsewhere =
        all().stream()
            .anyMatch(
                other.and(
                    peer -> peer.memberStatus().activity() == MemberStatus.Activity.SEQUENCING));
    if (isTokenElsewhere
        && isMajority(other.and(peer -> peer.memberStatus().activity().isSatisfied()))) {
      return ShutdownImpact.NONE;
    }
    return isMajority(other) && all().stream().anyMatch(other.and(peer -> !peer.isSlow()))
        ? ShutdownImpact.PASSING
        : ShutdownImpact.LASTING;
  }
}
