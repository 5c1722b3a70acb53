package tessera.fence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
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
import tessera.board.LoggedEdits;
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
 *       says how long ago its event was, so their clocks need not agree. A logged change is also
 *       dated by the other side's clock, in case its own server's has been set since.
 *   <li>{@code server adopt} and {@code server remove} give up what a server had until then.
 * </ul>
 */
public final class OwnEdits {
  /** A loss takes longer than this to notice and to accept. */
  private static final long SAVE_NANOS = SECONDS.toNanos(1);

  /** A lane of another cluster meets this server's lanes, and speaks for itself. */
  private static final Activity NONE = new Activity(List.of(), null, false, null);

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
    // No replica's log dates these, and an earlier change under this id may have been given up.
    if ((request instanceof Request.CreateBoard || request instanceof Command.Delete)
        && adoption.cluster().generation() > 0) {
      record.onConfirmed(clock.nanos());
      save();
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
    long cluster = adoption.cluster().id();
    lanes.readAll(
        lane -> lane.adoption.cluster().id() == cluster ? lane.ofThisLane() : NONE,
        all ->
            then.accept(
                new Activity(
                    all.stream().flatMap(it -> it.changedIn().stream()).distinct().toList(),
                    all.stream()
                        .flatMap(it -> Stream.ofNullable(it.confirmedMillisAgo()))
                        .min(Comparator.naturalOrder())
                        .orElse(null),
                    isTurnedAway,
                    all.stream()
                        .flatMap(it -> Stream.ofNullable(it.changeMillis()))
                        .max(Comparator.naturalOrder())
                        .orElse(null))));
  }

  /** The servers that took a change may be down, but every replica that has logged it shows it. */
  private Activity ofThisLane() {
    List<Board> replicas =
        boards.all().stream().filter(it -> !it.group().id().equals(DirectoryApp.GROUP)).toList();
    if (record.changedIn() != adoption.cluster().id()
        && !mirror.directory().isRestoring()
        && adoption.cluster().equals(mirror.directory().clusterId())
        && adoption.cluster().generation() == 0
        && replicas.stream().anyMatch(LoggedEdits::isChangedSinceRestore)) {
      noteChange();
    }
    List<Long> times =
        replicas.stream().map(LoggedEdits::changeMillisOf).filter(it -> it != 0).toList();
    return new Activity(
        Stream.of(record.changedIn()).filter(this::isOwn).toList(),
        Stream.concat(
                Stream.ofNullable(record.millisSinceConfirming()),
                times.stream().flatMap(this::millisSince))
            .min(Comparator.naturalOrder())
            .orElse(null),
        false,
        times.stream().max(Comparator.naturalOrder()).orElse(null));
  }

  /** A time in the future says only that a clock is wrong. */
  private Stream<Long> millisSince(long wallMillis) {
    return Stream.of(clock.wallMillis() - wallMillis).filter(ago -> ago >= 0);
  }

  /** Whether an operator has given up that server's edits, and it has confirmed none since. */
  boolean areGivenUp(Report.Introduction other) {
    return mirror.directory().fence().waiverOf(other.standing()).stream()
        .flatMap(waiver -> millisSince(waiver.wallMillis()))
        .anyMatch(millis -> !hasConfirmedWithin(millis, other));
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
    Activity activity = other.activity();
    return activity != null
        && hasFormat()
        && Stream.concat(
                Stream.ofNullable(activity.confirmedMillisAgo()),
                Stream.ofNullable(activity.changeMillis()).flatMap(this::millisSince))
            .anyMatch(ago -> ago < millis);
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
