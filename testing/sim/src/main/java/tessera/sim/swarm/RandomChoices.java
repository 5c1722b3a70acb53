package tessera.sim.swarm;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random distributions from which a swarm is drawn. */
final class RandomChoices {
  private final RandomGenerator random;

  RandomChoices(RandomGenerator random) {
    this.random = random;
  }

  boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  /** Both ends included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  long below(long limit) {
    return random.nextLong(limit);
  }

  double upTo(double limit) {
    return random.nextDouble(limit);
  }

  /** Draws from a log-uniform distribution. StrictMath makes a seed replay on any machine. */
  long scaled(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  /** Draws the exponentially distributed gap between two independent events. */
  long gap(long mean) {
    return (long) (-mean * StrictMath.log(1 - random.nextDouble()));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns {@code count} of the choices, in random order. */
  <T> List<T> some(int count, List<T> choices) {
    var left = new ArrayList<>(choices);
    var chosen = new ArrayList<T>();
    while (chosen.size() < count) {
      chosen.add(left.remove(random.nextInt(left.size())));
    }
    return chosen;
  }

  <T> List<T> shuffled(List<T> choices) {
    return some(choices.size(), choices);
  }
}
