package tessera.bench.rig;

import java.io.IOException;
import java.net.NetworkInterface;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Injects faults into a local server from outside its process, using kernel facilities. */
public final class FaultInjector {
  private static final String OWN_NAME = "tessera_bench_" + ProcessHandle.current().pid();

  /**
   * The kernel's minimum CPU quota. With a short period, the process runs slowly instead of
   * pausing.
   */
  private static final long QUOTA_MICROS = 1_000;

  private static final long MAX_PERIOD_MICROS = 1_000_000;

  /** What a choked link passes at once, beyond the largest packet. */
  private static final int BURST_BYTES = 8 << 10;

  private FaultInjector() {}

  public static InjectedFault pause(long pid) throws IOException {
    return InjectedFault.inject("kill -STOP $1", "kill -CONT $1", Long.toString(pid));
  }

  /**
   * Mounts a separate file system at {@code dir}, which can be frozen without freezing the machine.
   */
  static InjectedFault mount(Path dir) throws IOException {
    return InjectedFault.inject(
        "mkdir -p \"$1\" && truncate -s 64G \"$1.img\" && mkfs.ext4 -q \"$1.img\""
            + " && mount -o loop \"$1.img\" \"$1\"",
        "umount -l \"$1\"; rm -f \"$1.img\"",
        dir.toString());
  }

  /** Blocks every write to the file system. Use it only on one that {@link #mount} created. */
  static InjectedFault freeze(Path dir) throws IOException {
    return InjectedFault.inject(
        "mountpoint -q \"$1\" && fsfreeze -f \"$1\"", "fsfreeze -u \"$1\"", dir.toString());
  }

  /** Limits a process to this many cores, using cgroup v1 or v2. */
  public static InjectedFault limitCpu(long pid, double cores) throws IOException {
    long periodMicros = Math.round(QUOTA_MICROS / Math.min(1, cores));
    boolean old = Files.exists(Path.of("/sys/fs/cgroup/cpu/cpu.cfs_quota_us"));
    String limit =
        old
            ? "echo $4 >$1/$2/cpu.cfs_period_us && echo $5 >$1/$2/cpu.cfs_quota_us"
            : "echo $5 $4 >$1/$2/cpu.max";
    String home = old ? "s/^[0-9]*:cpu\\(,[a-z]*\\)*://p" : "s/^0:://p";
    return InjectedFault.inject(
        ("home=$1$(sed -n '" + home + "' /proc/$3/cgroup) && mkdir $1/$2 && ")
            + (limit + " && echo $3 >$1/$2/cgroup.procs"),
        "echo $3 >$home/cgroup.procs; rmdir $1/$2",
        old ? "/sys/fs/cgroup/cpu" : "/sys/fs/cgroup",
        OWN_NAME,
        Long.toString(pid),
        Long.toString(Math.min(periodMicros, MAX_PERIOD_MICROS)),
        Long.toString(Math.round(QUOTA_MICROS * Math.max(1, cores))));
  }

  public static InjectedFault mute(URI server) throws IOException {
    return drop("ip saddr %s udp sport %d".formatted(server.getHost(), server.getPort()));
  }

  public static InjectedFault deafen(URI server) throws IOException {
    return drop(to(List.of(server)));
  }

  public static InjectedFault lose(List<URI> receivers, double percent) throws IOException {
    return drop(to(receivers) + " numgen random mod 10000 < " + Math.round(100 * percent));
  }

  /** Drops the server's incoming datagrams beyond this rate, like a switch with a slow port. */
  public static InjectedFault narrow(URI server, long bytesPerSecond) throws IOException {
    return drop(to(List.of(server)) + " limit rate over " + bytesPerSecond + " bytes/second");
  }

  /**
   * Puts the server's datagrams and connections behind a queue of 50 ms that drains at this rate.
   * It takes over the loopback device's queueing discipline, and fails if another program has set
   * one.
   */
  public static InjectedFault choke(
      URI server, long bytesPerSecond, boolean inwards, boolean outwards) throws IOException {
    String queue =
        " && tc class add dev lo parent 1: classid 1:%1$d htb rate 100gbit quantum 60000"
            + " && tc qdisc add dev lo parent 1:%1$d tbf rate ${2}bps latency 50ms burst $3"
            + " && tc filter add dev lo parent 1: protocol ip u32 match ip %2$s $1 0xffff"
            + " flowid 1:%1$d";
    return InjectedFault.inject(
        "tc qdisc add dev lo root handle 1: htb && added=1"
            + (inwards ? queue.formatted(1, "dport") : "")
            + (outwards ? queue.formatted(2, "sport") : ""),
        "[[ -z $added ]] || tc qdisc del dev lo root",
        Integer.toString(server.getPort()),
        Long.toString(bytesPerSecond),
        Integer.toString(NetworkInterface.getByName("lo").getMTU() + BURST_BYTES));
  }

  private static String to(List<URI> servers) {
    return servers.stream()
        .map(server -> server.getHost() + " . " + server.getPort())
        .collect(Collectors.joining(", ", "ip daddr . udp dport { ", " }"));
  }

  /**
   * Drops datagrams on input, so that the sender sees no error. Clients use TCP, and are
   * unaffected.
   */
  private static InjectedFault drop(String datagrams) throws IOException {
    String table =
        "table inet %s {\n chain faults {\n type filter hook input priority 0;\n %s drop\n }\n}"
            .formatted(OWN_NAME, datagrams);
    return InjectedFault.inject("nft -f - <<<\"$2\"", "nft delete table inet $1", OWN_NAME, table);
  }
}
