package tessera.server.backup;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tessera.base.Metrics;
import tessera.control.fleet.FleetSettings;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.discovery.MirrorStore;
import tessera.group.api.GroupId;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

/**
 * The result of checking a stopped server's disk. The check runs the server's own recovery code,
 * which verifies every batch of the log against its checksum.
 *
 * @param hasTornTail whether the last write was unfinished, as after any crash; nothing is lost
 * @param flaws the number of places where synced bytes are lost
 * @param damaged the boards whose replicas would have to be repaired from their peers
 */
public record DiskAudit(
    int segments, int replicas, boolean hasTornTail, long flaws, List<String> damaged) {
  public static DiskAudit of(Disk disk) {
    var metrics = new Metrics();
    var clock = new Clock();
    LogSettings settings = LogSettings.DEFAULT.forHeap(Runtime.getRuntime().maxMemory());
    Log log = SegmentedLog.recover(disk, settings, clock, new SplittableRandom(), metrics);
    var mirror = new DirectoryMirror(FleetSettings.DEFAULT.keepers());
    new MirrorStore(mirror, log, clock).recover(0);
    List<Integer> groups = log.ledgers(Log.Namespace.GROUP);
    return new DiskAudit(
        disk.segments().size(),
        groups.size(),
        metrics.counter("log_torn_tails_total", "").value() > 0,
        metrics.counter("log_flaws_total", "").value(),
        groups.stream()
            .filter(group -> log.ledger(Log.Namespace.GROUP, group).wasDamaged())
            .map(group -> nameOf(group, mirror))
            .toList());
  }

  /** Each lane whose log is missing counts as one flaw. */
  public static DiskAudit ofLostLogs(int lanes) {
    return new DiskAudit(0, 0, false, lanes, List.of());
  }

  /** Adds another lane of the same server. */
  public DiskAudit plus(DiskAudit lane) {
    return new DiskAudit(
        segments + lane.segments,
        replicas + lane.replicas,
        hasTornTail || lane.hasTornTail,
        flaws + lane.flaws,
        Stream.concat(damaged.stream(), lane.damaged.stream()).toList());
  }

  public boolean isSound() {
    return flaws == 0 && damaged.isEmpty();
  }

  private static String nameOf(int group, DirectoryMirror mirror) {
    BoardEntry board = mirror.directory().boardOf(new GroupId(group));
    return board == null ? "group " + group : board.name();
  }
}
