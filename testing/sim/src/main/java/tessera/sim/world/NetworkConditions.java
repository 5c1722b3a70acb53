package tessera.sim.world;

import java.util.Locale;

/**
 * What the network does to any datagram, each as a probability.
 *
 * @param reordering of being held back for a few milliseconds, while others pass
 * @param straggling of turning up as much as ten seconds late
 */
public record NetworkConditions(
    double loss, double duplication, double garbling, double reordering, double straggling) {
  public static final NetworkConditions CALM = new NetworkConditions(0, 0, 0, 0, 0);

  public static NetworkConditions losing(double loss) {
    return new NetworkConditions(loss, 0, 0, 0, 0);
  }

  @Override
  public String toString() {
    return equals(CALM)
        ? "calm"
        : String.format(
            Locale.ROOT,
            "%.3f lost, %.3f doubled, %.3f garbled, %.3f reordered, %.3f straggling",
            loss,
            duplication,
            garbling,
            reordering,
            straggling);
  }
}
