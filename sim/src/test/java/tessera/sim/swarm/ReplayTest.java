package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReplayTest {
  private static final int SEEDS = 40;

  @Test
  void aSeedReplaysExactlyOnOtherThreadsAndBesideOtherSeeds() {
    List<Run> first =
        LongStream.rangeClosed(1, SEEDS).mapToObj(seed -> Run.of(seed, null)).toList();

    List<CompletableFuture<Run>> again =
        LongStream.rangeClosed(1, SEEDS)
            .mapToObj(
                seed ->
                    CompletableFuture.supplyAsync(
                        () -> Run.of(seed, null), task -> new Thread(task).start()))
            .toList();

    assertThat(again.stream().map(CompletableFuture::join).map(ReplayTest::fingerprint))
        .containsExactlyElementsOf(first.stream().map(ReplayTest::fingerprint).toList());
    assertThat(first).extracting(Run::digest).doesNotHaveDuplicates();
  }

  @Test
  void tracingASeedDoesNotChangeItAndTellsTheSameStoryEachTime() {
    for (long seed = 1; seed <= 5; seed++) {
      var lines = new ArrayList<String>();
      var linesAgain = new ArrayList<String>();

      Run traced = Run.of(seed, lines::add);
      Run.of(seed, linesAgain::add);

      assertThat(fingerprint(traced)).isEqualTo(fingerprint(Run.of(seed, null)));
      assertThat(lines).isEqualTo(linesAgain).anyMatch(line -> line.contains("delivers"));
    }
  }

  private static List<Object> fingerprint(Run run) {
    return List.of(run.seed(), run.digest(), run.simulatedNanos(), run.counts());
  }
}
