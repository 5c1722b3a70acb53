package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tessera.torture.fault.Firewall.Rule;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Recorder;

/** Injects individual faults. Each begins at once, and is recorded when it is ended. */
final class Faults {
  /** A fault that is in progress. */
  interface Ongoing {
    void end() throws IOException, InterruptedException;
  }

  private static final int STOP_TIMEOUT_SECONDS = 40;

  private final List<Server> all;
  private final @Nullable Firewall firewall;
  private final Health health;
  private final Recorder recorder;

  Faults(List<Server> all, @Nullable Firewall firewall, Health health, Recorder recorder) {
    this.all = all;
    this.firewall = firewall;
    this.health = health;
    this.recorder = recorder;
  }

  Ongoing kill(List<Server> victims) throws IOException {
    health.restartCrashed();
    long from = recorder.now();
    victims.forEach(Server::sendKill);
    victims.forEach(Server::kill);
    return restartOf(victims, from);
  }

  private Ongoing restartOf(List<Server> victims, long from) {
    return () -> {
      for (var victim : victims) {
        victim.start();
      }
      health.awaitListening(victims);
      record(Fault.KILL, from, victims, List.of());
    };
  }

  /** Restarts a server that has lost its memory, and so cannot show that its disk is current. */
  void reboot(Server victim) throws IOException, InterruptedException {
    health.restartCrashed();
    long from = recorder.now();
    victim.cutPower();
    restartOf(List.of(victim), from).end();
  }

  /** Tells a server to stop, and waits for that while something else happens. */
  Ongoing stop(Server server, Nemesis.Script meanwhile) throws IOException, InterruptedException {
    health.restartCrashed();
    long from = recorder.now();
    var exit =
        server
            .terminate()
            .map(process -> process.onExit().thenApply(ended -> recorder.now()))
            .orElse(CompletableFuture.completedFuture(from))
            .completeOnTimeout(Long.MAX_VALUE, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    meanwhile.play();
    recorder.write(new Entry.Stopped(server.name, from, exit.join()));
    server.kill();
    return () -> {
      server.start();
      health.awaitListening(List.of(server));
      record(Fault.STOP, from, List.of(server), List.of());
    };
  }

  /** Makes these servers share one processor. The caller records it. */
  Ongoing confineToOneCpu(List<Server> victims) throws InterruptedException {
    String ours = CpuAffinity.ours();
    for (var victim : victims) {
      victim.confine(CpuAffinity.firstOf(ours));
    }
    return () -> {
      for (var victim : victims) {
        victim.confine(ours);
      }
    };
  }

  Ongoing add(Server newcomer) throws IOException {
    long from = recorder.now();
    newcomer.start();
    return () -> {
      health.awaitListening(List.of(newcomer));
      record(Fault.ADD, from, List.of(newcomer), List.of());
    };
  }

  /** Records the interval of a fault that the caller injects itself. */
  Ongoing note(String kind, List<Server> affected) {
    long from = recorder.now();
    return () -> record(kind, from, affected, List.of());
  }

  Ongoing pause(List<Server> victims) throws IOException, InterruptedException {
    long from = recorder.now();
    for (var victim : victims) {
      victim.signal("STOP");
    }
    return () -> {
      for (var victim : victims) {
        victim.signal("CONT");
      }
      record(Fault.PAUSE, from, victims, List.of());
    };
  }

  /**
   * Replaces a dead server's disk with an empty one or with its backup. Ending the fault waits
   * until the server has been through a flush again, because with groups of three, including the
   * directory, the design tolerates only one bad disk at a time.
   */
  Ongoing swapDisk(Server victim, boolean old) throws IOException, InterruptedException {
    long from = recorder.now();
    if (old) {
      victim.restoreBackup();
    } else {
      victim.wipe();
    }
    return untilFlushed(old ? Fault.OLD_DISK : Fault.WIPE, from, victim);
  }

  /**
   * Damages the last sector that a dead server wrote. Nobody outside can tell whether that sector
   * had been synced, so the disk counts as the one bad disk.
   */
  Ongoing tear(Server victim, Random random) throws IOException {
    long from = recorder.now();
    victim.tearLastSector(random);
    return untilFlushed(Fault.TORN_WRITE, from, victim);
  }

  private Ongoing untilFlushed(String kind, long from, Server victim) {
    return () -> {
      boolean whole = health.awaitWhole();
      record(kind, from, List.of(victim), List.of());
      // The swap may have lost a tombstone. Restoring another disk from before that roster ended
      // would put a second bad disk in the roster.
      if (health.takeMoved()) {
        for (var server : all) {
          server.discardBackup();
        }
      }
      if (!whole) {
        throw new Nemesis.NotRecovered();
      }
    };
  }

  Ongoing partition(List<Server> side) throws IOException, InterruptedException {
    var rest = without(side);
    var rules = List.of(new Rule(side, rest, 100), new Rule(rest, side, 100));
    return drop(Fault.PARTITION, side, List.of(names(side), names(rest)), rules);
  }

  Ongoing oneWay(List<Server> side, boolean deaf) throws IOException, InterruptedException {
    var rule = deaf ? new Rule(without(side), side, 100) : new Rule(side, without(side), 100);
    return drop(Fault.ONE_WAY, side, List.of(names(rule.from()), names(rule.to())), List.of(rule));
  }

  /** Cuts one server off from some others, while the rest reach both. */
  Ongoing partial(Server one, List<Server> others) throws IOException, InterruptedException {
    var rules = List.of(new Rule(List.of(one), others, 100), new Rule(others, List.of(one), 100));
    var affected = all.stream().filter(s -> s.equals(one) || others.contains(s)).toList();
    return drop(Fault.PARTIAL, affected, List.of(List.of(one.name), names(others)), rules);
  }

  Ongoing loss(List<Server> receivers, int percent) throws IOException, InterruptedException {
    return drop(Fault.LOSS, receivers, List.of(), List.of(new Rule(all, receivers, percent)));
  }

  Ongoing narrow(List<Server> receivers, int kibPerSecond)
      throws IOException, InterruptedException {
    return drop(
        Fault.LOSS, receivers, List.of(), List.of(Rule.above(kibPerSecond, all, receivers)));
  }

  private Ongoing drop(
      String kind, List<Server> affected, List<List<String>> sides, List<Rule> rules)
      throws IOException, InterruptedException {
    var kernel = Objects.requireNonNull(firewall, "network faults need a firewall");
    kernel.add(rules);
    long from = recorder.now();
    return () -> {
      record(kind, from, affected, sides);
      kernel.remove(rules);
    };
  }

  private void record(String kind, long from, List<Server> affected, List<List<String>> sides) {
    recorder.write(new Fault(kind, from, recorder.now(), names(affected), sides));
  }

  private List<Server> without(List<Server> some) {
    return all.stream().filter(server -> !some.contains(server)).toList();
  }

  static List<String> names(List<Server> servers) {
    return servers.stream().map(server -> server.name).toList();
  }
}
