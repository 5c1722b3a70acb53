package tessera.control.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.MoveNeed;
import tessera.board.machine.SeqRanges;
import tessera.directory.BoardEntry;
import tessera.directory.ChangeRejection;
import tessera.directory.Directory;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.replica.ReplicaManager;
import tessera.routing.MonitoredServers;
import tessera.runtime.Backoff;
import tessera.runtime.Clock;

/**
 * Drives the founding of new boards, if this server is on the roster or one of its clients is
 * waiting.
 *
 * <ol>
 *   <li>The founders chosen by the directory log the group's first view.
 *   <li>The sequencer multicasts the board's first message, and then its retention if one was asked
 *       for.
 *   <li>Once that is delivered, the sequencer asks the directory to mark the board founded. Edits
 *       may then start.
 * </ol>
 *
 * <p>If a founding cannot finish, its group is abandoned and replaced. The directory accepts either
 * the replacement or the mark, never both, so an abandoned group has never accepted an edit.
 */
public final class BoardBootstrap implements DirectoryMirror.Listener {
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(100);

  /**
   * The other members perform the sequencer's steps one after another at this interval, in case
   * only the sequencer is cut off from the directory.
   */
  private static final long HELP_AFTER_NANOS = SECONDS.toNanos(1);

  /**
   * The timeout for a group that does not form although its founders appear healthy. Only a server
   * on the roster can tell that from a directory that is slow to record the founding.
   */
  private static final long GIVE_UP_AFTER_NANOS = SECONDS.toNanos(10);

  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(2);

  private static final class Founding {
    final GroupId group;
    final long sinceNanos;
    boolean logged;

    /** Whether a directory change is in flight, or has already ended this founding. */
    boolean changing;

    final Backoff retries = new Backoff(SWEEP_NANOS, MAX_RETRY_NANOS);
    long quietUntilNanos;
    long nextRedirectNanos;

    Founding(GroupId group, long sinceNanos) {
      this.group = group;
      this.sinceNanos = sinceNanos;
      this.nextRedirectNanos = sinceNanos + RoomFinder.INTERVAL_NANOS;
    }
  }

  private final Member self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final MonitoredServers monitoredServers;
  private final DownReporter downReporter;
  private final RoomFinder roomFinder;
  private final Clock clock;
  private final Counter givenUp;
  private final Clock.Timer sweeper;
  private final Clock.Timer stepper;

  /** The foundings in progress. The directory limits how many there can be. */
  private final Map<String, Founding> open = new LinkedHashMap<>();

  /**
   * The foundings to step next. The work is deferred because notifications arrive during a group's
   * deliveries.
   */
  private final Set<String> due = new LinkedHashSet<>();

  public BoardBootstrap(
      Member self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      ReplicaManager groups,
      BoardTable boards,
      MonitoredServers monitoredServers,
      DownReporter downReporter,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.groups = groups;
    this.boards = boards;
    this.monitoredServers = monitoredServers;
    this.downReporter = downReporter;
    this.roomFinder = new RoomFinder(self.server(), mirror, monitoredServers);
    this.clock = clock;
    this.givenUp =
        metrics.counter(
            "foundings_given_up_total", "Boards placed afresh at this server's request");
    this.sweeper = clock.timer(this::sweep);
    this.stepper = clock.timer(this::stepDue);
    mirror.addListener(this);
    boards.addListener(this::onReplicaChanged);
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    open.remove(board.name());
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    open.remove(board.name());
    if (board.roster().rankOf(self.server()) >= 0) {
      follow(board);
    }
  }

  /** Follows the board's present founding to its end, if it has one. */
  void follow(BoardEntry board) {
    if (board.founding() != null && !open.containsKey(board.name())) {
      open.put(board.name(), new Founding(board.group(), clock.nanos()));
      schedule(board.name());
      sweeper.setWithin(SWEEP_NANOS);
    }
  }

  private void onReplicaChanged(Board replica) {
    if (!open.isEmpty()) {
      BoardEntry board = mirror.directory().boardOf(replica.group().id());
      if (board != null && open.containsKey(board.name())) {
        schedule(board.name());
      }
    }
  }

  private void schedule(String name) {
    due.add(name);
    stepper.setWithin(0);
  }

  private void sweep() {
    due.addAll(open.keySet());
    stepDue();
    if (!open.isEmpty()) {
      sweeper.setWithin(SWEEP_NANOS);
    }
  }

  private void stepDue() {
    var names = new ArrayList<>(due);
    due.clear();
    for (String name : names) {
      Founding founding = open.get(name);
      BoardEntry board = mirror.directory().board(name);
      if (board == null || board.founding() == null) {
        open.remove(name); // The mirror has gone over to another side of the directory.
      } else if (founding != null && !mirror.isDisowned()) {
        step(board, founding);
      }
    }
  }

