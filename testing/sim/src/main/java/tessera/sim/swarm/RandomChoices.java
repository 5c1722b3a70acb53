package tessera.sim.swarm;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The draws that the swarm is made of. */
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

  /** Each order of magnitude is as likely as the next. StrictMath, so that seeds travel. */
  long scaled(long least, long most) {
    return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  /** The wait for the next of events that come independently. */
  long gap(long mean) {
    return (long) (-mean * StrictMath.log(1 - random.nextDouble()));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** So many of the choices, in random order. */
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
