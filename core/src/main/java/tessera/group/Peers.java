package tessera.group;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;

/** The servers that one replica deals with: its roster and its guests, itself included. */
final class Peers {
  /** Begins and ends the dealings with one server. */
  interface Contacts {
    Peer open(ServerId server);

    void part(Peer peer);
  }

  private final Member identity;
  private final Contacts contacts;
  private final Peer self;
  private Roster roster;
  private List<Peer> all;

  Peers(Roster roster, Member identity, Contacts contacts) {
    this.identity = identity;
    this.contacts = contacts;
    this.self = contacts.open(identity.server());
    this.roster = roster;
    this.all = List.of(self);
    keep(roster, List.of());
  }

  /** Deals from now on with just these servers. */
  void keep(Roster installed, Collection<ServerId> guests) {
    var servers = new LinkedHashSet<>(installed.servers());
    servers.addAll(guests);
    servers.add(identity.server());
    List<Peer> before = all;
    roster = installed;
    all = servers.stream().map(this::findOrOpen).toList();
    all.forEach(peer -> peer.onRoster(installed));
    before.stream().filter(peer -> !servers.contains(peer.server())).forEach(contacts::part);
  }

  private Peer findOrOpen(ServerId server) {
    Peer peer = find(server);
    return peer != null ? peer : contacts.open(server);
  }

  Roster roster() {
    return roster;
  }

  /** This replica's own incarnation. */
  Member identity() {
    return identity;
  }

  Peer self() {
    return self;
  }

  /** The roster by rank, and then the guests. */
  List<Peer> all() {
    return all;
  }

  @Nullable Peer find(ServerId server) {
    for (Peer peer : all) {
      if (peer.server().equals(server)) {
        return peer;
      }
    }
    return null;
  }

  /** The servers that are alive and match, this one among them if it does. */
  List<Peer> alive(Predicate<Peer> test) {
    return all.stream().filter(peer -> peer.isAlive() && test.test(peer)).toList();
  }

  /** The other servers that are alive and match. */
  List<Peer> othersAlive(Predicate<Peer> test) {
    return alive(peer -> !peer.equals(self) && test.test(peer));
  }

  boolean isMajority(Predicate<Peer> test) {
    int count = 0;
    for (Peer peer : all) {
      count += peer.isOnRoster() && test.test(peer) ? 1 : 0;
    }
    return count >= roster.majority();
  }

  /** Whether these servers' reports would be enough, going by what they last said. */
  boolean couldFormQuorum(List<Peer> servers, boolean founding) {
    var witnesses =
        servers.stream().filter(Peer::isOnRoster).map(peer -> peer.standing().witness()).toList();
    return QuorumRule.metBy(witnesses, roster, founding).isPresent();
  }

  /** The latest view that any server is known to have worked in. */
  long latestWorkingView() {
    long latest = 0;
    for (Peer peer : all) {
      latest = Math.max(latest, peer.standing().workingView());
    }
    return latest;
  }

  /** Tells the others, if it is news. */
  void publish(Standing own) {
    if (!own.equals(self.standing())) {
      self.onStanding(own);
      all.forEach(Peer::oweUpdate);
    }
  }
}
