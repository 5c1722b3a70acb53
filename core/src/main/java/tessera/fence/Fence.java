package tessera.fence;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.KeptCopyName;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.api.Standing;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.directory.FenceRecord;
import tessera.group.ServerIdentity;
import tessera.log.Log;

/**
 * Whether this server is fenced, and what it then refuses. It is fenced while the directory's
 * {@link FenceRecord} or its own {@link LocalRivals} name any server. The other side's silence
 * lifts nothing, since that side may go on serving behind a partition.
 *
 * <p>A server that has been adopted stays fenced until its mirror is of the new directory, because
 * only that tells its replicas which of their eras are over.
 *
 * <p>Each lane has its own cluster id, and meets its own rivals. A server is fenced on all lanes
 * while any of them has a rival, so after a start none serves until it has heard from the others.
 */
public final class Fence implements DirectoryMirror.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);
  private static final int RETRY_MILLIS = 1_000;
  private static final int MAX_NAMED = 8;

  private static final String MESSAGE =
      "%s is fenced, because %s follow another directory. Look at `tessera status`,"
          + " and run `tessera server adopt` through a server of the side that is to go on";

  private static final Answer.Refused STARTING =
      new Answer.Refused(
          Answer.Refused.Reason.CATCHING_UP, "this server is still reading its log", 100);

  private final ServerId self;
  private final Siblings<Fence> lanes;
  private final ServerIdentity identity;
  private final DirectoryMirror mirror;
  private final OwnEdits ownEdits;
  private final LocalRivals local;
  private final List<Runnable> listeners = new ArrayList<>();
  private List<Standing> rivals = List.of();
  private final Map<Integer, List<Standing>> rivalsByLane = new TreeMap<>();
  private Answer.@Nullable Refused refusal;
  private @Nullable ServerId fencedPeer;
  private boolean isUp;

  public Fence(
      ServerId self,
      Siblings<Fence> lanes,
      ServerIdentity identity,
      DirectoryMirror mirror,
      OwnEdits ownEdits,
      Log log,
      Metrics metrics) {
    this.self = self;
    this.lanes = lanes;
    this.identity = identity;
    this.mirror = mirror;
    this.ownEdits = ownEdits;
    this.local = new LocalRivals(log);
    rivalsByLane.put(lanes.own(), List.of());
    mirror.addListener(this);
    metrics.gauge(
        "fenced",
        "1 while it refuses clients because of another directory.",
        Metrics.Merge.MAX,
        () -> isUp() ? 1 : 0);
    review();
  }

  /** Tells every lane of this one's rivals. It must be called once the lanes are connected. */
  public void tellLanes() {
    int own = lanes.own();
    List<Standing> told = rivals;
    lanes.tellOthers(lane -> lane.onRivalsOf(own, told));
    onRivalsOf(own, told);
  }

  public boolean isUp() {
    return isUp;
  }

  /** Returns what a fenced server answers, or null if this one may serve. */
  public Answer.@Nullable Refused refusal() {
    return refusal;
  }

  /**
   * Like {@link #refusalOf}, but counts a change that goes on among this side's {@link OwnEdits}.
   */
  public Answer.@Nullable Refused admit(Request request) {
    if (refusal == null) {
      ownEdits.onAdmitted(request);
    }
    return refusalOf(request);
  }

  /** Returns the answer to a request that the fence stops, or null if it may go on. */
  public Answer.@Nullable Refused refusalOf(Request request) {
    return refusal != null && needsTheServingSide(request) ? refusal : null;
  }

  /** Returns the servers that fence this lane. */
  public List<Standing> rivals() {
    return rivals;
  }

  /** Adds an action that runs whenever any lane's {@link #rivals} or fenced peers have changed. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public void onAdvanced(Event event) {
    review();
  }

  /** A backup of a fenced side would replace a good one, and a deletion would erase evidence. */
  private static boolean needsTheServingSide(Request request) {
    if (request instanceof Request.Read read) {
      return read.atLeast().isEmpty() && !KeptCopyName.matches(read.board());
    }
    if (request instanceof Command.Delete delete) {
      return !KeptCopyName.matches(delete.board());
    }
    if (request instanceof BackupRequest.Probe || request instanceof BackupRequest.Succeed) {
      return false; // They let a restored cluster that has given way replace its source after all.
    }
    return request instanceof Request.Edit
        || request instanceof Request.ReadCut
        || request instanceof Request.CreateBoard
        || request instanceof Request.Retention
        || request instanceof PastRequest
        || request instanceof CatalogRequest
        || request instanceof BackupRequest
        || request instanceof Command.Resize;
  }

  /** Whether another directory fences this server, and not just the one that has adopted it. */
  boolean isOpposed() {
    return isUp && allRivals().stream().anyMatch(it -> it.cluster().id() != identity.cluster());
  }

  /** Refuses clients on account of one of the {@link FencedPeers}, or ceases to. */
  void setFencedPeer(@Nullable ServerId peer) {
    fencedPeer = peer;
    updateRefusal();
    listeners.forEach(Runnable::run);
  }

  /** Whether the mirror is of the directory that this server follows. */
  boolean isMirrorCurrent() {
    return mirror.directory().cluster() == identity.cluster();
  }

  /**
   * Whether this server's own fence may bind its directory, even if that works again. A member that
   * re-ranked would itself be the vote by which the fenced side takes the clients back.
   */
  boolean speaksForDirectory() {
    return mirror.directory().roster().laneOn(self) != null;
  }

  /** Whether this side has given way to that cluster, so that only a command makes it serve. */
  boolean hasYieldedTo(long cluster) {
    return (speaksForDirectory() ? rivals : record().rivals())
        .stream().anyMatch(it -> it.cluster().id() == cluster);
  }

  FenceRecord record() {
    return mirror.directory().fence();
  }

  List<LocalRivals.Entry> unrecorded() {
    return local.all();
  }

  /** Fences this server at once, whether or not the directory can record it. */
  void raise(Standing rival) {
    if (!rivals.contains(rival) || !record().covers(rival)) {
      local.put(identity.cluster(), rival, record().lifts());
      review();
    }
  }

  void forgetUnrecorded(Predicate<LocalRivals.Entry> isOver) {
    if (isMirrorCurrent()) {
      local.removeIf(isOver);
      review();
    }
  }

  private void review() {
    if (isMirrorCurrent()) {
      local.keepOnlyThoseMetIn(identity.cluster());
    }
    if (rivals.isEmpty() && local.all().isEmpty() && record().rivals().isEmpty()) {
      return;
    }
    List<Standing> now =
        Stream.concat(
                record().rivals().stream(), local.all().stream().map(LocalRivals.Entry::rival))
            .distinct()
            .toList();
    if (!now.equals(rivals)) {
      rivals = now;
      tellLanes();
    }
  }

  private void onRivalsOf(int lane, List<Standing> theirs) {
    rivalsByLane.put(lane, theirs);
    List<Standing> all = allRivals();
    boolean wasUp = isUp;
    isUp = !all.isEmpty();
    updateRefusal();
    if (lanes.own() == 0 && isUp && !wasUp) {
      LOG.error("{}", refusalFor(all).message());
    } else if (lanes.own() == 0 && wasUp && !isUp) {
      LOG.info("{} is no longer fenced", self);
    }
    if (isUp || wasUp) {
      listeners.forEach(Runnable::run);
    }
  }

  private List<Standing> allRivals() {
    return rivalsByLane.values().stream().flatMap(List::stream).toList();
  }

  private void updateRefusal() {
    if (isUp) {
      refusal = refusalFor(allRivals());
    } else if (fencedPeer != null) {
      String why = "%s has heard from %s that another directory may serve this cluster's boards";
      refusal =
          new Answer.Refused(
              Answer.Refused.Reason.NO_MAJORITY, why.formatted(self, fencedPeer), RETRY_MILLIS);
    } else {
      refusal = rivalsByLane.size() < lanes.count() ? STARTING : null;
    }
  }

  private Answer.Refused refusalFor(List<Standing> others) {
    List<ServerId> names =
        others.stream()
            .map(rival -> rival.server().host())
            .distinct()
            .sorted()
            .limit(MAX_NAMED)
            .toList();
    return new Answer.Refused(
        Answer.Refused.Reason.NO_MAJORITY, MESSAGE.formatted(self, names), RETRY_MILLIS);
  }
}
