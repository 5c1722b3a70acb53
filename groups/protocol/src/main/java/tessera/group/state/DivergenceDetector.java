package tessera.group.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Prefetch;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.GroupId;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.Multicast;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupCounters;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;
import tessera.runtime.Clock;

/**
 * Detects replicas whose states differ although they delivered the same order, because of a bug or
 * a flipped bit in the application's state. This protects promise 2 where ordering cannot.
 *
 * <p>State hashes (digests) are piggybacked on acknowledgements, and compared whenever two members
 * are at the same position. A mismatch shows only that one of the two is wrong. The member that
 * sees it therefore stops serving and multicasts a request for a <em>hash comparison</em>. Every
 * member votes with its hash at the position of the request, and the majority's hash is taken as
 * correct. A follower whose peers' hashes are always behind its own position asks for such a
 * comparison too, since it would otherwise compare nothing for as long as its clients keep it busy.
 *
 * <p>That is valid only if no voter's state was copied from a wrong one. This class therefore also
 * tracks when a second member has <em>confirmed</em> the state, and the {@link Checkpointer} writes
 * or sends the state only then.
 */
public final class DivergenceDetector {
  private static final Logger LOG = LoggerFactory.getLogger(DivergenceDetector.class);
  private static final long COMPARISON_RETRY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(16);

  /** How long a follower that was sent a hash too late waits for one that it can compare. */
  private static final long UNCOMPARED_NANOS = MILLISECONDS.toNanos(500);

  private enum Finding {
    SOUND,
    IN_DOUBT,
    DIVERGED
  }

  private final GroupId id;
  private final GroupPeers peers;
  private final Application application;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final GroupCounters counters;
  private final StepTrigger trigger;
  private final Map<ServerId, Long> votes = new TreeMap<>();
  private Finding finding = Finding.SOUND;
  private long peerPosition;
  private long peerDigest;
  private long comparisonPosition;
  private long digestAtComparison;
  private long ownRequestSeq;
  private long nextRequestNanos;
  private long retryNanos;
  private long retryView;
  private long uncomparedSinceNanos = Clock.NEVER;

  /** Ends that wait. A comparable hash usually comes first, and spares the replica a full step. */
  private Clock.@Nullable Timer uncomparedTimer;

  private long mismatchPosition;
  private boolean doubtsCheckpoint;
  private long changedPosition;
  private long digestPosition;
  private long deliveredDigest;
  private long confirmedPosition = -1;
  private long confirmedDigest;

  public DivergenceDetector(
      GroupId id,
      GroupPeers peers,
      Application application,
      GroupLog groupLog,
      PendingMulticasts pendingMulticasts,
      GroupCounters counters,
      StepTrigger trigger) {
    this.id = id;
    this.peers = peers;
    this.application = application;
    this.groupLog = groupLog;
    this.pendingMulticasts = pendingMulticasts;
    this.counters = counters;
    this.trigger = trigger;
  }

  public int prefetch() {
    return (int) (peerPosition + uncomparedSinceNanos + deliveredDigest) + Prefetch.field(finding);
  }

  public boolean isInDoubt() {
    return finding != Finding.SOUND;
  }

  /** Whether a replay of the log may help. It cannot if the doubt is about its checkpoint. */
  boolean needsReplay() {
    return hasDiverged() || (isInDoubt() && !doubtsCheckpoint);
  }

  boolean isDisputed() {
    return finding == Finding.IN_DOUBT;
  }

  /**
   * Returns whether the latest comparison can find no majority. A member that seems to be down may
   * yet return and decide it, but is not waited for while messages reach the doubtful state.
   */
  boolean isStalemate() {
    boolean isInUse = changedPosition > comparisonPosition;
    return isDisputed()
        && comparisonPosition != 0
        && Set.copyOf(votes.values()).size() > 1
        && votes.values().stream().noneMatch(digest -> mayWin(digest, isInUse));
  }

  private boolean mayWin(long digest, boolean ignoresSuspects) {
    return peers.isMajority(
        peer ->
            votes.containsKey(peer.server())
                ? Objects.equals(votes.get(peer.server()), digest)
                : !(ignoresSuspects && peer.isSuspected()));
  }

  public boolean hasDiverged() {
    return finding == Finding.DIVERGED;
  }

  /** Returns whether a second member has had exactly the state that this replica has now. */
  boolean isConfirmed() {
    return !isInDoubt() && confirmedPosition >= changedPosition && confirmedDigest == digest();
  }

  /**
   * Returns whether the last delivered entry is a comparison request in which this member votes.
   */
  boolean isAtComparison() {
    return comparisonPosition != 0 && comparisonPosition == groupLog.deliveredPosition();
  }

