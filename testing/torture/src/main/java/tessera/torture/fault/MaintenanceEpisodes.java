package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import tessera.torture.fault.Nemesis.Script;
import tessera.torture.load.Load;
import tessera.torture.record.Entry.Fault;

/** The episodes of an ordinary working day: restarts for an upgrade, and a rush of edits. */
final class MaintenanceEpisodes {
  private static final int RESTARTS = 2;
  private static final int SURGE = 12;
  private static final int SQUEEZED = 3;

  private final Faults faults;
  private final Health health;
  private final Load load;
  private final RandomChoices dice;

  MaintenanceEpisodes(Faults faults, Health health, Load load, RandomChoices dice) {
    this.faults = faults;
    this.health = health;
    this.load = load;
    this.dice = dice;
  }

  /** With nothing else amiss, so that no edit may fail. */
  void restartCalmly() throws IOException, InterruptedException {
    health.requireCalm(dice);
    for (var server : dice.some(RESTARTS)) {
      faults.stop(server, () -> {}).end();
      health.requireWhole();
    }
  }

  /** Another server is paused or killed while one hands over. */
  void restartAmidTrouble() throws IOException, InterruptedException {
    health.requireWhole();
    var two = dice.some(2);
    var other = two.subList(1, 2);
    Script trouble =
        () -> {
          dice.sleep(0, 1_200);
          dice.hold(
              dice.random.nextBoolean() ? faults.pause(other) : faults.kill(other), 300, 3_000);
        };
    faults.stop(two.get(0), trouble).end();
  }

  /**
   * Offers many times the usual load while some servers share one processor, so that they refuse
   * some of it, and take the paths that only a busy server takes.
   */
  void surgeDuring(Script trouble) throws IOException, InterruptedException {
    health.requireWhole();
    var surge = faults.note(Fault.SURGE, List.of());
    var squeeze = faults.squeeze(dice.some(SQUEEZED));
    load.multiply(SURGE);
    dice.sleep(6_000, 7_000);
    trouble.play();
    dice.sleep(2_000, 3_000);
    load.multiply(1);
    squeeze.end();
    surge.end();
  }
}
