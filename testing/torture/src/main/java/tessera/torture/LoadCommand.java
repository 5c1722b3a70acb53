package tessera.torture;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.torture.fault.Launcher;
import tessera.torture.load.Http;
import tessera.torture.load.Load;
import tessera.torture.load.Target;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;

/** The {@code tessera torture load} command, which loads a running cluster and records it. */
@Command(
    name = "load",
    sortOptions = false,
    description =
        "Loads a running cluster while somebody else breaks it, then settles and reads back. All"
            + " servers must be back when the time is up.")
final class LoadCommand implements Callable<Integer> {
  private static final int PROGRESS_SECONDS = 5;

  @Option(
      names = "--urls",
      required = true,
      split = ",",
      paramLabel = "[NAME=]URL",
      description = "Every server. Without NAME, the URL must be the one in /v1/cluster.")
  List<String> urls = List.of();

  // This keeps the record of a large fleet small. It is off because the run then sees no other
  // server, no affinity and no later change of placement. Turn it on above about 100 servers. The
  // gain was not measured. See journal/runs/independent-reviews.md and testing/torture/README.md.
  @Option(
      names = "--sample",
      description = "The URLs are only some of the servers. Pins every board to those.")
  boolean isSample;

  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's secret.")
  Path secretFile = Path.of("");

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "Lists the faults; copied into the record at the end.")
  @Nullable Path faults;

  @Mixin private LoadOptions options = new LoadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var workload = options.workload();
    var folder = options.newFolder();
    var tokens = new Launcher(options.launcher, secretFile).tokens();
    var target = new Target(namedUrls(tokens.reader()), tokens, isSample);
    try (var recorder = new Recorder(folder, options.seed, List.copyOf(target.urls().keySet()));
        var load = new Load(target, workload, target.urls().size(), recorder)) {
      Torture.closeOnExit(recorder::close);
      load.start();
      for (int left = options.seconds; left > 0; left -= PROGRESS_SECONDS) {
        Torture.showProgress(recorder, load, left + " s of load to go");
        Thread.sleep(1_000L * Math.min(left, PROGRESS_SECONDS));
      }
      Torture.showProgress(recorder, load, "settling and reading back");
      load.finish();
    }
    if (faults != null) {
      Files.copy(faults, folder.faultsFile());
    }
    System.out.println("Recorded. Next: ./tessera torture check " + folder.path());
    return 0;
  }

  private Map<String, URI> namedUrls(String token) throws IOException {
    var named = new LinkedHashMap<String, URI>();
    for (String given : urls) {
      int equals = given.indexOf('=');
      var url = URI.create(given.substring(equals + 1));
      named.put(equals < 0 ? nameAt(url, token) : given.substring(0, equals), url);
    }
    return named;
  }

  private static String nameAt(URI url, String token) throws IOException {
    var cluster =
        new Http(Map.of(url.toString(), url), () -> 0)
            .get(url.toString(), token, "/v1/cluster")
            .join();
    for (var server : cluster.answer().path("servers")) {
      if (url.getAuthority().equals(URI.create(Json.text(server, "url")).getAuthority())) {
        return Json.text(server, "name");
      }
    }
    throw new IOException(
        "cannot tell which server is at %s; give it as NAME=URL. %s"
            .formatted(url, cluster.answer()));
  }
}
