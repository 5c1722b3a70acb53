package tessera.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.bench.readers.Readers;
import tessera.bench.rig.Launcher;
import tessera.bench.workload.Step;
import tessera.client.Feed;

/** The {@code ./tessera bench read} command. It exits as {@link Bench} does. */
@Command(
    name = "read",
    description = "Times the feed, past states, the listing and search beside a running load.",
    sortOptions = false)
final class ReadCommand implements Callable<Integer> {
  @Option(names = "--url", required = true, split = ",", description = "Some of the servers.")
  List<URI> urls = List.of();

  @Option(
      names = "--token",
      defaultValue = "${env:TESSERA_TOKEN}",
      description = "An admin's; by default TESSERA_TOKEN.")
  @Nullable String token;

  @Option(names = "--secret-file", paramLabel = "F", description = "To make such a token from.")
  @Nullable Path secretFile;

  @Option(names = "--boards", paramLabel = "GLOB", description = "The load's boards.")
  String glob = "*";

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description = "How many share the feed; 16 by default.")
  int consumers = 16;

  @Option(names = "--parts", paramLabel = "N", description = "The machines that share those.")
  int parts = 1;

  @Option(names = "--part", paramLabel = "I", description = "Which of them this is, from 1.")
  int part = 1;

  @Option(names = "--start-at", paramLabel = "UNIX_SECONDS", description = "At once by default.")
  @Nullable Long startAt;

  @Parameters(
      arity = "1..*",
      paramLabel = "STEP:SECONDS",
      description = "Of calm, catch-up, follow, past, list, search, search-all and largest.")
  List<String> steps = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Step> plan = Step.parse(String.join(" ", steps));
    String admin = secretFile != null ? Launcher.OWN.adminToken(secretFile) : token;
    if (admin == null || part < 1 || part > Math.min(parts, consumers)) {
      throw new IllegalArgumentException("this needs --token or --secret-file, and a consumer");
    }
    List<Feed> feeds =
        IntStream.iterate(part - 1, i -> i < consumers, i -> i + parts)
            .mapToObj(i -> Feed.of(glob).part(i, consumers).fromNow())
            .toList();
    try (var readers = new Readers(urls, admin, glob, feeds)) {
      readers.take(
          plan, startAt == null ? System.currentTimeMillis() : 1_000 * startAt, System.out);
      return readers.sawWrongAnswer() ? Bench.WRONG : readers.allHeld() ? 0 : Bench.MISSED;
    }
  }
}
