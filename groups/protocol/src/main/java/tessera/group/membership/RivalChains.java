package tessera.group.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Mandate;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.group.message.Stance;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;

/**
 * Decides between this replica's chain of rosters and another that a forced reconfiguration has
 * split from it. The chain with the later {@link Mandate} prevails.
 *
 * <p>Everything else goes by epochs. So if the other chain has the higher epoch, this replica
 * refuses its roster, and asks for a <em>renewal</em>: an ordinary roster change that keeps the
 * servers and enters an era above the rival's. The rival's replicas yield to that roster as to any
 * later one. A chain without a quorum cannot renew itself, and so erases nothing.
 *
 * <p>A replica that hears from a copy of a later choice is <em>outranked</em>, and serves no client
 * until that chain has overtaken it or an operator has chosen its own again. It lacks that copy's
 * edits, and whatever it confirmed meanwhile would be set aside when the other chain has a quorum.
 * It keeps telling its peers, so that one which restarts or joins waits too.
 */
final class RivalChains {
  /** They answer with their roster, which would otherwise have them told again at once. */
  private static final long TELLING_PAUSE_NANOS = SECONDS.toNanos(1);

  /** How long a replica waits for the renewal that is to record its {@link #claim}. */
  private static final long CLAIM_NANOS = SECONDS.toNanos(10);

  /** How long a sole survivor has to say that it has found another server by now. */
  private static final long DOUBT_NANOS = SECONDS.toNanos(1);

  private final GroupPeers peers;
  private final StepTrigger trigger;

  /** The latest refused roster, until a renewal has overtaken it. */
  private @Nullable Roster rival;

  /** A roster of this era with a later mandate, whose servers have yet to be told of this chain. */
  private @Nullable Roster superior;

  /** Of the other chains whose copies have been heard from, the one that was chosen last. */
  private @Nullable Roster latestOther;

  private long nextTellingNanos;

  /** An operator's statement to this replica, which counts once a renewal has recorded it. */
  private long affirmedMillis;

  /** The roster of a later choice over which this replica has decided by itself to prevail. */
  private @Nullable Roster claim;

  private long claimedNanos;

  /** Whether the claim rests on a status that may have waited out a partition on the link. */
  private boolean isClaimInDoubt;

  RivalChains(GroupPeers peers, StepTrigger trigger) {
    this.peers = peers;
    this.trigger = trigger;
  }

  void affirm(long wallMillis) {
    affirmedMillis = timeOfChoice(wallMillis);
  }

  /** Dates a choice after all that this replica has heard of, whatever the clocks say. */
  long timeOfChoice(long wallMillis) {
    long rivalMillis = latestOther == null ? 0 : latestOther.affirmedMillis();
    return Math.max(wallMillis, Math.max(peers.roster().affirmedMillis(), rivalMillis) + 1);
  }

  /** Notes the roster of another server's copy, after this replica could have adopted it. */
  void onCopyWith(Roster theirs) {
    if (!theirs.isOfSameChain(peers.roster())
        && (latestOther == null || theirs.affirmedMillis() >= latestOther.affirmedMillis())) {
      latestOther = theirs;
    }
  }

  boolean isOutranked() {
    Roster own = peers.roster();
    return latestOther != null
        && !latestOther.isOfSameChain(own)
        && latestOther.affirmedMillis() > Math.max(own.affirmedMillis(), wantedMillis());
  }

  @Nullable Stance stance() {
    return latestOther != null && isOutranked()
        ? new Stance(Stance.Kind.OUTRANKED, latestOther, peers.roster())
        : null;
  }

  /**
   * Returns whether the roster must be refused. It then remembers to overtake that roster, or to
   * tell its servers that they must overtake this one: two chains in one era have given out the
   * same numbers, so the one that prevails needs a new era.
   */
  boolean overrule(Roster told) {
    if (isClaimInDoubt && claim != null && told.isOfSameChain(claim) && told.size() > 1) {
      dropClaim();
    }
    Roster own = peers.roster();
    boolean isEarlier =
        told.affirmedMillis() < own.affirmedMillis()
            || (rival != null && told.affirmedMillis() <= rival.affirmedMillis())
            || (claim != null && told.affirmedMillis() <= claim.affirmedMillis());
    if (told.isOfSameChain(own) || told.era() < own.era()) {
      return false;
    } else if (isEarlier) {
      rival = rival == null ? told : rival.orLater(told);
      return true;
    } else if (told.era() == own.era()
        && !own.isDecreed()
        && told.affirmedMillis() > own.affirmedMillis()) {
      superior = told;
      return true;
    }
    return false;
  }

