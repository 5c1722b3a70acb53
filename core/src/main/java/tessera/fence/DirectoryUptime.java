package tessera.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Standing;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.ForeignCalls;
import tessera.group.api.Group;
import tessera.runtime.Clock;

/**
 * Measures for how long this member has seen its directory work, and asks the other members for the
 * same. A member that was fenced while it was cut off learns in this way whether its directory was
 * really down.
 */
public final class DirectoryUptime {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(500);

  /** A fence that binds the directory spreads only after this time. */
  private static final long CALL_NANOS = SECONDS.toNanos(1);

  private final Report.Site self;
  private final BoardTable boards;
  private final DirectoryMirror mirror;
  private final ForeignCalls calls;
  private final Clock clock;
  private final Clock.Timer timer;
  private long sinceNanos = Clock.NEVER;
  private long lastNanos;

  public DirectoryUptime(
      Report.Site self,
      BoardTable boards,
      DirectoryMirror mirror,
      ForeignCalls calls,
      Clock clock) {
    this.self = self;
    this.boards = boards;
    this.mirror = mirror;
    this.calls = calls;
    this.clock = clock;
    this.timer = clock.timer(this::tick);
    boards.addListener(
        replica -> {
          if (replica.group().id().equals(DirectoryApp.GROUP)) {
            timer.setWithin(TICK_NANOS);
          }
        });
  }

  @Nullable Long millis() {
    return isUnbroken() ? NANOSECONDS.toMillis(lastNanos - sinceNanos) : null;
  }

  /** Finds out whether another member has seen the directory work ever since that time. */
  void checkSince(long nanos, List<Standing> rivals, Consumer<Boolean> then) {
    Directory copy = mirror.directory();
    List<FleetPosition> others =
        copy.positions().stream()
            .filter(it -> copy.roster().contains(it.id()) && !it.id().sameHost(self.server()))
            .toList();
    if (others.isEmpty()) {
      then.accept(false);
    }
    var own = new Standing(self.server(), self.address(), copy.clusterId(), false);
    long neededMillis = NANOSECONDS.toMillis(clock.nanos() - nanos);
    var answers = new ArrayList<Answer>();
    for (FleetPosition member : others) {
      calls.call(
          member.server().address(),
          new Command.Meet(new Report.Introduction(own, rivals)),
          clock.nanos() + CALL_NANOS,
          answer -> {
            boolean wasShown = answers.stream().anyMatch(it -> shows(it, own, neededMillis));
            answers.add(answer);
            boolean isShown = shows(answer, own, neededMillis);
            if (!wasShown && (isShown || answers.size() == others.size())) {
              then.accept(isShown);
            }
          });
    }
  }

  private static boolean shows(Answer answer, Standing own, long neededMillis) {
    return answer instanceof Report.Introduction member
        && member.standing().cluster().equals(own.cluster())
        && member.workedMillis() != null
        && member.workedMillis() > neededMillis;
  }

  private void tick() {
    Board own = boards.get(DirectoryApp.GROUP);
    if (own == null) {
      return;
    }
    timer.setAfter(TICK_NANOS);
    if (own.group().status() == Group.Status.MEMBER) {
      sinceNanos = isUnbroken() ? sinceNanos : clock.nanos();
      lastNanos = clock.nanos();
    }
  }

  /** A pause of this process is a break too. */
  private boolean isUnbroken() {
    return sinceNanos != Clock.NEVER && clock.nanos() - lastNanos < DirectoryProbe.PATIENCE_NANOS;
  }
}
