package tessera.group;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;

/** A group's whole roster as one replica sees it, itself included. */
final class Peers {
  private final Roster roster;
  private final Member identity;
  private final List<Peer> all;
  private final Peer self;

  Peers(Roster roster, Member identity, IntFunction<Peer> peerOfRank) {
    this.roster = roster;
    this.identity = identity;
    this.all = IntStream.range(0, roster.size()).mapToObj(peerOfRank).toList();
    this.self = all.get(roster.rankOf(identity.server()));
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

  /** By rank. */
  List<Peer> all() {
    return all;
  }

  @Nullable Peer find(ServerId server) {
    int rank = roster.rankOf(server);
    return rank < 0 ? null : all.get(rank);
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
      count += test.test(peer) ? 1 : 0;
    }
    return count >= roster.majority();
  }

  /** Whether these servers' reports would be enough, going by what they last said. */
  boolean couldFormQuorum(List<Peer> servers, boolean founding) {
    var witnesses = servers.stream().map(peer -> peer.standing().witness()).toList();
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
      all.forEach(Peer::oweStanding);
    }
  }
}
