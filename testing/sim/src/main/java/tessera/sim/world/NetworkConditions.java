package tessera.sim.world;

import java.util.Locale;

/**
 * The probabilities of the faults that the network applies to any datagram.
 *
 * @param reordering the probability of a delay of a few milliseconds, during which others overtake
 *     it
 * @param straggling the probability of arriving up to ten seconds late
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
