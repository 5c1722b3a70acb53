package tessera.sim.world;

/** Lets the property {@code tessera.seed} replace the seed that a scenario names. */
public final class ScenarioSeed {
  public static final String PROPERTY = "tessera.seed";

  private static final long USUAL = 7;

  private static final ThreadLocal<Boolean> MAY_HAVE_FRONT_LOGS =
      ThreadLocal.withInitial(() -> true);

  private ScenarioSeed() {}

  /**
   * Returns whether a scenario's servers have front logs, as they do if the property is even. Both
   * ways matter, since a real lane syncs its own log while the front log is closed, full or
   * stalled.
   */
  static boolean hasFrontLogs() {
    return Long.getLong(PROPERTY, USUAL) % 2 == 0 && MAY_HAVE_FRONT_LOGS.get();
  }

  public static void allowFrontLogs(boolean areAllowed) {
    MAY_HAVE_FRONT_LOGS.set(areAllowed);
  }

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
