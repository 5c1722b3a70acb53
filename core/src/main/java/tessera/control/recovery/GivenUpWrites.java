package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.ActionLog;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.runtime.Clock;

/**
 * Completes an operator's {@code give-up-last-write}, which is given to a stopped server. That
 * write may have held confirmed edits, so a board that needs such a replica must go on in a new
 * era. While this lane has one, it accepts that loss, and names no server as lost.
 */
public final class GivenUpWrites {
  /** Carries out a command, and answers exactly once. */
  public interface Commands {
    void submit(Command command, long deadlineNanos, Consumer<Answer> answer);
  }

  private static final Logger LOG = LoggerFactory.getLogger(GivenUpWrites.class);

  /** By then a board that can do without the replica has usually repaired it. */
  private static final long FIRST_WAIT_NANOS = SECONDS.toNanos(2);

  private static final long LONGEST_WAIT_NANOS = SECONDS.toNanos(8);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final ServerId server;
  private final BoardTable boards;
  private final Commands commands;
  private final ActionLog actions;
  private final RandomGenerator random;
  private final Clock clock;
  private final Clock.Timer timer;
  private long waitNanos = FIRST_WAIT_NANOS;
  private boolean isOutcomeUnknown;
  private String lastObstacle = "";

  public GivenUpWrites(
      ServerId server,
      BoardTable boards,
      Commands commands,
      ActionLog actions,
      RandomGenerator random,
      Clock clock) {
    this.server = server;
    this.actions = actions;
    this.boards = boards;
    this.commands = commands;
    this.random = random;
    this.clock = clock;
    this.timer = clock.timer(this::acceptLoss);
  }

  /** Call this once the boards are recovered. A replica may outlast the image that it came from. */
  public void start(boolean hasGivenUpImage) {
    if (hasGivenUpImage || isAny(Group::hasGivenUpWrite)) {
      clock.timer(this::record).setAfter(0);
      askLater();
    }
  }

  /** The command has no audit log to write to, and has acted already, so nothing waits for this. */
  private void record() {
    actions.record(
        ActionLog.GIVE_UP,
        server.name(),
        answer -> {
          if (answer instanceof Answer.Refused) {
            clock.timer(this::record).setAfter(FIRST_WAIT_NANOS);
          }
        },
        ended -> ended.accept(new Report.Accepted("the write is given up")));
  }

  private boolean isAny(Predicate<Group> test) {
    return boards.all().stream().anyMatch(board -> test.test(board.group()));
  }

  /** Lanes that start together ask at different times. */
  private void askLater() {
    timer.setAfter(waitNanos + random.nextLong(waitNanos));
    waitNanos = Math.min(waitNanos + FIRST_WAIT_NANOS, LONGEST_WAIT_NANOS);
  }

  /** An era must be issued again if its starter has restarted before it began. */
  private static boolean awaitsEra(Group group) {
    Roster successor = group.successor();
    return successor != null
        ? successor.isDecreed()
        : group.hasGivenUpWrite() || group.roster().isDecreed();
  }

  private void acceptLoss() {
    if (isOutcomeUnknown || isAny(GivenUpWrites::awaitsEra)) {
      var loss = new Command.AcceptLoss(List.of(), Command.ALL_BOARDS, true);
      commands.submit(loss, clock.nanos() + TIMEOUT_NANOS, this::onAnswer);
    }
  }

  private void onAnswer(Answer answer) {
    isOutcomeUnknown = answer instanceof Answer.Unknown;
    if (answer instanceof Report.Rescue done) {
      LOG.warn("Without the last write that was given up, {} go on in new eras", done.boards());
    } else if (answer instanceof Answer.Invalid refusal
        && !refusal.message().equals(lastObstacle)) {
      lastObstacle = refusal.message();
      LOG.info("A last write was given up, but no era can begin yet: {}", lastObstacle);
    }
    askLater();
  }
}
