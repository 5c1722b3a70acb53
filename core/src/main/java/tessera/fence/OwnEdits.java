package tessera.fence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.MultiBoardStep;
import tessera.api.Report;
import tessera.api.Report.Introduction.Activity;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.api.Standing;
import tessera.api.Succession;
import tessera.base.ClusterId;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.Adoption;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Tells whether a side has confirmed edits that another lacks, and that no command has given up. It
 * errs towards yes, which costs only a wait for the operator.
 *
 * <ul>
 *   <li>Whatever is changed under a cluster's id is missing on a side that never had that id. Each
 *       lane logs the id before the first such change.
 *   <li>{@code accept-loss} and {@code restore} give up what the former servers had. Their own
 *       edits are those that they have confirmed since, because they were only cut off. Each side
 *       says how long ago its event was, so their clocks need not agree.
 * </ul>
 */
public final class OwnEdits {
  /** A loss takes longer than this to notice and to accept. */
  private static final long SAVE_NANOS = SECONDS.toNanos(1);

  private final Siblings<OwnEdits> lanes;
  private final Adoption adoption;
  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final BooleanSupplier missesNeighbour;
  private final Clock clock;
  private final ActivityRecord record;
  private long nextSaveNanos;

  public OwnEdits(
      Siblings<OwnEdits> lanes,
      Adoption adoption,
      DirectoryMirror mirror,
      BoardTable boards,
      BooleanSupplier missesNeighbour,
      Log log,
      Clock clock) {
    this.lanes = lanes;
    this.adoption = adoption;
    this.mirror = mirror;
    this.boards = boards;
    this.missesNeighbour = missesNeighbour;
    this.clock = clock;
    this.record = new ActivityRecord(log, clock);
    adoption.useListener(this::onLeft);
  }

  /**
   * Is called whenever a replica on this lane has confirmed an edit, or has voted for a move. While
   * all servers are in reach there is no other side, and the time is not worth a write.
   */
  public void onConfirmed() {
    long nanos = clock.nanos();
    record.onConfirmed(nanos);
    if (nanos >= nextSaveNanos) {
      nextSaveNanos = nanos + SAVE_NANOS;
      if (missesNeighbour.getAsBoolean()
          || mirror.directory().positions().stream().anyMatch(FleetPosition::isDown)) {
        save();
      }
    }
  }

  /** Is called before the request takes effect, so that no crash keeps the one without the note. */
  void onAdmitted(Request request) {
    if (record.changedIn() != adoption.cluster().id() && isChange(request)) {
      noteChange();
    }
  }

  private void noteChange() {
    if (record.changedIn() != adoption.cluster().id() && hasFormat()) {
      record.onChangedIn(adoption.cluster());
      save();
    }
  }

  private void onLeft(ClusterId former) {
    record.onMoved(former, adoption.cluster());
    save();
  }

  private void save() {
    if (hasFormat()) {
      record.save();
    }
  }

  /** A restore sets its boards' retention by the same request as an operator. */
  private boolean isChange(Request request) {
    return request instanceof Request.Edit
        || request instanceof MultiBoardStep.Ask
        || request instanceof Request.CreateBoard
        || request instanceof Command.Delete
        || request instanceof CatalogRequest.Change
        || (request instanceof Request.Retention retention
            && retention.isChange()
            && !mirror.directory().isRestoring());
  }

  /**
   * Gathers what all of this server's lanes know. A recovered directory that serves with other
   * members counts as changed, since those may be silent by now.
   */
  void describe(boolean isFenced, boolean isTurnedAway, Consumer<Activity> then) {
    Directory copy = mirror.directory();
    if (!isFenced
        && adoption.cluster().generation() > 0
        && copy.cluster() == adoption.cluster().id()
        && copy.roster().size() > 1) {
      noteChange();
    }
    lanes.readAll(
        OwnEdits::ofThisLane,
        all ->
            then.accept(
                new Activity(
                    all.stream().flatMap(it -> it.changedIn().stream()).distinct().toList(),
                    all.stream()
                        .flatMap(it -> Stream.ofNullable(it.confirmedMillisAgo()))
                        .min(Comparator.naturalOrder())
                        .orElse(null),
                    isTurnedAway)));
  }

  /** The servers that took a restored cluster's changes may be down, but its replicas show them. */
  private Activity ofThisLane() {
    if (record.changedIn() != adoption.cluster().id()
        && mirror.directory().isRestored()
        && !mirror.directory().isRestoring()
        && adoption.cluster().equals(mirror.directory().clusterId())
        && adoption.cluster().generation() == 0
        && boards.all().stream()
            .filter(it -> !it.group().id().equals(DirectoryApp.GROUP))
            .anyMatch(Board::isChangedSinceRestore)) {
      noteChange();
    }
    return new Activity(
        Stream.of(record.changedIn()).filter(this::isOwn).toList(),
        record.millisSinceConfirming(),
        false);
  }

  /** Whether the other server's side has taken changes under an id that this one never had. */
  boolean areUnderOtherId(Report.Introduction other) {
    Activity activity = other.activity();
    return activity != null && hasFormat() && !activity.changedIn().stream().allMatch(this::isOwn);
  }

  /**
   * Whether a server of the same kin has gone on since this side was recovered without it. If its
   * directory does not work, it may just have missed the recovery, and counts only if its boards
   * conflict with this side's. A server that has joined since cannot tell when that was, and so
   * doubts any directory that works.
   */
  boolean areOnLostServer(Report.Introduction other) {
    Standing theirs = other.standing();
    ClusterId own = adoption.cluster();
    int recoveries = own.generation() + 1 - own.generationsSharedWith(theirs.cluster());
    if (recoveries == 0) {
      return false;
    }
    long shared = own.ancestors().get(own.ancestors().size() - recoveries);
    Long millis = record.millisSinceLeaving(shared);
    return millis == null
        ? theirs.works() && hasConfirmedWithin(Long.MAX_VALUE, other)
        : hasConfirmedWithin(millis, other) && (theirs.works() || isInConflict(other));
  }

  /** Whether a server of the backup's cluster has confirmed an edit since the restore began. */
  boolean areOnSource(Report.Introduction other, Succession own) {
    return hasConfirmedWithin(clock.wallMillis() - SECONDS.toMillis(own.founded()), other);
  }

  private boolean hasConfirmedWithin(long millis, Report.Introduction other) {
    Long ago = other.activity() == null ? null : other.activity().confirmedMillisAgo();
    return ago != null && ago < millis && hasFormat();
  }

  /** A board of that server has gone on without it, or has lost its name. */
  private boolean isInConflict(Report.Introduction other) {
    ServerId server = other.standing().server();
    return (other.activity() != null && other.activity().isTurnedAway())
        || mirror.directory().boards().stream()
            .flatMap(board -> board.roster().lost().stream())
            .anyMatch(server::sameHost);
  }

  /** Whether this lane's cluster has that id, or has had it. */
  private boolean isOwn(long id) {
    ClusterId own = adoption.cluster();
    return id != 0 && (id == own.id() || own.ancestors().contains(id));
  }

  private boolean hasFormat() {
    return mirror.directory().format() >= Formats.CONTESTED_SIDES;
  }
}
