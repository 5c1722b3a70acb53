package tessera.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.BoardSettings;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.LostEntries;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.runtime.Clock;

/**
 * Helps the directory recover after it has lost edits. This server offers it the entries from its
 * former mirror and the boards that it holds, however late it learns of the loss.
 */
public final class DirectoryRecovery implements DirectoryMirror.Listener {
  /**
   * For this long the directory neither creates boards nor reports that a board does not exist. It
   * cannot wait for every server instead, because it may have lost the record of some. A later
   * offer is still accepted, but the board's name may have been taken.
   */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(5);

  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(2);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock clock;
  private final Clock.Timer timer;
  private final LostEntries lost = new LostEntries();

  /** The replicas to look at in the next step. */
  private final Set<GroupId> changed = new LinkedHashSet<>();

  private long endNanos;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private boolean isCalling;

  public DirectoryRecovery(
      DirectoryMirror mirror, DirectoryClient directory, BoardTable boards, Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.clock = clock;
    this.timer = clock.timer(this::step);
    boards.addListener(this::onReplicaChanged);
  }

  @Override
  public void onEraBegun(Directory former) {
    lost.addAll(former);
    boards.all().forEach(this::onReplicaChanged);
    endNanos = clock.nanos() + RECOVERY_NANOS;
    timer.setWithin(0);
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
    if (mirror.directory().isOfEarlierEra(group) && mirror.directory().boardOf(group) == null) {
      changed.add(group);
      timer.setWithin(pauseNanos);
    }
  }

  private void step() {
    if (isCalling) {
      return;
    }
    changed.forEach(this::noteIfFounded);
    changed.clear();
    Directory copy = mirror.directory();
    DirectoryChange.Adopt offer = lost.nextOffer(copy);
    if (!offer.servers().isEmpty() || !offer.boards().isEmpty() || !offer.graves().isEmpty()) {
      call(offer, () -> lost.remove(offer));
    } else if (copy.isRecovering()) {
      if (clock.nanos() >= endNanos && boards.get(DirectoryApp.GROUP) != null) {
        call(new DirectoryChange.EndRecovery(copy.eraNumber()), () -> {});
      } else {
        timer.setWithin(clock.nanos() < endNanos ? endNanos - clock.nanos() : MAX_PAUSE_NANOS);
      }
    }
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
        && (replica.seq() > 0 || replica.group().status() == Group.Status.MEMBER)) {
      Roster roster = replica.group().roster();
      int size =
          Math.max(
              CreateBoardHandler.MIN_REPLICAS,
              Math.min(CreateBoardHandler.MAX_REPLICAS, roster.size()));
      var settings = BoardSettings.unknown(replica.app(), size);
      lost.add(
          new BoardEntry(
              replica.name(), settings, group, roster, size, List.of(), null, replica.isSealed()));
    }
  }

  private void call(DirectoryChange change, Runnable onJudged) {
    isCalling = true;
    directory.submit(
        change,
        outcome -> {
          boolean isJudged = DirectoryClient.seqOf(outcome) > 0;
          if (isJudged) {
            onJudged.run();
          }
          pauseNanos = isJudged ? FIRST_PAUSE_NANOS : Math.min(MAX_PAUSE_NANOS, 2 * pauseNanos);
          directory.afterMirroring(
              outcome,
              () -> {
                isCalling = false;
                timer.setAfter(pauseNanos);
              });
        });
  }
}