  /**
   * Returns whether the snapshot was taken at the latest comparison, and a majority voted for its
   * hash.
   */
  boolean hasMajorityFor(OpenSnapshot snapshot) {
    return snapshot.position() == comparisonPosition && hasMajority(snapshot.digest());
  }

  /**
   * Records that a message was delivered or deferred. Even if the hash here is unchanged, the other
   * members' hashes may have changed.
   */
  void onChanged(long position) {
    changedPosition = position;
  }

  /**
   * Reads the hash while the state is still in the CPU cache, for use in later acknowledgements.
   */
  void onApplied(long position) {
    digestPosition = position;
    deliveredDigest = digest();
  }

  public long deliveredDigest() {
    return deliveredDigest;
  }

  /** Returns the position of {@link #deliveredDigest}, or 0 if peers should not compare with it. */
  public long comparablePosition() {
    return isInDoubt() ? 0 : digestPosition;
  }

  private long digest() {
    return application.digest();
  }

  /**
   * Records a peer's hash. The nearest one that is still ahead is kept, because otherwise a lagging
   * member would never reach one. Among those at deferred messages the last is kept, because it
   * covers the others.
   */
  public void onPeerDigest(long position, long digest) {
    long delivered = groupLog.deliveredPosition();
    if (position >= delivered && (peerPosition <= delivered || position < peerPosition)) {
      peerPosition = position;
      peerDigest = digest;
      compare();
    } else if (position < delivered
        && position > Math.max(confirmedPosition, 0)
        && changedPosition > confirmedPosition
        && uncomparedSinceNanos == Clock.NEVER
        && !peers.identity().server().equals(groupLog.sequencerServer())) {
      // The sequencer is nearly always ahead, and leaves the comparing to its followers.
      uncomparedSinceNanos = trigger.nowNanos();
      uncomparedTimer = trigger.newWakeTimer();
      uncomparedTimer.setAfter(UNCOMPARED_NANOS);
    }
  }

  void compare() {
    if (peerPosition != 0 && peerPosition == digestPosition) {
      long position = peerPosition;
      peerPosition = 0;
      if (peerDigest == deliveredDigest) {
        onConfirmed(position, peerDigest);
      } else if (finding == Finding.SOUND) {
        mismatchPosition = position;
        LOG.warn(
            "Group {} differs from a peer's copy, and is not served until a majority vouches for it",
            id.number());
        conclude(Finding.IN_DOUBT);
        nextRequestNanos = 0;
      }
    }
  }

  /**
   * Repeats the comparison while the state is in doubt, because the members that can decide it may
   * be unreachable.
   */
  public void step() {
    if (finding == Finding.IN_DOUBT
        || (finding == Finding.SOUND
            && uncomparedSinceNanos != Clock.NEVER
            && trigger.isPast(uncomparedSinceNanos + UNCOMPARED_NANOS))) {
      requestComparison();
    }
  }

  /** Returns how long the latest comparison that was requested here is given to find a majority. */
  long retryNanos() {
    return retryNanos;
  }

  /**
   * Requests a hash comparison, unless the last request is undelivered or recent. A request ends
   * the comparison before it, whose votes may only be slow, so the wait doubles until one succeeds.
   */
  void requestComparison() {
    if (retryView != groupLog.deliveredViewNumber()) {
      // A new member may be the voter that was missing.
      retryView = groupLog.deliveredViewNumber();
      retryNanos = 0;
      nextRequestNanos = Math.min(nextRequestNanos, trigger.nowNanos() + COMPARISON_RETRY_NANOS);
    }
    if (pendingMulticasts.find(ownRequestSeq) == null && trigger.isPast(nextRequestNanos)) {
      retryNanos = Math.min(Math.max(2 * retryNanos, COMPARISON_RETRY_NANOS), MAX_RETRY_NANOS);
      nextRequestNanos = trigger.nowNanos() + retryNanos;
      counters.hashComparisonsStarted.increment();
      ownRequestSeq =
          pendingMulticasts.add(
              Multicast.Audience.HASH_COMPARISON, new Encoder().number(0).toBytes());
    }
  }

  /**
   * Handles a comparison message. A request is encoded as the number 0, and a vote as the request's
   * position followed by a hash.
   */
  void onMessage(long position, ServerId sender, byte[] payload) {
    var in = new Decoder(payload);
    long requestPosition = in.number();
    if (requestPosition == 0) {
      onComparisonRequest(position);
    } else if (requestPosition == comparisonPosition) {
      votes.put(sender, in.fixed64());
      countVotes();
    }
  }

