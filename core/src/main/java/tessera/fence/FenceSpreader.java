package tessera.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Standing;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.discovery.ForeignCalls;
import tessera.runtime.Clock;

/**
 * Takes a fence that the directory cannot record to the other servers in the mirror, in turn. Their
 * boards work without the directory, and the other side may never have heard of them.
 *
 * <p>A server passes on only rivals that it is meeting itself, so no report outlives its cause.
 * Each receiver reaches its own verdict.
 */
public final class FenceSpreader {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(250);
  private static final long ROUND_PAUSE_NANOS = SECONDS.toNanos(2);

  private final ServerId self;
  private final Fence fence;
  private final Meetings meetings;
  private final DirectoryMirror mirror;
  private final ForeignCalls calls;
  private final Clock clock;
  private final Clock.Timer timer;
  private final ArrayDeque<Address> round = new ArrayDeque<>();

  public FenceSpreader(
      ServerId self,
      Fence fence,
      Meetings meetings,
      DirectoryMirror mirror,
      ForeignCalls calls,
      Clock clock) {
    this.self = self;
    this.fence = fence;
    this.meetings = meetings;
    this.mirror = mirror;
    this.calls = calls;
    this.clock = clock;
    this.timer = clock.timer(this::step);
  }

  public void start() {
    calls.serve(
        Command.SpreadFence.class,
        (spread, answer) -> {
          if (fence.isMirrorCurrent() && spread.cluster() == mirror.directory().cluster()) {
            meetings.onTold(spread.rivals());
          }
          answer.accept(new Report.Accepted(""));
        });
    fence.addListener(this::wake);
    wake();
  }

  private void wake() {
    if (!fence.unrecorded().isEmpty()) {
      timer.setWithin(PERIOD_NANOS);
    }
  }

  private void step() {
    List<Address> running = meetings.running().stream().map(Standing::address).toList();
    List<Standing> rivals =
        fence.unrecorded().stream()
            .map(LocalRivals.Entry::rival)
            .filter(rival -> running.contains(rival.address()))
            .toList();
    if (rivals.isEmpty() || !fence.isMirrorCurrent()) {
      wake();
      return;
    }
    if (round.isEmpty()) {
      beginRound();
    }
    Address next = round.poll();
    if (next != null) {
      var spread = new Command.SpreadFence(mirror.directory().cluster(), rivals);
      calls.call(next, spread, clock.nanos() + PERIOD_NANOS * 2, unused -> {});
    }
    timer.setAfter(round.isEmpty() ? ROUND_PAUSE_NANOS : PERIOD_NANOS);
  }

  /** Each server tells the others in an order of its own, so the news spreads like an epidemic. */
  private void beginRound() {
    mirror.directory().positions().stream()
        .filter(position -> !position.id().equals(self))
        .sorted(Comparator.comparingInt(it -> scramble(it.id())))
        .forEach(position -> round.add(position.server().address()));
  }

  private int scramble(ServerId other) {
    return Integer.reverse(self.name().hashCode() * 31 + other.name().hashCode());
  }
}