  private void step(BoardEntry board, Founding founding) {
    if (board.isDisplaced()) {
      // It needs another group, since this one is marked as displaced by that name.
      change(
          founding,
          new DirectoryChange.Refound(board.name(), founding.group, downReporter.serversDown()));
      return;
    }
    BoardEntry.Founding plan = requireNonNull(board.founding());
    long ageNanos = clock.nanos() - founding.sinceNanos;
    int rank = board.roster().rankOf(self.server());
    if (rank >= 0 || ageNanos > GIVE_UP_AFTER_NANOS) {
      board.roster().servers().forEach(monitoredServers::use);
    } else if (ageNanos >= SWEEP_NANOS) {
      // Most foundings end sooner. One live server on the roster can see to the rest by itself.
      monitorUntilOneIsUp(board.roster().servers());
    }
    if (!founding.logged && plan.founders().contains(self)) {
      founding.logged = true;
      groups.found(founding.group, board.roster(), plan.founders());
    }
    Board replica = boards.get(founding.group);
    boolean working = replica != null && replica.group().status() == Group.Status.MEMBER;
    if (replica != null && working) {
      if (self.server().equals(replica.group().sequencer())
          || ageNanos > Math.max(1, rank) * HELP_AFTER_NANOS) {
        Integer days = plan.retainDays();
        if (days != null && replica.isCreated() && replica.machine().retainDays() != days) {
          replica
              .queries()
              .retention(
                  new Request.Retention(board.name(), days),
                  answer -> {
                    if (answer instanceof Report) {
                      schedule(board.name());
                    }
                  });
        } else if (replica.isBegun()) {
          change(founding, new DirectoryChange.MarkFounded(board.name(), founding.group));
        } else if (!mirror.directory().awaitsId()) {
          byte[] initJson = plan.initJson().getBytes(UTF_8);
          replica.create(
              board.name(),
              board.settings().app(),
              initJson,
              firstSeqOf(replica),
              mirror.directory().cluster());
          redirectIfDue(board, replica, founding);
        }
      }
    } else if (((rank >= 0
                && ageNanos > GIVE_UP_AFTER_NANOS
                && (replica == null || !replica.isBegun()))
            || lacksFounders(board, plan))
        && wouldFareBetter(board)) {
      change(
          founding,
          new DirectoryChange.Refound(board.name(), founding.group, downReporter.serversDown()));
    }
  }

  private long firstSeqOf(Board replica) {
    Directory known = mirror.directory();
    long restoredMillis = known.isRestored() ? replica.agreedWallMillis() : 0;
    return SeqRanges.firstOfNewBoard(known.boardErasAbove(), known.seqOffset(), restoredMillis);
  }

  private void redirectIfDue(BoardEntry board, Board replica, Founding founding) {
    if (clock.nanos() >= founding.nextRedirectNanos) {
      founding.nextRedirectNanos = clock.nanos() + RoomFinder.INTERVAL_NANOS;
      DirectoryChange redirect = roomFinder.redirect(board, replica, MoveNeed.NONE);
      if (redirect != null) {
        directory.submit(redirect, unused -> {});
      }
    }
  }

  private void monitorUntilOneIsUp(List<ServerId> roster) {
    monitoredServers.use(roster.get(0));
    if (monitoredServers.isDown(roster.get(0))) {
      roster.forEach(monitoredServers::use);
    }
  }

  private boolean lacksFounders(BoardEntry board, BoardEntry.Founding plan) {
    return plan.founders().stream().filter(this::seemsHealthy).count() < board.roster().majority();
  }

  private boolean seemsHealthy(Member founder) {
    FleetPosition latest = requireNonNull(mirror.directory().position(founder.server()));
    return latest.server().member().equals(founder) && !monitoredServers.isDown(founder.server());
  }

  private boolean wouldFareBetter(BoardEntry board) {
    Stream<ServerId> candidates =
        board.settings().pinned().isEmpty()
            ? mirror.directory().positions().stream()
                .filter(FleetPosition::isActive)
                .map(FleetPosition::id)
            : board.settings().pinned().stream();
    return candidates
            .filter(server -> !monitoredServers.isDown(server))
            .limit(board.replicas())
            .count()
        >= board.roster().majority();
  }

  private void change(Founding founding, DirectoryChange change) {
    if (founding.changing || clock.nanos() < founding.quietUntilNanos) {
      return;
    }
    founding.changing = true;
    directory.submit(
        change,
        answer -> {
          // Once the directory has decided, it only remains to wait for the mirror.
          founding.changing =
              answer instanceof Answer.Confirmed
                  || (answer instanceof Answer.Rejected rejected
                      && rejected.reason().equals(ChangeRejection.STALE.name()));
          founding.quietUntilNanos = clock.nanos() + founding.retries.next();
          if (answer instanceof Answer.Confirmed && change instanceof DirectoryChange.Refound) {
            givenUp.increment();
          }
        });
  }
}
