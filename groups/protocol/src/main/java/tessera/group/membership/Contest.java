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
    ASKING,
    CONCEDED,
    ASKING_AGAIN,
    LOST
  }

  private static final long ASKING_NANOS = SECONDS.toNanos(1);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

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

  private long keptProgress;
  private Stage stage = Stage.CLOSED;
  private boolean needsDecision;
  private long closingNanos;
  private long nextAskingNanos;

  /** The chain that has last contested this replica's, and until when it is answered. */
  private @Nullable Roster challenger;

  private long answerEndsNanos;

  /** The chain to which this replica has last conceded, and until when that holds. */
  private @Nullable Roster concededTo;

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
    keptProgress = requireNonNull(told.partingFrom(own)).progress();
    ask(Stage.ASKING);
    return true;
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
    return keptProgress;
  }

  @Override
  public boolean isConceded() {
    return stage == Stage.CONCEDED;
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

  /**
   * A chain that has no majority without those servers could never overtake, and would mislead
   * other groups.
   */
  private boolean isWorthContesting(Roster told) {
    return !(told.isDecreed() && told.contains(peers.identity().server()))
        && peers.self().memberStatus().voter().trust() == LogTrust.PROVEN
        && peers.isMajority(peer -> peer.isAlive() && !told.contains(peer.server()))
        && edits.mayExceed(told);
  }

  void onStance(ServerId sender, Stance stance) {
    if (stance.kind() == Stance.Kind.CONTESTS) {
      if (stance.later().isOfSameChain(peers.roster()) && edits.areAllDelivered()) {
        challenger = stance.earlier();
        answerEndsNanos = trigger.nowNanos() + CONCESSION_NANOS;
        if (edits.areAllKeptBy(challenger)) {
          concededTo = challenger;
          concessionEndsNanos = answerEndsNanos;
        }
      }
    } else if (isOpen()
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

  private Stance.Kind answerTo(Roster rival) {
    Parting parting = peers.roster().partingFrom(rival);
    if (parting == null || !hasConceded() || !rival.equals(concededTo)) {
      return Stance.Kind.INSISTS;
    }
    return edits.involveOthersAfter(parting.progress())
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
    }
    boolean isWon = stage != Stage.LOST && conceders.containsAll(contested.servers());
    if (isWon
        && stage == Stage.ASKING
        && (needsDecision || edits.involveOthersAfter(keptProgress()))) {
      stage = Stage.CONCEDED;
      closingNanos = trigger.nowNanos() + DECISION_NANOS;
    }
    if (isConceded()) {
      if (trigger.isPast(closingNanos)) {
        decide(true);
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
    if (isOpen() && contested != null) {
      return new Stance(Stance.Kind.CONTESTS, contested, peers.roster());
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
        && (trigger.isPast(concessionEndsNanos) || !edits.areAllKeptBy(concededTo))) {
      concededTo = null;
    }
    return concededTo != null;
  }
}
