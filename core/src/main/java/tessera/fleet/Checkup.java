package tessera.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Command;
import tessera.api.Report;
import tessera.app.StateHash;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.directory.Assignments;
import tessera.group.Group;
import tessera.group.GroupId;

/** What this server says of itself in a survey, and does to itself in a rescue. It asks nobody. */
public final class Checkup {
  private static final Logger LOG = LoggerFactory.getLogger(Checkup.class);

  private final ServerId self;
  private final Assignments assignments;
  private final Boards boards;
  private final Consumer<Runnable> afterSync;
  private final Pulse pulse;
  private final Counter viewsInstalled;

  public Checkup(
      ServerId self,
      Assignments assignments,
      Boards boards,
      Consumer<Runnable> afterSync,
      Pulse pulse,
      Metrics metrics) {
    this.self = self;
    this.assignments = assignments;
    this.boards = boards;
    this.afterSync = afterSync;
    this.pulse = pulse;
    metrics.gauge(
        "edit_wait_p99_microseconds",
        "Of the edits confirmed here in the last 5 to 10 s.",
        pulse::p99Micros);
    this.viewsInstalled = metrics.counter("views_installed_total", "");
  }

  Report.Findings examine(int group) {
    var replicas = new ArrayList<Report.Replica>();
    int tokens = 0;
    for (Board board : boards.all()) {
      tokens += board.group().isSequencer() ? 1 : 0;
      boolean isWanted =
          group == Command.Survey.TROUBLED
              ? !isWorking(board) || board.isInDoubt()
              : board.group().id().number() == group;
      if (isWanted) {
        replicas.add(describe(board));
      }
    }
    for (GroupId id : assignments.groups()) {
      if ((group == Command.Survey.TROUBLED || group == id.number()) && boards.get(id) == null) {
        replicas.add(missing(id));
      }
    }
    var vitals =
        new Report.Vitals(
            self, tokens, pulse.editsPerSecond(), pulse.p99Micros(), viewsInstalled.value());
    return new Report.Findings(List.of(vitals), replicas);
  }

  /**
   * A replica that has gone back to work since the survey, or on to another roster, is left alone.
   * The answer waits for the disk, so that a crash cannot take back a decree that was reported
   * done.
   */
  void rescue(Command.Rescue rescue, Consumer<Report> done) {
    int rescued = 0;
    for (Command.Rescue.Order order : rescue.orders()) {
      Board board = boards.get(new GroupId(order.group()));
      if (board != null && !isWorking(board) && board.group().roster().epoch() <= order.epoch()) {
        rescued++;
        if (order.survivors().isEmpty()) {
          board.group().vouch();
        } else if (board.group().roster().servers().containsAll(order.survivors())) {
          board.group().acceptLoss(order.survivors());
        }
      }
    }
    LOG.info("{} takes an operator's word for {} stalled boards", self, rescued);
    afterSync.accept(() -> done.accept(new Report.Accepted("done")));
  }

  private static boolean isWorking(Board board) {
    Group.Status status = board.group().status();
    return status == Group.Status.MEMBER || status == Group.Status.CHANGING_VIEW;
  }

  /** A wiped server hears of a group from its other members, unless they are gone too. */
  private Report.Replica missing(GroupId id) {
    return new Report.Replica(
        self,
        "",
        id.number(),
        "catching_up",
        0,
        List.of(),
        null,
        0,
        StateHash.ZERO.toString(),
        0,
        List.of(),
        List.of(self),
        List.of());
  }

  private Report.Replica describe(Board board) {
    Group group = board.group();
    return new Report.Replica(
        self,
        board.name(),
        group.id().number(),
        group.status().name().toLowerCase(Locale.ROOT),
        group.view().number(),
        group.view().members().stream().map(Member::server).toList(),
        group.sequencer(),
        board.seq(),
        board.hash().toString(),
        group.roster().epoch(),
        group.roster().servers(),
        isWorking(board) ? List.of() : group.waitingFor(),
        board.doubts());
  }
}
