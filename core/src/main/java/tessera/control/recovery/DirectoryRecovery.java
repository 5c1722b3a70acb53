package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command.Survey.RollCall;
import tessera.api.Event;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.LoggedEdits;
import tessera.control.fleet.CreateBoardHandler;
import tessera.control.survey.FleetSurvey;
import tessera.directory.BoardEntry;
import tessera.directory.BoardSettings;
import tessera.directory.ChangeRejection;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.directory.LostEntries;
import tessera.discovery.Adoption;
import tessera.discovery.DirectoryClient;
import tessera.discovery.NamedStrangers;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.runtime.Backoff;
import tessera.runtime.Clock;

/**
 * Helps the directory recover after it has lost edits. Its members first record its new id. This
 * server offers it the entries from its former mirror and the boards that it holds, however late it
 * learns of the loss. The directory's sequencer ends the recovery once every server on record has
 * done so, or has been removed.
 */
public final class DirectoryRecovery implements DirectoryMirror.Listener {
  /**
   * For at least this long the directory neither creates boards nor reports that a board does not
   * exist, because it may have lost the record of some servers. A later offer is still accepted,
   * but the board's name may have been taken.
   */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(5);

  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(2);

  private static final long ROLL_CALL_MILLIS = 2_000;
  private static final long ROLL_CALL_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final FleetSurvey fleetSurvey;
  private final Clock clock;
  private final Clock.Timer timer;
  private LostEntries lost = new LostEntries();

  /** The replicas to look at in the next step. */
  private final Set<GroupId> changed = new LinkedHashSet<>();

  /** The servers that are known to have offered all that they have, in this era. */
  private final Set<ServerId> recovered = new HashSet<>();

  /** The servers without a record that the directory has yet to be told to wait for. */
  private final Set<ServerId> strangers = new TreeSet<>();

  private final NamedStrangers named;
  private final Adoption adoption;

  /** Whether some replica may yet turn out to hold an edit, once its group has formed a view. */
  private boolean hasUndecidedReplica;

  /** Whether the former mirror had seen a restore end, which the directory may have lost. */
  private boolean sawRestoreEnd;

  private boolean isOfferingFormerMirror;
  private long nextRollCallNanos;
  private long endNanos;
  private final Backoff pause = new Backoff(FIRST_PAUSE_NANOS, MAX_PAUSE_NANOS);
  private boolean isCalling;

  public DirectoryRecovery(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      FleetSurvey fleetSurvey,
      NamedStrangers named,
      Adoption adoption,
      Clock clock) {
    this.self = self;
    this.adoption = adoption;
    this.named = named;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.clock = clock;
    this.timer = clock.timer(this::step);
    this.fleetSurvey = fleetSurvey;
    boards.addListener(this::onReplicaChanged);
    fleetSurvey.answerRollCalls(this::answerRollCall);
  }

  /**
   * Has the next recovery wait for these servers, of which this one has no record, and then goes
   * on.
   */
  void expect(List<ServerId> servers, Runnable then) {
    named.add(servers, mirror.directory().eraNumber(), then);
  }

  /** Whether the mirror from before a loss may have entries that the directory has yet to get. */
  public boolean isOfferingFormerMirror() {
    return isOfferingFormerMirror;
  }

  boolean hasToldOfStrangers() {
    return strangers.isEmpty();
  }

  @Override
  public void onEraBegun(Directory former) {
    strangers.addAll(named.awaitedIn(mirror.directory().eraNumber()));
    strangers.addAll(awaitedStrangersIn(former));
    lost.addAll(former);
    isOfferingFormerMirror = true;
    sawRestoreEnd |= former.isRestored() && !former.isRestoring();
    recovered.clear();
    boards.all().forEach(this::onReplicaChanged);
    endNanos = clock.nanos() + RECOVERY_NANOS;
    timer.setWithin(0);
  }

  /** If a call whose answer was lost were repeated, it would undo the operator's removal. */
  @Override
  public void onAdvanced(Event event) {
    if (!strangers.isEmpty()) {
      onTold(mirror.directory().awaitedServers(), mirror.directory().eraNumber());
    }
  }

  private void onTold(List<ServerId> told, int era) {
    told.forEach(strangers::remove);
    named.onRecorded(told, era);
  }

