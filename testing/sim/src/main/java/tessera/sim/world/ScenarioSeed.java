package tessera.sim.world;

/** Lets the property {@code tessera.seed} replace the seed that a scenario names. */
public final class ScenarioSeed {
  public static final String PROPERTY = "tessera.seed";

  private static final long USUAL = 7;

  private ScenarioSeed() {}

  /**
   * Returns the scenario's own seed, unless the property is set. Then the usual seed, 7, becomes
   * the property's value. Seeds that differed still differ, since some scenarios use several.
   */
  public static long replacing(long own) {
    Long chosen = Long.getLong(PROPERTY);
    return chosen == null ? own : chosen + ((own - USUAL) << Integer.SIZE);
  }
}
