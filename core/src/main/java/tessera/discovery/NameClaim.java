package tessera.discovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.api.Answer;
import tessera.base.Member;
import tessera.directory.DirectoryChange;
import tessera.directory.ServerEntry;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/**
 * Finds out whether the incarnation that the directory lists under this server's name, at another
 * address, is still running. The claimant reports it as down, which a running server refutes at
 * once. This works even if neither the claimant nor any of its peers can reach that server. One
 * that cannot use the directory still keeps its name if it answers the claimant directly.
 */
final class NameClaim {
  private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** This leaves a running server time to find another source for its mirror. */
  private static final long GRACE_NANOS = SECONDS.toNanos(3);

  /** A process that has been replaced also leaves its successor the time for a restart. */
  private static final long SUCCESSORS_GRACE_NANOS = SECONDS.toNanos(15);

  /** One refutation is not enough, because it may have been under way when its sender died. */
  private static final int DECISIVE_REFUTATIONS = 2;

  private final ServerEntry incumbent;
  private final long graceNanos;
  private final DatagramLinks links;
  private final DirectoryClient directory;
  private final Clock clock;
  private long nextReportNanos;
  private long downSinceNanos = Clock.NEVER;
  private int refutations;
  private boolean isGranted;

  NameClaim(
      ServerEntry incumbent,
      boolean hadName,
      DatagramLinks links,
      DirectoryClient directory,
      Clock clock) {
    this.graceNanos = hadName ? SUCCESSORS_GRACE_NANOS : GRACE_NANOS;
    this.links = links;
    this.incumbent = incumbent;
    this.directory = directory;
    this.clock = clock;
  }

  Member incumbent() {
    return incumbent.member();
  }

  boolean isGranted() {
    return isGranted;
  }

  boolean isRefuted() {
    return refutations >= DECISIVE_REFUTATIONS;
  }

  void onIncumbentAnswered() {
    refutations = DECISIVE_REFUTATIONS;
  }

  void step() {
    long nowNanos = clock.nanos();
    if (nowNanos >= nextReportNanos) {
      nextReportNanos = Clock.NEVER;
      links.askNamesake(incumbent.address());
      directory.submit(
          new DirectoryChange.Testify(incumbent(), true), answer -> onAnswer(answer, nowNanos));
    }
  }

  /**
   * The directory rejects the report if it has the incumbent as down, or lists another by now. In
   * the second case it will reject the registration too.
   */
  private void onAnswer(Answer answer, long sentNanos) {
    nextReportNanos = clock.nanos() + REPORT_INTERVAL_NANOS;
    if (answer instanceof Answer.Confirmed) {
      refutations += downSinceNanos == Clock.NEVER ? 0 : 1;
      downSinceNanos = clock.nanos();
    } else if (answer instanceof Answer.Rejected) {
      downSinceNanos = Math.min(downSinceNanos, clock.nanos());
      isGranted = sentNanos - downSinceNanos >= graceNanos;
    } else {
      // The incumbent may have been unable to use the directory as well.
      downSinceNanos = downSinceNanos == Clock.NEVER ? Clock.NEVER : clock.nanos();
    }
  }
}
