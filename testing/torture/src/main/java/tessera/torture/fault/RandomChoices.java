package tessera.torture.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** The random choices of an episode: which servers it affects, and for how long. */
final class RandomChoices {
  final Random random;
  private final List<Server> all;

  RandomChoices(List<Server> all, long seed) {
    this.all = all;
    random = new Random(seed);
  }

  void hold(Faults.Ongoing fault, int minMs, int maxMs) throws IOException, InterruptedException {
    sleep(minMs, maxMs);
    fault.end();
  }

  void sleep(int minMs, int maxMs) throws InterruptedException {
    Thread.sleep(random.nextInt(minMs, maxMs));
  }

  List<Server> minority() {
    return some(1 + random.nextInt(all.size() / 2));
  }

  List<Server> some(int count) {
    return shuffled(all).subList(0, count);
  }

  /** These servers, in any order. */
  List<Server> named(List<String> names) {
    return shuffled(all.stream().filter(server -> names.contains(server.name)).toList());
  }

  Server anyBut(List<Server> some) {
    return any(all.stream().filter(server -> !some.contains(server)).toList());
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(List<T> choices) {
    var shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled);
  }
}
