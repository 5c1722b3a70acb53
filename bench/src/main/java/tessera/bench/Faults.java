package tessera.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tessera.bench.report.Fault;
import tessera.bench.rig.LocalCluster;

/** Kills and pauses a local server at the seconds asked for, and brings it back. */
final class Faults {
  private static final String KILLED = "killed";
  private static final String PAUSED = "paused";

  private final List<Fault> plan = new ArrayList<>();

  /** A second fault takes the second victim, since the first has lost its tokens by then. */
  Faults(Options options, List<String> victims) {
    if (options.killAt != null) {
      plan.add(new Fault(victims.get(0), KILLED, options.killAt, options.faultSeconds));
    }
    if (options.pauseAt != null) {
      String victim = victims.get(Math.min(plan.size(), victims.size() - 1));
      plan.add(new Fault(victim, PAUSED, options.pauseAt, options.faultSeconds));
    }
  }

  List<Fault> plan() {
    return plan;
  }

  void onSecond(int second, LocalCluster cluster) throws IOException, InterruptedException {
    for (Fault fault : plan) {
      boolean kill = fault.action().equals(KILLED);
      if (second == fault.atSecond()) {
        System.err.println(fault.server() + " is " + fault.action());
        if (kill) {
          cluster.kill(fault.server());
        } else {
          cluster.signal(fault.server(), "STOP");
        }
      } else if (second == fault.atSecond() + fault.forSeconds()) {
        System.err.println(fault.server() + " returns");
        if (kill) {
          cluster.start(fault.server());
        } else {
          cluster.signal(fault.server(), "CONT");
        }
      }
    }
  }
}
