package tessera.sim.world;

import java.util.List;
import java.util.SplittableRandom;
import tessera.base.Build;
import tessera.base.Metrics;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.runtime.Disk;
import tessera.runtime.Front;
import tessera.runtime.UnwritableDisk;

/** Reads a server's log without changing its disk, as {@code tessera salvage} does. */
public final class OfflineLog {
  private OfflineLog() {}

  /** Crashes the server first, if it is up. */
  public static Log of(SimulatedServer server) {
    server.crash();
    return of(server.disk(), server.build());
  }

  static Log of(Disk disk, Build build) {
    return SegmentedLog.recover(
        new ReadOnly(disk),
        build,
        LogSettings.DEFAULT,
        new Clock(),
        new SplittableRandom(0),
        new Metrics());
  }

  private record ReadOnly(Disk disk) implements UnwritableDisk {
    @Override
    public List<Long> segments() {
      return disk.segments();
    }

    @Override
    public Front front() {
      return Front.closed(disk.front().files());
    }

    @Override
    public int sizeOf(long segment) {
      return disk.sizeOf(segment);
    }

    @Override
    public byte[] readNow(long segment, int offset, int length) {
      return disk.readNow(segment, offset, length);
    }
  }
}
