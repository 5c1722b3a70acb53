package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.directory.FleetPosition.Duty;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/**
 * Orders again the drains, undrains and removals that a keeper's mirror showed before the directory
 * lost edits. The directory takes each, even if it would refuse a new one. That ends with the
 * recovery, since an operator may have decided otherwise by then.
 */
public final class DrainRecovery implements DirectoryMirror.Listener {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock.Timer timer;
  private final Map<ServerId, FleetPosition> lost = new TreeMap<>();

  public DrainRecovery(DirectoryMirror mirror, DirectoryClient directory, Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.timer = clock.timer(this::orderAgain);
  }

  @Override
  public void onEraBegun(Directory former) {
    if (former.isWhole()) {
      former.positions().forEach(position -> lost.put(position.id(), position));
      mirror.directory().positions().forEach(this::onPositionChanged);
      timer.setWithin(0);
    }
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    FleetPosition former = lost.get(position.id());
    if (position.duty() == Duty.REMOVED || (former != null && position.duty() == former.duty())) {
      lost.remove(position.id());
    }
  }

  private void orderAgain() {
    Directory copy = mirror.directory();
    if (!copy.isRecovering() || mirror.isDisowned()) {
      lost.clear();
    }
    for (FleetPosition former : List.copyOf(lost.values())) {
      if (copy.position(former.id()) == null && former.duty() == Duty.REMOVED) {
        // No mirror offers a removed server, which would join as a new one.
        var offer = new DirectoryChange.Adopt(List.of(former.server()), List.of(), List.of());
        directory.submit(new DirectoryChange.Within(copy.cluster(), offer), unused -> {});
      }
      Boolean wasTaken = copy.format() >= Formats.LOST_DUTIES ? true : null;
      var order = new DirectoryChange.Assign(former.id(), former.duty(), List.of(), null, wasTaken);
      directory.submit(new DirectoryChange.Within(copy.cluster(), order), unused -> {});
      timer.setAfter(RETRY_NANOS);
    }
  }
}
