package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.Mandate;
import tessera.group.api.Rivalry;
import tessera.group.api.Roster;
import tessera.group.message.LogTrust;
import tessera.group.message.Stance;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;

/**
 * Makes a mistaken forced reconfiguration harmless if nobody has edited its side. A working replica
 * that has edits which the forced chain lacks does not yield to it at once. It stops serving, and
 * asks that chain's servers. Each of them that has had no edit stops serving too, and concedes. If
 * all do, no edit was or will be confirmed there, and the working chain overtakes theirs. They add
 * no server meanwhile, since that one would not have conceded.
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

  private Stage stage = Stage.CLOSED;
  private boolean needsDecision;
  private long closingNanos;
  private long nextAskingNanos;

  /** What this replica has answered to another chain, and until when that holds. */
  private Stance.@Nullable Kind answer;

  private long answerEndsNanos;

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
    } else if (!isWorthContesting(told)) {
      return false;
    }
    contested = told;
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
    return requireNonNull(requireNonNull(forced().mandate()).keptProgress());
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
   * A chain that was itself forced to go on without those servers may lack edits that they kept.
   * One that has no majority without them could never overtake, and would mislead other groups.
   */
  private boolean isWorthContesting(Roster told) {
    return !(told.isDecreed() && told.contains(peers.identity().server()))
        && peers.self().memberStatus().voter().trust() == LogTrust.PROVEN
        && peers.isMajority(peer -> peer.isAlive() && !told.contains(peer.server()))
        && Collections.disjoint(peers.roster().lost(), told.servers())
        && !edits.hasNoneInEra()
        && told.mayLack(edits.hasShareToApply() ? Long.MAX_VALUE : edits.progressIfCurrent());
  }

  void onStance(ServerId sender, Stance stance) {
    if (stance.kind() == Stance.Kind.CONTESTS) {
      if (stance.later().isOfSameChain(peers.roster()) && edits.areAllDelivered()) {
        answer = edits.hasNoneInChain() ? concession() : Stance.Kind.INSISTS;
        answerEndsNanos = trigger.nowNanos() + CONCESSION_NANOS;
      }
    } else if (isOpen() && contested != null && stance.later().isOfSameChain(contested)) {
      contested = contested.orLater(stance.later());
      if (isConcession(stance.kind())) {
        conceders.add(sender);
        needsDecision |= stance.kind() == Stance.Kind.CONCEDES_IF_DECIDED;
      } else {
        stage = Stage.LOST;
      }
    }
  }

  private Stance.Kind concession() {
    Mandate mandate = peers.roster().mandate();
    Long kept = mandate == null ? null : mandate.keptProgress();
    return kept != null && edits.involveOthersAfter(kept)
        ? Stance.Kind.CONCEDES_IF_DECIDED
        : Stance.Kind.CONCEDES;
  }

  private static boolean isConcession(Stance.@Nullable Kind kind) {
    return kind == Stance.Kind.CONCEDES || kind == Stance.Kind.CONCEDES_IF_DECIDED;
  }

  /** The end of a contest. The roster must be overtaken if it was won, and otherwise adopted. */
  record Result(Roster contested, boolean isWon) {}

  /** Returns the result once, when there is one. */
  @Nullable Result takeResult() {
    if (!isOpen() || contested == null) {
      return null;
    } else if (contested.era() < peers.roster().era()) {
      stage = Stage.CLOSED; // Another member has won already.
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
      return new Stance(Stance.Kind.CONTESTS, contested);
    }
    Stance.Kind kind = currentAnswer();
    return kind == null ? null : new Stance(kind, peers.roster());
  }

  /** Whether this replica must serve no client for now. */
  boolean stopsService() {
    return isOpen() || hasConceded();
  }

  boolean hasConceded() {
    return isConcession(currentAnswer());
  }

  private Stance.@Nullable Kind currentAnswer() {
    if (answer != null && trigger.isPast(answerEndsNanos)) {
      answer = null;
    } else if (isConcession(answer) && !edits.hasNoneInChain()) {
      answer = Stance.Kind.INSISTS; // Another member has taken an edit.
    }
    return answer;
  }
}
