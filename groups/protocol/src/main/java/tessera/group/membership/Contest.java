package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Parting;
import tessera.group.api.Rivalry;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.group.message.Stance;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;

/**
 * Makes a mistaken forced reconfiguration harmless if nobody has edited its side. A working replica
 * that has edits which the forced chain lacks does not yield to it at once. It stops serving, and
 * asks that chain's servers. Each of them that has no edit which the asker lacks stops serving too,
 * and concedes. If all do, no such edit was or will be confirmed there, and the working chain
 * overtakes theirs. They add no server meanwhile, since that one would not have conceded.
 *
 * <p>The winner takes over the loser's time of choice, and so outranks other chains that were
 * forced from its own. Those contest it in the same way.
 *
 * <p>If one insists, or the time runs out, the operator's choice stands. Nothing here is logged, so
 * a restart has the same effect.
 *
 * <p>If either chain has since delivered something that involves other groups, the application
 * decides whether the concessions are taken up. That takes time, in which they may have lapsed, so
 * the servers are then asked once more.
 */
final class Contest implements Rivalry {
  private enum Stage {
    CLOSED,
    GATHERING,
    ASKING,
    CONCEDED,
    ASKING_AGAIN,
    LOST
  }

  private static final long ASKING_NANOS = SECONDS.toNanos(1);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  /** When a partition heals, a replica may hear the other chain just before its own peers. */
  private static final long GATHERING_NANOS = SECONDS.toNanos(1);

  /** This outlasts the contests of the other groups, on which the decision may depend. */
  private static final long DECISION_NANOS = SECONDS.toNanos(20);

  /** This leaves the other chain ample time to overtake. */
  private static final long CONCESSION_NANOS = SECONDS.toNanos(10);

  private final GroupPeers peers;
  private final LocalEdits edits;
  private final StepTrigger trigger;
  private final Set<ServerId> conceders = new HashSet<>(0);

  /** The latest roster of the chain that this replica contests, or has contested in vain. */
  private @Nullable Roster contested;

  private @Nullable Parting parting;
  private Stage stage = Stage.CLOSED;
  private boolean needsDecision;
  private long closingNanos;
  private long nextAskingNanos;

  /** The chain that has last contested this replica's, and until when it is answered. */
  private @Nullable Roster challenger;

  private long answerEndsNanos;

  /** The challenge to which this replica has last conceded, and until when that holds. */
  private @Nullable Stance concededTo;

  private long concessionEndsNanos;

  Contest(GroupPeers peers, LocalEdits edits, StepTrigger trigger) {
    this.peers = peers;
    this.edits = edits;
    this.trigger = trigger;
  }

  /** Returns whether this replica must not adopt the roster yet. */
  boolean defers(Roster told) {
    Roster own = peers.roster();
    if (told.era() <= own.era() || told.isOfSameChain(own)) {
      return false;
    } else if (contested != null && told.isOfSameChain(contested)) {
      contested = contested.orLater(told);
      return isOpen();
    } else if (isOpen() && told.affirmedMillis() < forced().affirmedMillis()) {
      return true; // Whichever side wins this contest outranks that chain.
    } else if (!isWorthContesting(told)) {
      return false;
    }
    contested = told;
    parting = told.partingFrom(own);
    stage = Stage.GATHERING;
    conceders.clear();
    closingNanos = trigger.nowNanos() + GATHERING_NANOS;
    askOnceGathered();
    return true;
  }

  /**
   * A chain that has no majority without those servers could never overtake, and would mislead
   * other groups.
   */
  private void askOnceGathered() {
    List<ServerId> opponents = opponentsIn(forced());
    if (peers.isMajority(peer -> peer.isAlive() && !opponents.contains(peer.server()))) {
      ask(Stage.ASKING);
    }
  }

  private void ask(Stage asking) {
    stage = asking;
    conceders.clear();
    needsDecision = false;
    closingNanos = trigger.nowNanos() + PATIENCE_NANOS;
    nextAskingNanos = 0;
  }

  boolean isOpen() {
    return stage != Stage.CLOSED;
  }

  @Override
  public Roster forced() {
    return requireNonNull(contested);
  }

  @Override
  public long keptProgress() {
    return requireNonNull(parting).keptProgress();
  }

  @Override
  public boolean isConceded() {
    return stage == Stage.CONCEDED;
  }

  @Override
  public boolean contestsAncestor() {
    return requireNonNull(parting).isByRival();
  }

  @Override
  public void decide(boolean shouldPrevail) {
    if (isConceded()) {
      if (shouldPrevail) {
        ask(Stage.ASKING_AGAIN);
      } else {
        stage = Stage.LOST;
      }
      trigger.wake();
    }
  }

  private boolean isWorthContesting(Roster told) {
    List<ServerId> opponents = opponentsIn(told);
    return !(told.isDecreed() && told.contains(peers.identity().server()))
        && !hasConcededTo(told)
        && peers.self().memberStatus().voter().trust() == LogTrust.PROVEN
        && peers.isMajority(peer -> !opponents.contains(peer.server()))
        && opponents.size() >= told.majority()
        && edits.mayExceed(told);
  }

