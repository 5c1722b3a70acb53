package tessera.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Standing;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FenceRecord;
import tessera.discovery.DirectoryClient;
import tessera.fence.DirectoryProbe.Health;
import tessera.runtime.Clock;

/**
 * Hands this server's own fence over to the directory, as soon as that answers. A server outside
 * the directory reaches its verdict anew first. It may have been cut off from a working directory,
 * and must not fence its whole fleet on that ground. So does a member whose directory has worked
 * without it since before it was fenced. Any other member binds its directory, which would
 * otherwise take the clients back without a command.
 *
 * <p>A restored cluster that neither replaces this one nor has edits of its own fences it only
 * while the directory is silent. That fence binds nobody.
 */
public final class FenceRecorder {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);

  private final Fence fence;
  private final DirectoryProbe probe;
  private final DirectoryUptime uptime;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock clock;
  private final Clock.Timer timer;
  private boolean isBusy;
  private boolean hasUnrecorded;

  /** When the unrecorded fence rose, or never if an earlier process raised it. */
  private long raisedNanos = Clock.NEVER;

  public FenceRecorder(
      Fence fence,
      DirectoryProbe probe,
      DirectoryUptime uptime,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Clock clock) {
    this.fence = fence;
    this.probe = probe;
    this.uptime = uptime;
    this.clock = clock;
    this.hasUnrecorded = !fence.unrecorded().isEmpty();
    this.mirror = mirror;
    this.directory = directory;
    this.timer = clock.timer(this::step);
    fence.addListener(this::wake);
    wake();
  }

  /** Strikes servers off the directory's record. The answer is that of the directory's edit. */
  public void lift(List<Address> addresses, Consumer<Answer> answer) {
    FenceRecord record = fence.record();
    directory.submit(
        new DirectoryChange.LiftFence(record.cluster(), record.lifts(), addresses),
        outcome -> directory.afterMirroring(outcome, () -> answer.accept(outcome)));
  }

  private void wake() {
    boolean had = hasUnrecorded;
    hasUnrecorded = !fence.unrecorded().isEmpty();
    if (hasUnrecorded) {
      raisedNanos = had ? raisedNanos : clock.nanos();
      timer.setWithin(0);
    }
  }

  private void step() {
    if (!isBusy && !fence.unrecorded().isEmpty()) {
      isBusy = true;
      probe.check(this::onChecked);
    }
  }

  private void onChecked(Health health) {
    if (health != Health.SILENT) {
      ClusterId own = mirror.directory().clusterId();
      fence.forgetUnrecorded(
          it ->
              !it.rival().works() && !it.rival().contests() && !own.isKinOf(it.rival().cluster()));
    }
    if (health == Health.SILENT || !fence.isMirrorCurrent()) {
      pause();
    } else if (health == Health.WORKS && fence.speaksForDirectory() && raisedNanos != Clock.NEVER) {
      uptime.checkSince(raisedNanos, fence.rivals(), this::settle);
    } else {
      settle(health == Health.WORKS && !fence.speaksForDirectory());
    }
  }

  private void settle(boolean works) {
    FenceRecord record = fence.record();
    fence.forgetUnrecorded(
        entry ->
            entry.lifts() != record.lifts()
                || !Verdict.of(mirror.directory().clusterId(), works, entry.rival()).fences()
                || record.with(entry.rival()).isEmpty());
    if (fence.unrecorded().isEmpty() || !fence.isMirrorCurrent()) {
      pause();
    } else {
      Standing rival = fence.unrecorded().get(0).rival();
      directory.submit(
          new DirectoryChange.RecordFence(record.cluster(), record.lifts(), rival),
          outcome -> directory.afterMirroring(outcome, this::pause));
    }
  }

  private void pause() {
    isBusy = false;
    timer.setAfter(PERIOD_NANOS);
  }
}
