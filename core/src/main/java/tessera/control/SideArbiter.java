package tessera.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.group.api.GroupId;
import tessera.group.api.Rivalry;
import tessera.runtime.Clock;

/**
 * Decides the {@link Rivalry} of each replica here whose working side has multi-board edits that
 * the forced side lacks. It asks a keeper for a {@link SideComparison} until the answer is certain,
 * or until it has waited for longer than any other board's forced side has to concede.
 */
public final class SideArbiter {
  private static final Logger LOG = LoggerFactory.getLogger(SideArbiter.class);

  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(50);
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long PATIENCE_NANOS = SECONDS.toNanos(15);

  /** The other boards wait their turn, so that a keeper is not flooded when a partition heals. */
  private static final int MAX_ASKING = 8;

  /** Takes a command to a server with the whole directory, and answers by the deadline. */
  public interface Keeper {
    void submit(Command command, long deadlineNanos, Consumer<Answer> answer);
  }

  private static final class Task {
    long sinceNanos = Clock.NEVER;
    long nextAskingNanos;
    Report.@Nullable SideChoice choice;
  }

  private final BoardTable boards;
  private final Keeper keeper;
  private final Clock clock;
  private final Clock.Timer sweeper;

  /** At most one for each replica. Those that have waited longest for their turn come first. */
  private final Map<GroupId, Task> open = new LinkedHashMap<>();

  private int asking;

  public SideArbiter(BoardTable boards, Keeper keeper, Clock clock) {
    this.boards = boards;
    this.keeper = keeper;
    this.clock = clock;
    this.sweeper = clock.timer(this::sweep);
  }

  public void onReplicaChanged(Board replica) {
    if (replica.group().rivalry() != null) {
      open.computeIfAbsent(replica.group().id(), unused -> new Task());
      sweeper.setWithin(SWEEP_NANOS);
    }
  }

  private void sweep() {
    for (Map.Entry<GroupId, Task> entry : List.copyOf(open.entrySet())) {
      Board replica = boards.get(entry.getKey());
      Rivalry rivalry = replica == null ? null : replica.group().rivalry();
      if (replica == null || rivalry == null) {
        open.remove(entry.getKey());
      } else if (rivalry.isConceded()) {
        step(replica, rivalry, entry.getValue());
      }
    }
    if (!open.isEmpty()) {
      sweeper.setWithin(SWEEP_NANOS);
    }
  }

  private void step(Board replica, Rivalry rivalry, Task task) {
    task.sinceNanos = Math.min(task.sinceNanos, clock.nanos());
    Report.SideChoice choice = task.choice;
    if (choice != null
        && (choice.isCertain() || clock.nanos() - task.sinceNanos > PATIENCE_NANOS)) {
      boolean goesOn =
          choice.workingSideGoesOn() || (!choice.isCertain() && !rivalry.contestsAncestor());
      if (!goesOn) {
        LOG.warn(
            "board {} gives up its working side, since another board {} lost its share of a"
                + " multi-board edit that was confirmed there",
            replica.name(),
            choice.isCertain() ? "has" : "may have");
      }
      rivalry.decide(goesOn);
    } else if (asking < MAX_ASKING && clock.nanos() >= task.nextAskingNanos) {
      open.remove(replica.group().id());
      open.put(replica.group().id(), task);
      // The chain from which this one was forced may have replaced its servers.
      List<ServerId> unlisted =
          rivalry.contestsAncestor() ? replica.group().roster().servers() : List.of();
      ask(new Command.CompareSides(replica.name(), unlisted), task);
    }
  }

  private void ask(Command.CompareSides question, Task task) {
    asking++;
    task.nextAskingNanos = Clock.NEVER;
    keeper.submit(
        question,
        clock.nanos() + TIMEOUT_NANOS,
        answer -> {
          asking--;
          task.nextAskingNanos = clock.nanos() + PAUSE_NANOS;
          if (answer instanceof Report.SideChoice choice) {
            onChoice(choice);
          }
        });
  }

  /**
   * If each board of a large set waited for a survey of its own, the last would run out of time.
   */
  private void onChoice(Report.SideChoice choice) {
    Set<String> tied = Set.copyOf(choice.boards());
    open.forEach(
        (group, task) -> {
          Board replica = boards.get(group);
          if (replica != null
              && tied.contains(replica.name())
              && (task.choice == null || !task.choice.isCertain())) {
            task.choice = choice;
          }
        });
  }
}
