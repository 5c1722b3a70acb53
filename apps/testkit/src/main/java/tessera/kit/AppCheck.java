package tessera.kit;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import tessera.app.App;

/**
 * Checks an app against every {@link Rule}.
 *
 * <pre>{@code
 * AppCheck.of(new StockApp(), "{\"bolts\": 5}", (random, state) -> anEdit(random)).run();
 * }</pre>
 */
public final class AppCheck {
  /**
   * The first trial is repeated this much later, to catch an app that reads a clock with one-second
   * resolution.
   */
  private static final Duration REPLAY_AFTER = Duration.ofMillis(1_100);

  private final App app;
  private final String initJson;
  private final Edits edits;
  private long firstSeed = 1;
  private long lastSeed = 100;
  private int steps = 100;

  private AppCheck(App app, String initJson, Edits edits) {
    this.app = app;
    this.initJson = initJson;
    this.edits = edits;
  }

  public static AppCheck of(App app, String initJson, Edits edits) {
    return new AppCheck(app, initJson, edits);
  }

  /** Sets the range of seeds, with one trial for each. The default is 1 to 100. */
  public AppCheck seeds(long first, long last) {
    firstSeed = first;
    lastSeed = last;
    return this;
  }

  /** Sets the number of steps in a trial. The default is 100. */
  public AppCheck steps(int count) {
    steps = count;
    return this;
  }

  /** Throws a {@link Violation} at the first broken rule. */
  public void run() {
    var seenStates = new SeenStates();
    List<String> first = trial(firstSeed, seenStates);
    Instant replayAt = Instant.now().plus(REPLAY_AFTER);
    for (long seed = firstSeed + 1; seed <= lastSeed; seed++) {
      trial(seed, seenStates);
    }
    seenStates.requireVariety();
    while (Instant.now().isBefore(replayAt)) {
      LockSupport.parkNanos(Duration.between(Instant.now(), replayAt).toNanos());
    }
    requireSame(first, trial(firstSeed, new SeenStates()));
  }

  private List<String> trial(long seed, SeenStates seenStates) {
    return new Trial(app, edits, seed, seenStates).run(initJson, steps);
  }

  private void requireSame(List<String> first, List<String> later) {
    for (int i = 0; i < Math.min(first.size(), later.size()); i++) {
      if (!first.get(i).equals(later.get(i))) {
        throw new Violation(
            Rule.DETERMINISM,
            "Seed %d first gave%n  %s%nand later%n  %s"
                .formatted(firstSeed, first.get(i), later.get(i)));
      }
    }
  }
}