  /** What a mirror that has been given up knew must reach no other directory. */
  @Override
  public void onDisagreement() {
    if (mirror.isDisowned()) {
      lost = new LostEntries();
      isOfferingFormerMirror = false;
    }
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    Board replica = boards.get(board.group());
    if (replica != null && board.isDisplaced()) {
      replica.endWatches();
    }
  }

  private void onReplicaChanged(Board replica) {
    GroupId group = replica.group().id();
    BoardEntry listed = mirror.directory().boardOf(group);
    if (mirror.directory().isOfEarlierEra(group)
        && (listed == null || isSealUnknown(replica, listed) || knowsSettingsOf(listed))) {
      changed.add(group);
      timer.setWithin(pause.nanos());
    }
  }

  /** A replica whose mirror had not heard of the founding may have offered the board first. */
  private boolean knowsSettingsOf(BoardEntry listed) {
    return !listed.settings().isKnown() && lost.settingsOfFounding(listed.group()).isPresent();
  }

  private static boolean isSealUnknown(Board replica, BoardEntry listed) {
    return replica.isSealed()
        && !listed.isClosing()
        && replica.group().roster().era() >= listed.roster().era();
  }

  private void step() {
    if (isCalling) {
      return;
    }
    noteChanged();
    Directory copy = mirror.directory();
    strangers.addAll(named.awaitedIn(copy.eraNumber())); // The era may have begun before a restart.
    DirectoryChange.Adopt offer = lost.nextOffer(copy);
    isOfferingFormerMirror &= !isEmpty(offer);
    if (mayRecordId()) {
      List<ServerId> told = copy.format() >= Formats.KEPT_STRANGERS ? List.copyOf(strangers) : null;
      call(new DirectoryChange.RecordId(adoption.cluster(), told), () -> {});
    } else if (!isEmpty(offer)) {
      call(new DirectoryChange.Within(copy.cluster(), offer), () -> lost.remove(offer));
    } else if (!strangers.isEmpty()) {
      List<ServerId> told = List.copyOf(strangers);
      int era = copy.eraNumber();
      call(new DirectoryChange.AwaitStrangers(era, told), () -> onTold(told, era));
    } else if (owesRestoreEnd()) {
      call(new DirectoryChange.SetRestoring(false), () -> sawRestoreEnd = false);
    } else if (copy.whyIncomplete().isPresent()) {
      Board own = boards.get(DirectoryApp.GROUP);
      timer.setWithin(own != null ? ROLL_CALL_PAUSE_NANOS : MAX_PAUSE_NANOS);
      if (own != null && own.group().isSequencer() && copy.isWhole()) {
        conclude(copy);
      }
    }
  }

  /** Only the survivors are sure to have the strangers' names. */
  private boolean mayRecordId() {
    return mirror.directory().awaitsId()
        && mirror.directory().roster().contains(self)
        && boards.get(DirectoryApp.GROUP) != null
        && adoption.cluster().generation() == mirror.directory().eraNumber();
  }

  /** No restore begins until the recovery is over, so this cannot be a later one. */
  private boolean owesRestoreEnd() {
    Directory copy = mirror.directory();
    sawRestoreEnd &= copy.isRestoring() && copy.whyIncomplete().isPresent();
    return sawRestoreEnd;
  }

  private static boolean isEmpty(DirectoryChange.Adopt offer) {
    return offer.servers().isEmpty() && offer.boards().isEmpty() && offer.graves().isEmpty();
  }

  private void answerRollCall(RollCall rollCall, Consumer<Boolean> isDone) {
    if (rollCall.successor() == null) {
      isDone.accept(hasOfferedAll(rollCall));
    } else {
      if (rollCall.strangers() != null && rollCall.directory().contains(self)) {
        expect(rollCall.strangers(), () -> {});
      }
      adoption.promise(rollCall.successor(), () -> isDone.accept(true));
    }
  }

  private boolean hasOfferedAll(RollCall rollCall) {
    if (mirror.directory().eraNumber() < rollCall.era() || mirror.isDisowned()) {
      directory.onMovedTo(rollCall.directory());
      return false;
    }
    noteChanged();
    return changed.isEmpty()
        && !(hasUndecidedReplica && clock.nanos() < endNanos)
        && strangers.isEmpty()
        && !owesRestoreEnd()
        && isEmpty(lost.nextOffer(mirror.directory()));
  }

