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
    List<SeedRun> first =
        LongStream.rangeClosed(1, SEEDS).mapToObj(seed -> SeedRun.of(seed, null)).toList();

    List<CompletableFuture<SeedRun>> again =
        LongStream.rangeClosed(1, SEEDS)
            .mapToObj(
                seed ->
                    CompletableFuture.supplyAsync(
                        () -> SeedRun.of(seed, null), task -> new Thread(task).start()))
            .toList();

    assertThat(again.stream().map(CompletableFuture::join).map(ReplayTest::fingerprint))
        .containsExactlyElementsOf(first.stream().map(ReplayTest::fingerprint).toList());
    assertThat(first).extracting(SeedRun::digest).doesNotHaveDuplicates();
  }

  @Test
  void tracingASeedDoesNotChangeItAndTellsTheSameStoryEachTime() {
    for (long seed = 1; seed <= 5; seed++) {
      var lines = new ArrayList<String>();
      var linesAgain = new ArrayList<String>();

      SeedRun traced = SeedRun.of(seed, lines::add);
      SeedRun.of(seed, linesAgain::add);

      assertThat(fingerprint(traced)).isEqualTo(fingerprint(SeedRun.of(seed, null)));
      assertThat(lines).isEqualTo(linesAgain).anyMatch(line -> line.contains("delivers"));
    }
  }

  private static List<Object> fingerprint(SeedRun run) {
    return List.of(run.seed(), run.digest(), run.simulatedNanos(), run.counts());
  }
}