  void onRestored(GroupSnapshot snapshot) {
    if (hasDiverged()) {
      counters.rebuilt.increment();
      LOG.warn("Group {} was rebuilt from a peer's snapshot", id.number());
    }
    conclude(Finding.SOUND);
    comparisonPosition = 0;
    onConfirmed(snapshot.position(), snapshot.digest());
  }

  /**
   * Doubts a state that was just restored from the log if it lacks the checkpoint's hash. That
   * proves no divergence, since an upgrade can change the hash on every member.
   */
  void checkAgainst(GroupSnapshot checkpoint) {
    if (!application.hasFormerDigest(checkpoint.state()) && digest() != checkpoint.digest()) {
      LOG.warn(
          "Group {} does not have its checkpoint's hash, and waits for a majority to vouch for it",
          id.number());
      mismatchPosition = checkpoint.position();
      conclude(Finding.IN_DOUBT);
      doubtsCheckpoint = true;
    }
  }

  /** Is called when the state has been computed again from the log. A majority must still agree. */
  void onReplayed() {
    if (hasDiverged()) {
      counters.rebuilt.increment();
    }
    LOG.warn("Group {} was rebuilt from its own log, since no peer could mend it", id.number());
    conclude(Finding.IN_DOUBT);
    comparisonPosition = 0;
    peerPosition = 0;
    mismatchPosition = groupLog.deliveredPosition();
    retryNanos = 0;
    nextRequestNanos = 0;
    onApplied(groupLog.deliveredPosition());
  }

  /** Is called when a replay has left the state unfinished, so that it must be replaced. */
  void onReplayFailed() {
    LOG.error("Group {} cannot read its own log, and waits for a peer's snapshot", id.number());
    conclude(Finding.DIVERGED);
    comparisonPosition = 0;
  }

  /**
   * Is called when the recomputed hash of the state differs from the incrementally maintained one.
   * That proves divergence without a vote.
   */
  public void onCorrupt() {
    conclude(Finding.DIVERGED);
    counters.diverged.increment();
    LOG.error("GROUP {} DOES NOT MATCH ITS OWN HASH, and will be rebuilt", id.number());
  }

  private void onConfirmed(long position, long digest) {
    if (position >= confirmedPosition) {
      if (uncomparedTimer != null) {
        uncomparedTimer.cancel();
        uncomparedTimer = null;
      }
      uncomparedSinceNanos = Clock.NEVER;
      confirmedPosition = position;
      confirmedDigest = digest;
    }
  }

  private void onComparisonRequest(long position) {
    // A request that is replayed from the log, or delivered during a catch-up, was decided without
    // this incarnation.
    if (groupLog.deliveredView().members().contains(peers.identity())) {
      comparisonPosition = position;
      digestAtComparison = digest();
      votes.clear();
      pendingMulticasts.add(
          Multicast.Audience.HASH_COMPARISON,
          new Encoder().number(position).fixed64(digestAtComparison).toBytes());
    }
  }

  private void countVotes() {
    if (hasMajority(digestAtComparison)) {
      onConfirmed(comparisonPosition, digestAtComparison);
      retryNanos = 0;
      nextRequestNanos = Math.min(nextRequestNanos, trigger.nowNanos() + COMPARISON_RETRY_NANOS);
      // A comparison before the mismatch says nothing about errors that happened since.
      if (comparisonPosition > mismatchPosition) {
        conclude(Finding.SOUND);
      }
    } else if (votes.values().stream().anyMatch(this::hasMajority)) {
      conclude(Finding.DIVERGED);
      counters.diverged.increment();
      LOG.error(
          "GROUP {} HAS DIVERGED from its majority at position {}, and will be rebuilt",
          id.number(),
          comparisonPosition);
    } else if (votes.values().stream().anyMatch(digest -> digest != digestAtComparison)) {
      conclude(Finding.IN_DOUBT);
      nextRequestNanos = Math.max(nextRequestNanos, trigger.nowNanos() + COMPARISON_RETRY_NANOS);
    }
  }

  /**
   * Records the result and wakes the replica. Peers are informed and a rebuild starts in the next
   * step, which an idle group would otherwise not take.
   */
  private void conclude(Finding next) {
    doubtsCheckpoint &= next == Finding.IN_DOUBT;
    if (finding != next) {
      finding = next;
      trigger.wake();
    }
  }

  private boolean hasMajority(long digest) {
    return peers.isMajority(peer -> Objects.equals(votes.get(peer.server()), digest));
  }
}
