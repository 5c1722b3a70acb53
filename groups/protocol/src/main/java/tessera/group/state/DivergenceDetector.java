package tessera.group.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Encoder;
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

/**
 * Guards promise 2 against what ordering cannot: a bug or a flipped bit in the application's state.
 *
 * <p>Digests ride on acknowledgements, and are compared whenever two members are at one position. A
 * mismatch says only that one of the two is wrong. So the member that sees it stops serving and
 * multicasts a <em>call</em>, every member <em>testifies</em> to its digest at the call's position,
 * and the majority's digest is the right one.
 *
 * <p>That holds only if no witness is a copy of a wrong one. So this also keeps track of when a
 * second member has <em>vouched</em> for the state, for {@link Checkpointer} to let it out only
 * then.
 */
public final class DivergenceDetector {
  private static final Logger LOG = LoggerFactory.getLogger(DivergenceDetector.class);
  private static final long CALL_AGAIN_NANOS = SECONDS.toNanos(1);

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
  private final Map<ServerId, Long> testimony = new TreeMap<>();
  private Finding finding = Finding.SOUND;
  private long peerPosition;
  private long peerDigest;
  private long callPosition;
  private long digestAtCall;
  private long ownCallSeq;
  private long nextCallNanos;
  private long mismatchPosition;
  private long changedPosition;
  private long digestPosition;
  private long deliveredDigest;
  private long vouchedPosition = -1;
  private long vouchedDigest;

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

  public boolean isInDoubt() {
    return finding != Finding.SOUND;
  }

  boolean isDisputed() {
    return finding == Finding.IN_DOUBT;
  }

  public boolean hasDiverged() {
    return finding == Finding.DIVERGED;
  }

  /** Whether a second member has had the very state that is here now. */
  boolean isVouchedFor() {
    return !isInDoubt() && vouchedPosition >= changedPosition && vouchedDigest == digest();
  }

  /** Whether the last entry delivered is a call that this member testifies to. */
  boolean isAtCall() {
    return callPosition != 0 && callPosition == groupLog.deliveredPosition();
  }

  /** Whether it was taken at the latest call, and a majority has testified to its digest. */
  boolean hasUpheld(GroupSnapshot snapshot) {
    return snapshot.position() == callPosition && hasMajority(snapshot.digest());
  }

  /** The application is given a message. Even if its digest stays, the others' may not. */
  void onChanged(long position) {
    changedPosition = position;
  }

  /** Takes the digest while the state is in the cache, for all the acknowledgements to come. */
  void onDelivered() {
    onDelivered(digest());
  }

  void onDelivered(long digest) {
    digestPosition = groupLog.deliveredPosition();
    deliveredDigest = digest;
  }

  /** Whether a peer's digest waits to be compared at the position. */
  boolean awaits(long position) {
    return peerPosition == position;
  }

  public long deliveredDigest() {
    return deliveredDigest;
  }

  /** The position that {@link #deliveredDigest} is for, or 0 if it is not worth comparing with. */
  public long comparablePosition() {
    return isInDoubt() ? 0 : digestPosition;
  }

  private long digest() {
    return application.digest();
  }

  /** Keeps the nearest digest that is still ahead, or a member that lags would never reach one. */
  public void onPeerDigest(long position, long digest) {
    long delivered = groupLog.deliveredPosition();
    if (position >= delivered
        && (peerPosition == 0 || peerPosition < delivered || position < peerPosition)) {
      peerPosition = position;
      peerDigest = digest;
      compare();
    }
  }

  void compare() {
    if (peerPosition != 0 && peerPosition == digestPosition) {
      long position = peerPosition;
      peerPosition = 0;
      if (peerDigest == deliveredDigest) {
        onVouched(position, peerDigest);
      } else if (finding == Finding.SOUND) {
        mismatchPosition = position;
        LOG.warn(
            "Group {} differs from a peer's copy, and is not served until a majority vouches for it",
            id.number());
        conclude(Finding.IN_DOUBT);
        nextCallNanos = 0;
      }
    }
  }

  /** Calls again and again while in doubt, since the members that can settle it may be away. */
  public void step() {
    if (finding == Finding.IN_DOUBT) {
      call();
    }
  }

  /** Calls for testimony, unless its last call is still on its way or was made just now. */
  void call() {
    if (pendingMulticasts.find(ownCallSeq) == null && trigger.isPast(nextCallNanos)) {
      nextCallNanos = trigger.nowNanos() + CALL_AGAIN_NANOS;
      counters.auditsCalled.increment();
      ownCallSeq =
          pendingMulticasts.add(Multicast.Audience.AUDIT, new Encoder().number(0).toBytes());
    }
  }

  /** A call is the number 0, and a testimony is a call's position and a digest. */
  void onMessage(long position, ServerId sender, byte[] payload) {
    var in = new Decoder(payload);
    long answeredCall = in.number();
    if (answeredCall == 0) {
      onCall(position);
    } else if (answeredCall == callPosition) {
      testimony.put(sender, in.fixed64());
      judge();
    }
  }

  void onRestored(GroupSnapshot snapshot) {
    if (hasDiverged()) {
      counters.rebuilt.increment();
      LOG.warn("Group {} was rebuilt from a peer's snapshot", id.number());
    }
    conclude(Finding.SOUND);
    callPosition = 0;
    onVouched(snapshot.position(), snapshot.digest());
  }

  /** The state, hashed anew, is not what its kept hash says. That needs no witness. */
  void onSpoilt() {
    conclude(Finding.DIVERGED);
    counters.diverged.increment();
    LOG.error("GROUP {} DOES NOT MATCH ITS OWN HASH, and will be rebuilt", id.number());
  }

  private void onVouched(long position, long digest) {
    if (position >= vouchedPosition) {
      vouchedPosition = position;
      vouchedDigest = digest;
    }
  }

  private void onCall(long position) {
    // A call that is replayed from the log, or met while catching up, was settled without us.
    if (groupLog.deliveredView().members().contains(peers.identity())) {
      callPosition = position;
      digestAtCall = digest();
      testimony.clear();
      pendingMulticasts.add(
          Multicast.Audience.AUDIT, new Encoder().number(position).fixed64(digestAtCall).toBytes());
    }
  }

  private void judge() {
    if (hasMajority(digestAtCall)) {
      onVouched(callPosition, digestAtCall);
      // An earlier call cannot clear a state that may have gone wrong since.
      if (callPosition > mismatchPosition) {
        conclude(Finding.SOUND);
      }
    } else if (testimony.values().stream().anyMatch(this::hasMajority)) {
      conclude(Finding.DIVERGED);
      counters.diverged.increment();
      LOG.error(
          "GROUP {} HAS DIVERGED from its majority at position {}, and will be rebuilt",
          id.number(),
          callPosition);
    } else if (testimony.values().stream().anyMatch(digest -> digest != digestAtCall)) {
      conclude(Finding.IN_DOUBT);
      nextCallNanos = trigger.nowNanos() + CALL_AGAIN_NANOS;
    }
  }

  /** Peers are told, and a rebuild begins, in the next step. An idle group would take none. */
  private void conclude(Finding next) {
    if (finding != next) {
      finding = next;
      trigger.wake();
    }
  }

  private boolean hasMajority(long digest) {
    return peers.isMajority(peer -> Objects.equals(testimony.get(peer.server()), digest));
  }
}
