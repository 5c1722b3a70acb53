package tessera.group.membership;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Mandate;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.group.peer.GroupPeers;

/**
 * Decides between this replica's chain of rosters and another that a forced reconfiguration has
 * split from it. The chain with the later {@link Mandate} prevails.
 *
 * <p>Everything else goes by epochs. So if the other chain has the higher epoch, this replica
 * refuses its roster, and asks for a <em>renewal</em>: an ordinary roster change that keeps the
 * servers and enters an era above the rival's. The rival's replicas yield to that roster as to any
 * later one. A chain without a quorum cannot renew itself, and so erases nothing.
 */
final class RivalChains {
  private final GroupPeers peers;

  /** The peers whose roster this replica refuses, or which refuse this replica's. */
  private final Set<ServerId> estranged = new HashSet<>();

  /** The latest refused roster, until a renewal has overtaken it. */
  private @Nullable Roster rival;

  /** An operator's statement to this replica, which counts once a renewal has recorded it. */
  private long affirmedMillis;

  RivalChains(GroupPeers peers) {
    this.peers = peers;
  }

  void affirm(long wallMillis) {
    affirmedMillis = Math.max(wallMillis, peers.roster().affirmedMillis() + 1);
  }

  /** Returns whether the roster must be refused, and if so remembers to overtake it. */
  boolean overrule(Roster told) {
    Roster own = peers.roster();
    boolean isEarlier =
        told.affirmedMillis() < own.affirmedMillis()
            || (rival != null && told.affirmedMillis() <= rival.affirmedMillis());
    if (told.isOfSameChain(own) || told.era() < own.era() || !isEarlier) {
      return false;
    }
    rival = rival == null ? told : rival.orLater(told);
    return true;
  }

  /**
   * Overrules a sole survivor that this chain has since replaced by an ordinary roster change. The
   * servers that it took for lost are at work, and it has never found another to work with. Only
   * the server itself can say that it is still alone.
   */
  void overruleIfReplaced(ServerId sender, Roster theirs) {
    Roster own = peers.roster();
    if (theirs.servers().equals(List.of(sender))
        && theirs.era() > own.era()
        && theirs.lost().contains(peers.identity().server())
        && !own.contains(sender)
        && !own.lost().contains(sender)
        && peers.isMajority(
            peer -> peer.isAlive() && peer.memberStatus().voter().trust() == LogTrust.PROVEN)) {
      affirmedMillis = Math.max(affirmedMillis, theirs.affirmedMillis() + 1);
      rival = rival == null ? theirs : rival.orLater(theirs);
    }
  }

  /** Returns the roster that this replica wants in place of the installed one, if any. */
  @Nullable Roster renewalOf(Roster installed) {
    if (installed.isDecreed()) {
      return null;
    } else if (rival != null && rival.era() >= installed.era()) {
      return installed.overtaking(rival).affirmedAt(affirmedMillis);
    }
    return affirmedMillis > installed.affirmedMillis()
        ? installed.ratified().affirmedAt(affirmedMillis)
        : null;
  }

  /** Returns the servers of a rival that has just been overtaken, which must be told. */
  List<ServerId> takeOvertaken() {
    if (rival == null || rival.era() >= peers.roster().era()) {
      return List.of();
    }
    List<ServerId> servers = rival.servers();
    rival = null;
    return servers;
  }

  /** Notes the roster that a peer goes by, after this replica has had the chance to adopt it. */
  void onRosterOf(ServerId peer, Roster theirs) {
    Roster own = peers.roster();
    boolean isRefused =
        theirs.epoch() > own.epoch()
            || theirs.affirmedMillis() > own.affirmedMillis()
            || (theirs.epoch() == own.epoch() && theirs.affirmedMillis() < own.affirmedMillis());
    if (isRefused && !theirs.isOfSameChain(own)) {
      estranged.add(peer);
    } else {
      estranged.remove(peer);
    }
  }

  boolean isEstranged(ServerId peer) {
    return !estranged.isEmpty() && estranged.contains(peer);
  }
}