  /**
   * Returns the servers that must concede. The chain from which this one was forced may still list
   * this one's servers. The others have each of its confirmed edits if they are a majority.
   */
  private List<ServerId> opponentsIn(Roster rival) {
    Roster own = peers.roster();
    return own.descendsFrom(rival)
        ? rival.servers().stream().filter(server -> !own.contains(server)).toList()
        : rival.servers();
  }

  void onStance(ServerId sender, Stance stance) {
    if (stance.kind() == Stance.Kind.CONTESTS) {
      if (canAnswer(stance)) {
        challenger = stance.earlier();
        answerEndsNanos = trigger.nowNanos() + CONCESSION_NANOS;
        if (edits.areAllKeptBy(challenger, stance.departure())) {
          concededTo = stance;
          concessionEndsNanos = answerEndsNanos;
        }
      }
    } else if (isOpen()
        && stage != Stage.GATHERING
        && contested != null
        && stance.later().isOfSameChain(contested)
        && stance.earlier().isOfSameChain(peers.roster())) {
      contested = contested.orLater(stance.later());
      if (isConcession(stance.kind())) {
        conceders.add(sender);
        needsDecision |= stance.kind() == Stance.Kind.CONCEDES_IF_DECIDED;
      } else {
        stage = Stage.LOST;
      }
    }
  }

  /** A replica that has yet to hear how its chain came to outrank a descendant would insist. */
  private boolean canAnswer(Stance challenge) {
    Roster own = peers.roster();
    return challenge.later().isOfSameChain(own)
        && !(challenge.earlier().descendsFrom(own) && own.era() < challenge.later().era())
        && edits.areAllDelivered();
  }

  private Stance.Kind answerTo(Roster rival) {
    Parting ours = peers.roster().partingFrom(rival);
    if (ours == null || !hasConceded() || !rival.equals(requireNonNull(concededTo).earlier())) {
      return Stance.Kind.INSISTS;
    }
    return edits.involveOthersAfter(ours.progress())
        ? Stance.Kind.CONCEDES_IF_DECIDED
        : Stance.Kind.CONCEDES;
  }

  private static boolean isConcession(Stance.Kind kind) {
    return kind == Stance.Kind.CONCEDES || kind == Stance.Kind.CONCEDES_IF_DECIDED;
  }

  /** The end of a contest. The roster must be overtaken if it was won, and otherwise adopted. */
  record Result(Roster contested, boolean isWon) {}

  /** Returns the result once, when there is one. */
  @Nullable Result takeResult() {
    if (!isOpen() || contested == null) {
      return null;
    } else if (contested.era() < peers.roster().era()) {
      // Another member has won already, but perhaps over a third chain. This one may then return.
      stage = Stage.CLOSED;
      contested = null;
      return null;
    } else if (stage == Stage.GATHERING) {
      askOnceGathered();
    }
    boolean isWon =
        stage != Stage.LOST
            && conceders.containsAll(opponentsIn(contested))
            && conceders.size() >= contested.majority();
    if (isWon
        && stage == Stage.ASKING
        && (needsDecision || edits.involveOthersAfter(keptProgress()))) {
      stage = Stage.CONCEDED;
      closingNanos = trigger.nowNanos() + DECISION_NANOS;
    }
    if (isConceded()) {
      if (trigger.isPast(closingNanos)) {
        decide(!contestsAncestor());
      }
      return null;
    } else if (!isWon && stage != Stage.LOST && !trigger.isPast(closingNanos)) {
      return null;
    }
    stage = Stage.CLOSED;
    return new Result(contested, isWon);
  }

  List<ServerId> takeServersToAsk() {
    List<ServerId> due = List.of();
    while (isOpen() && contested != null && trigger.isPast(nextAskingNanos)) {
      nextAskingNanos = trigger.nowNanos() + ASKING_NANOS;
      due =
          contested.servers().stream().filter(id -> !id.equals(peers.identity().server())).toList();
    }
    return due;
  }

  /** Returns what this replica has to say to the other chain now, if anything. */
  @Nullable Stance stance() {
    if (isOpen() && contested != null && parting != null) {
      return stage != Stage.GATHERING && edits.hasReached(parting)
          ? new Stance(Stance.Kind.CONTESTS, contested, peers.roster(), edits.departureAt(parting))
          : null;
    } else if (challenger != null && trigger.isPast(answerEndsNanos)) {
      challenger = null;
    }
    return challenger == null ? null : new Stance(answerTo(challenger), peers.roster(), challenger);
  }

  /** Whether this replica must serve no client for now. */
  boolean stopsService() {
    return isOpen() || hasConceded();
  }

  boolean hasConceded() {
    // Another member may have taken an edit.
    if (concededTo != null
        && (trigger.isPast(concessionEndsNanos)
            || !edits.areAllKeptBy(concededTo.earlier(), concededTo.departure()))) {
      concededTo = null;
    }
    return concededTo != null;
  }

  boolean hasConcededTo(Roster rival) {
    return concededTo != null && concededTo.earlier().isOfSameChain(rival) && hasConceded();
  }
}