  /**
   * Overrules a sole survivor that this chain has since replaced by an ordinary roster change. The
   * servers that it took for lost are at work, and it has never found another to work with. Only
   * the server itself can say that it is still alone. A chain that has no edit which the survivor
   * lacks has nothing to lose, and gives way. So does one that the survivor never belonged to.
   */
  void overruleIfReplaced(ServerId sender, Roster theirs, LocalEdits edits) {
    Roster own = peers.roster();
    if (theirs.servers().equals(List.of(sender))
        && theirs.era() > own.era()
        && theirs.lost().contains(peers.identity().server())
        && own.size() > 1
        && !own.contains(sender)
        && (theirs.descendsFrom(own) || !own.lost().contains(sender))
        && peers.isMajority(
            peer -> peer.isAlive() && peer.memberStatus().voter().trust() == LogTrust.PROVEN)
        && edits.isOriginOf(theirs)
        && edits.mayHaveOutgrown(theirs)) {
      boolean isInDoubt = claim == null || isClaimInDoubt;
      prevailOver(theirs);
      isClaimInDoubt = isInDoubt;
    }
  }

  /**
   * Has this chain overtake one that an operator chose later. Of several, the latest choice and the
   * highest era count, and they need not be those of one chain.
   */
  void prevailOver(Roster theirs) {
    if (claim == null || theirs.affirmedMillis() > claim.affirmedMillis()) {
      claimedNanos = trigger.nowNanos();
      claim = theirs;
    } else if (theirs.isOfSameChain(claim)) {
      claim = claim.orLater(theirs);
    }
    isClaimInDoubt = false;
    rival = rival == null ? theirs : rival.orLater(theirs);
  }

  /** Returns true once, when a claim that was in doubt has met with no objection. */
  boolean takeClaimConfirmed() {
    boolean isConfirmed = isClaimInDoubt && trigger.isPast(claimedNanos + DOUBT_NANOS);
    isClaimInDoubt &= !isConfirmed;
    return isConfirmed;
  }

  /**
   * Gives up a claim that no renewal has recorded in time, and returns the roster to which the
   * replica must then yield. The other members may have failed, or have yielded already. Nobody
   * else knows of the claim, so it would keep this replica out of the other chain for good.
   */
  @Nullable Roster takeLapsedClaim() {
    Roster lapsed = claim;
    if (lapsed == null || !trigger.isPast(claimedNanos + CLAIM_NANOS)) {
      return null;
    }
    if (peers.roster().affirmedMillis() > lapsed.affirmedMillis()) {
      claim = null;
      return null;
    }
    dropClaim();
    return lapsed;
  }

  private void dropClaim() {
    claim = null;
    rival = null;
    isClaimInDoubt = false;
  }

  /** Returns the time of choice that the next renewal should record. */
  private long wantedMillis() {
    return Math.max(
        affirmedMillis, claim == null || isClaimInDoubt ? 0 : claim.affirmedMillis() + 1);
  }

  /** Returns the roster that this replica wants in place of the installed one, if any. */
  @Nullable Roster renewalOf(Roster installed) {
    if (installed.isDecreed() || isClaimInDoubt) {
      return null;
    } else if (rival != null && rival.era() >= installed.era()) {
      return dated(installed.overtaking(rival));
    }
    return wantedMillis() > installed.affirmedMillis() ? dated(installed.ratified()) : null;
  }

  private Roster dated(Roster renewal) {
    return renewal.affirmedAt(affirmedMillis).inheriting(wantedMillis());
  }

  /**
   * Returns the servers of a rival that has just been overtaken, or must overtake this chain. Until
   * a rival is overtaken its servers are told again and again, since they forget that they are
   * outranked when they restart. So are the peers of a replica that is outranked.
   */
  List<ServerId> takeServersToTell() {
    if (rival != null && rival.era() < peers.roster().era()) {
      List<ServerId> servers = rival.servers();
      rival = null;
      return servers;
    }
    Roster unaware = superior != null ? superior : rival;
    List<ServerId> due = List.of();
    while ((unaware != null || isOutranked()) && trigger.isPast(nextTellingNanos)) {
      nextTellingNanos = trigger.nowNanos() + TELLING_PAUSE_NANOS;
      superior = null; // Not before: an outranked replica is always in a pause.
      due =
          Stream.concat(
                  unaware == null ? Stream.empty() : unaware.servers().stream(),
                  isOutranked() ? peers.all().stream().map(GroupPeer::server) : Stream.empty())
              .filter(id -> !id.equals(peers.identity().server()))
              .toList();
    }
    return due;
  }

  /**
   * Whether this replica refuses a peer's roster, or that peer refuses this one's. It is asked
   * after this replica has had the chance to adopt the roster.
   */
  boolean isAtOddsWith(Roster theirs) {
    Roster own = peers.roster();
    boolean isRefused =
        theirs.epoch() > own.epoch()
            || theirs.affirmedMillis() > own.affirmedMillis()
            || (theirs.epoch() == own.epoch() && theirs.affirmedMillis() < own.affirmedMillis());
    return isRefused && !theirs.isOfSameChain(own);
  }
}
