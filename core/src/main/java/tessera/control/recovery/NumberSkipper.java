package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.Member;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.SeedNumbers;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/** Runs on the directory's members, and makes it skip group numbers as {@link SeedNumbers} asks. */
public final class NumberSkipper implements DirectoryMirror.Listener {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final Member self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardTable boards;
  private final Clock clock;
  private final RandomGenerator random;
  private final Clock.Timer timer;

  /** Whether this process has yet to put a skip ahead of the numbers that it gives out alone. */
  private boolean owesSkip;

  private long attempts;
  private @Nullable Answer refusal;

  /** Only a process that {@code hadCluster} at its start can be running on an old disk. */
  public NumberSkipper(
      Member self,
      boolean hadCluster,
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardTable boards,
      Clock clock,
      RandomGenerator random) {
    this.self = self;
    this.owesSkip = hadCluster;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.clock = clock;
    this.random = random;
    this.timer = clock.timer(this::skipIfOutgrown);
    mirror.addListener(this);
  }

  /**
   * Is called just before this server's replica of the directory is given the request. The skip
   * goes straight to that replica, so that it comes first.
   *
   * @return why the request must not go on, or null if it may
   */
  public @Nullable Answer skipBefore(Request request) {
    Board replica = boards.get(DirectoryApp.GROUP);
    if (!owesSkip || replica == null || !isAlone(replica) || !usesNumber(request)) {
      return null;
    }
    owesSkip = false;
    refusal = null;
    replica.edit(
        nextSkip(),
        answer -> {
          owesSkip = DirectoryClient.seqOf(answer) == 0;
          refusal = answer instanceof Answer.Refused ? answer : null;
        });
    return refusal;
  }

  private static boolean isAlone(Board replica) {
    return replica.group().roster().size() == 1 && replica.group().roster().era() == 0;
  }

  private static boolean usesNumber(Request request) {
    return request instanceof Request.Edit edit
        && SeedNumbers.areUsedBy(DirectoryChange.fromJson(edit.parts().get(0).opsJson()));
  }

  private Request.Edit nextSkip() {
    byte[] change = new DirectoryChange.SkipGroups(random.nextInt()).toJson();
    attempts++;
    return new Request.Edit(
        self.server().name(),
        "skip-" + Long.toHexString(self.incarnation()),
        attempts,
        clock.wallMillis(),
        attempts - 1,
        List.of(new Request.Part(DirectoryApp.NAME, change)));
  }

  @Override
  public void onAdvanced(Event event) {
    if (isDue()) {
      timer.setWithin(0);
    }
  }

  private boolean isDue() {
    return new SeedNumbers(mirror.directory()).areOutgrown()
        && mirror.directory().roster().contains(self.server());
  }

  private void skipIfOutgrown() {
    if (isDue()) {
      directory.submit(new DirectoryChange.SkipGroups(0), unused -> {});
      timer.setAfter(RETRY_NANOS);
    }
  }
}
