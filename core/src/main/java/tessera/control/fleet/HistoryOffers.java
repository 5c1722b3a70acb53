package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.board.HistoryCopier;
import tessera.board.history.ParkedHistories;
import tessera.board.history.ParkedHistory;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryForwarder;
import tessera.group.api.GroupId;
import tessera.group.api.Holding;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/**
 * Offers each parked history that this server will not take over again to the members of its board.
 * One that lacks some of those edits copies them. The history is erased once a majority of the
 * board's full size has just said that it has them all. Members that have cut some of them count
 * only if every member has answered, since a silent one may want them.
 */
public final class HistoryOffers implements ParkedHistories.Groups, DirectoryMirror.Listener {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** The boards that a round asks. The others have their turn in later ones. */
  private static final int MAX_BOARDS = 128;

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryForwarder forwarder;
  private final ParkedHistories parked;
  private final ReplicaManager groups;
  private final HistoryCopier.Caller caller;
  private final Clock clock;
  private final Clock.Timer timer;
  private final ArrayDeque<GroupId> due = new ArrayDeque<>();
  private final Set<GroupId> underWay = new HashSet<>();

  public HistoryOffers(
      ServerId self,
      DirectoryMirror mirror,
      DirectoryForwarder forwarder,
      ParkedHistories parked,
      ReplicaManager groups,
      HistoryCopier.Caller caller,
      Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.forwarder = forwarder;
    this.parked = parked;
    this.groups = groups;
    this.caller = caller;
    this.clock = clock;
    this.timer = clock.timer(this::offerSome);
  }

  /** Call it before the log is recovered. */
  public void start() {
    parked.useGroups(this);
    mirror.addListener(this);
  }

  @Override
  public boolean hasLeft(GroupId group) {
    return groups.rosterInTombstone(group).isPresent();
  }

  @Override
  public boolean isOver(GroupId group) {
    Directory directory = mirror.directory();
    return group.equals(DirectoryApp.GROUP)
        || (directory.isOrphan(group) && !directory.isWrittenOff(group));
  }

  @Override
  public void onParked() {
    timer.setWithin(ROUND_NANOS);
  }

  @Override
  public void onAdvanced(Event event) {
    if (parked.size() > 0) {
      timer.setWithin(ROUND_NANOS);
    }
  }

  private void offerSome() {
    if (due.isEmpty()) {
      parked.review();
      due.addAll(parked.groups());
    }
    Directory directory = mirror.directory();
    var unlisted = new ArrayList<Integer>();
    for (int asked = 0; asked < MAX_BOARDS && !due.isEmpty(); ) {
      GroupId group = due.removeFirst();
      BoardEntry board = directory.boardOf(group);
      ParkedHistory history = parked.get(group);
      if (history == null || underWay.contains(group)) {
        continue;
      }
      if (board != null && !isExpectedBack(board)) {
        offer(board, history);
        asked++;
      } else if (board == null && !directory.isWhole() && !directory.isOrphan(group)) {
        unlisted.add(group.number());
        asked++;
      }
    }
    if (!unlisted.isEmpty()) {
      forwarder.follow(self, unlisted, clock.nanos() + ROUND_NANOS);
    }
    if (parked.size() > 0) {
      timer.setWithin(ROUND_NANOS);
    }
  }

  private boolean isExpectedBack(BoardEntry board) {
    return board.isRegular(self) || board.intended().contains(self);
  }

  private void offer(BoardEntry board, ParkedHistory history) {
    List<ServerId> members =
        board.roster().servers().stream().filter(it -> !it.equals(self) && isUp(it)).toList();
    var offer = new Command.OfferEdits(board.group().number(), self, history.offered());
    var answers = new ArrayList<Answer>();
    for (ServerId member : members) {
      underWay.add(board.group());
      caller.call(
          member,
          offer,
          clock.nanos() + TIMEOUT_NANOS,
          answer -> {
            answers.add(answer);
            if (answers.size() == members.size()) {
              underWay.remove(board.group());
              conclude(board, history, answers);
            }
          });
    }
  }

  private boolean isUp(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null && !position.isDown();
  }

  private void conclude(BoardEntry asked, ParkedHistory history, List<Answer> answers) {
    BoardEntry board = mirror.directory().boardOf(asked.group());
    if (board != null && !isExpectedBack(board) && isNeedless(board, answers)) {
      parked.release(board.group(), history);
    }
  }

  private static boolean isNeedless(BoardEntry board, List<Answer> answers) {
    long content = answers.stream().filter(it -> holdingIn(it) != Holding.UNKNOWN).count();
    return Holding.isWholeOnMajority(board.replicas(), answers, HistoryOffers::holdingIn)
        || content >= Math.max(board.replicas(), board.roster().size());
  }

  /** See {@link HistoryCopier#onOffer}. */
  private static Holding holdingIn(Answer answer) {
    if (answer instanceof Answer.Reached) {
      return Holding.WHOLE;
    }
    return answer instanceof Answer.Lacking ? Holding.LACKING : Holding.UNKNOWN;
  }
}