  private void conclude(Directory copy) {
    int era = copy.eraNumber();
    List<ServerId> awaited = awaitedIn(copy);
    if (!awaited.isEmpty() && clock.nanos() >= nextRollCallNanos) {
      nextRollCallNanos = Clock.NEVER;
      var rollCall = new RollCall(era, copy.roster().servers(), null);
      fleetSurvey.callRoll(awaited, rollCall, ROLL_CALL_MILLIS, found -> onRollCall(era, found));
    }
    if (clock.nanos() < endNanos) {
      timer.setWithin(endNanos - clock.nanos());
    } else if (awaited.isEmpty()) {
      call(new DirectoryChange.EndRecovery(era), () -> {});
    } else if (copy.isRecovering() || !awaited.equals(copy.awaitedServers())) {
      call(new DirectoryChange.AwaitServers(era, awaited), () -> {});
    }
  }

  private void onRollCall(int era, List<ServerId> found) {
    if (era == mirror.directory().eraNumber()) {
      recovered.addAll(found);
    }
    nextRollCallNanos = clock.nanos() + ROLL_CALL_PAUSE_NANOS;
    timer.setWithin(0);
  }

  /**
   * Returns the servers that may hold a board that nobody else remembers. Naming a server in {@code
   * accept-loss} does not excuse it, because that command makes the operator name every silent one.
   * The directory's own lost members are excused: if they are not gone, neither is the directory.
   */
  private List<ServerId> awaitedIn(Directory copy) {
    if (recovered.isEmpty() && !copy.isRecovering() && !copy.awaitedServers().isEmpty()) {
      // An earlier sequencer has heard the others.
      copy.positions().forEach(position -> recovered.add(position.id()));
      copy.awaitedServers().forEach(recovered::remove);
    }
    Stream<ServerId> onRecord =
        copy.positions().stream()
            .filter(position -> position.duty() != FleetPosition.Duty.REMOVED)
            .map(FleetPosition::id);
    List<ServerId> excused = copy.roster().lost();
    return Stream.concat(
            onRecord.filter(server -> !recovered.contains(server) && !excused.contains(server)),
            awaitedStrangersIn(copy).stream())
        .toList();
  }

  /** An excerpt lacks the record of most servers, and so cannot tell. */
  private static List<ServerId> awaitedStrangersIn(Directory copy) {
    return copy.awaitedServers().stream()
        .filter(server -> copy.isWhole() && copy.position(server) == null)
        .toList();
  }

  /** An unopened replica cannot be offered, and stays until it opens or its board is listed. */
  private void noteChanged() {
    changed.forEach(this::noteIfFounded);
    changed.removeIf(group -> !isUnopenedAndUnknown(group));
  }

  private boolean isUnopenedAndUnknown(GroupId group) {
    Board replica = boards.get(group);
    Directory copy = mirror.directory();
    return replica != null
        && replica.isUnopened()
        && copy.boardOf(group) == null
        && !copy.isOrphan(group);
  }

  /**
   * Queues a replica's board to be offered. A replica with no edits may be left over from an
   * abandoned founding, so it is offered only while its group is working, and is otherwise left
   * alone.
   */
  private void noteIfFounded(GroupId group) {
    Board replica = boards.get(group);
    if (replica != null
        && replica.isCreated()
        && (LoggedEdits.mayBeIn(replica) || replica.group().status() == Group.Status.MEMBER)) {
      Roster roster = replica.group().roster();
      int size =
          Math.max(
              CreateBoardHandler.MIN_REPLICAS,
              Math.min(CreateBoardHandler.MAX_REPLICAS, roster.size()));
      var settings =
          lost.settingsOfFounding(group).orElse(BoardSettings.unknown(replica.app(), size));
      lost.add(
          new BoardEntry(
              replica.name(), settings, group, roster, size, List.of(), null, replica.isSealed()));
    } else if (replica != null) {
      hasUndecidedReplica = true;
    }
  }

  private static boolean isPutOff(Answer outcome) {
    return outcome instanceof Answer.Rejected rejected
        && rejected.reason().equals(ChangeRejection.BUSY.name());
  }

  private void call(DirectoryChange change, Runnable onJudged) {
    isCalling = true;
    directory.submit(
        change,
        outcome -> {
          boolean isJudged = DirectoryClient.seqOf(outcome) > 0 && !isPutOff(outcome);
          if (isJudged) {
            onJudged.run();
          }
          pause.onAttempt(isJudged);
          directory.afterMirroring(
              outcome,
              () -> {
                isCalling = false;
                timer.setAfter(pause.nanos());
              });
        });
  }
}
