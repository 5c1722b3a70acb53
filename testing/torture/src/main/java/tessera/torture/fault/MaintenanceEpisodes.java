package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import tessera.torture.fault.Nemesis.Script;
import tessera.torture.load.Load;
import tessera.torture.record.Entry.Fault;

/** The episodes of routine operation: rolling restarts and load surges. */
final class MaintenanceEpisodes {
  private static final int RESTARTS = 2;
  private static final int SURGE = 12;
  private static final int SQUEEZED = 3;

  private final Faults faults;
  private final Health health;
  private final Load load;
  private final RandomChoices choices;

  MaintenanceEpisodes(Faults faults, Health health, Load load, RandomChoices choices) {
    this.faults = faults;
    this.health = health;
    this.load = load;
    this.choices = choices;
  }

  /** Restarts servers with no other fault, so no edit may fail. */
  void restartWithoutFaults() throws IOException, InterruptedException {
    health.requireCalm(choices);
    for (var server : choices.some(RESTARTS)) {
      faults.stop(server, () -> {}).end();
      health.requireWhole();
    }
  }

  /** Another server is paused or killed while one hands over. */
  void restartDuringFaults() throws IOException, InterruptedException {
    health.requireWhole();
    var two = choices.some(2);
    var other = two.subList(1, 2);
    Script fault =
        () -> {
          choices.sleep(0, 1_200);
          choices.hold(
              choices.random.nextBoolean() ? faults.pause(other) : faults.kill(other), 300, 3_000);
        };
    faults.stop(two.get(0), fault).end();
  }

  /**
   * Offers many times the usual load while some servers share one processor, so that they refuse
   * some of it, and take the paths that only a busy server takes.
   */
  void surgeDuring(Script fault) throws IOException, InterruptedException {
    health.requireWhole();
    var surge = faults.note(Fault.SURGE, List.of());
    var confineToOneCpu = faults.confineToOneCpu(choices.some(SQUEEZED));
    load.multiply(SURGE);
    choices.sleep(6_000, 7_000);
    fault.play();
    choices.sleep(2_000, 3_000);
    load.multiply(1);
    confineToOneCpu.end();
    surge.end();
  }
}
