package tessera.sim.world;

/** Lets the property {@code tessera.seed} replace the seed that a scenario names. */
public final class ScenarioSeed {
  public static final String PROPERTY = "tessera.seed";

  private static final long USUAL = 7;

  private ScenarioSeed() {}

  /**
   * Returns the scenario's own seed, unless the property is set. Then the usual seed, 7, becomes
   * the property's value. Seeds that differed still differ, since some scenarios use several.
   *
   * <p>Other seeds find scenarios that pass only by luck. The property is unset so that a build
   * always runs the same ones. {@code testing/sim/scenarios} sets it; do so yourself to replay a
   * failure. The gain is no figure: journal/decisions/scenarios-on-any-seed.md lists what it found.
   */
  public static long replacing(long own) {
    Long chosen = Long.getLong(PROPERTY);
    return chosen == null ? own : chosen + ((own - USUAL) << Integer.SIZE);
  }
}
