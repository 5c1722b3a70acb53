package tessera.limit;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws an index with a probability proportional to its weight, in constant time (Walker). */
final class AliasTable {
  private final float[] keepProbabilities;
  private final int[] aliases;

  AliasTable(double[] weights) {
    keepProbabilities = new float[weights.length];
    aliases = new int[weights.length];
    double mean = Arrays.stream(weights).average().orElseThrow();
    double[] scaled = Arrays.stream(weights).map(weight -> weight / mean).toArray();
    var light = new ArrayDeque<Integer>();
    var heavy = new ArrayDeque<Integer>();
    for (int i = 0; i < weights.length; i++) {
      aliases[i] = i;
      (scaled[i] < 1 ? light : heavy).add(i);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int index = light.remove();
      int alias = heavy.remove();
      keepProbabilities[index] = (float) scaled[index];
      aliases[index] = alias;
      scaled[alias] -= 1 - scaled[index];
      (scaled[alias] < 1 ? light : heavy).add(alias);
    }
  }

  int draw(SplittableRandom random) {
    int index = random.nextInt(aliases.length);
    return random.nextFloat() < keepProbabilities[index] ? index : aliases[index];
  }
}
