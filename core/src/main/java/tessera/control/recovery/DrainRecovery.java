package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
 * lost edits. The directory judges each as it would an operator's. That ends with the recovery,
 * since an operator may have decided otherwise by then.
 */
public final class DrainRecovery implements DirectoryMirror.Listener {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock.Timer timer;
  private final Map<ServerId, Duty> lost = new TreeMap<>();

  public DrainRecovery(DirectoryMirror mirror, DirectoryClient directory, Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.timer = clock.timer(this::orderAgain);
  }

  @Override
  public void onEraBegun(Directory former) {
    if (former.isWhole()) {
      former.positions().forEach(position -> lost.put(position.id(), position.duty()));
      mirror.directory().positions().forEach(this::onPositionChanged);
      timer.setWithin(0);
    }
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    if (position.duty() == Duty.REMOVED || position.duty() == lost.get(position.id())) {
      lost.remove(position.id());
    }
  }

  private void orderAgain() {
    Directory copy = mirror.directory();
    if (!copy.isRecovering() || mirror.isDisowned()) {
      lost.clear();
    }
    for (var duty : new TreeMap<>(lost).entrySet()) {
      var order = new DirectoryChange.Assign(duty.getKey(), duty.getValue(), List.of());
      directory.submit(new DirectoryChange.Within(copy.cluster(), order), unused -> {});
      timer.setAfter(RETRY_NANOS);
    }
  }
}
