package tessera.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.testing.FreePorts;

/** Real server processes, named s1, s2 and so on. The first three are the seeds. */
final class ProcessCluster implements AutoCloseable {
  final Path dir;
  final Path secret;
  final List<Server> servers = new ArrayList<>();
  private final List<LaunchedProcess> launches = new ArrayList<>();
  private final String token;

  final class Server {
    final String name = "s" + (servers.size() + 1);
    final int port = FreePorts.one();
    final Path data = dir.resolve(name);
    final Http http = new Http(port, token);
    String advertised = "127.0.0.1:" + port;
    Path secretFile = secret;
    String javaOptions = "";
    List<String> flags = List.of();
    Path launcher = LaunchedProcess.LAUNCHER;
    private @Nullable LaunchedProcess launch;

    String[] command() {
      String seeds =
          servers.stream().limit(3).map(s -> s.advertised).collect(Collectors.joining(","));
      String[] usual = {
        "server",
        "--name=" + name,
        "--listen=127.0.0.1:" + port,
        "--advertise=" + advertised,
        "--data=" + data,
        "--seeds=" + seeds,
        "--secret-file=" + secretFile,
        "--exit-with=" + ProcessHandle.current().pid()
      };
      return Stream.concat(Stream.of(usual), flags.stream()).toArray(String[]::new);
    }

    void start() throws IOException {
      launch = LaunchedProcess.of(launcher, javaOptions, dir, command());
      launches.add(launch);
    }

    LaunchedProcess process() {
      assertThat(launch).isNotNull();
      return launch;
    }

    /** Lists the segments of all of its lanes' logs, and the front log's files. */
    List<Path> segments() throws IOException {
      try (Stream<Path> files = Files.walk(data)) {
        return files.filter(it -> it.toString().endsWith(".log")).sorted().toList();
      }
    }

    /** It waits, because a running server may have the text in its front log alone. */
    Path firstSegmentWith(String text) throws Exception {
      Await.until("a segment has " + text, () -> findSegmentWith(text).isPresent());
      return findSegmentWith(text).orElseThrow();
    }

    private Optional<Path> findSegmentWith(String text) throws IOException {
      for (Path segment : segments()) {
        if (!segment.startsWith(data.resolve("front"))
            && Files.readString(segment, ISO_8859_1).contains(text)) {
          return Optional.of(segment);
        }
      }
      return Optional.empty();
    }

    void kill() {
      process().close();
    }

    void stop() throws Exception {
      process().signal("TERM");
      assertThat(process().exitCode()).isZero();
    }

    void wipe() throws IOException {
      try (Stream<Path> files = Files.walk(data)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }

    void awaitReady() throws Exception {
      assertThat(http.insist("GET", "/readyz", "").code()).isEqualTo(200);
    }
  }

  ProcessCluster(Path dir, int size) throws Exception {
    this(dir, size, UUID.randomUUID().toString());
  }

  ProcessCluster(Path dir, int size, String secretText) throws Exception {
    this.dir = dir;
    this.secret = Files.writeString(dir.resolve("secret"), secretText);
    this.token = token("--subject=root", "--admin");
    for (int i = 0; i < size; i++) {
      servers.add(new Server());
    }
  }

  Server server(String name) {
    return servers.get(Integer.parseInt(name.substring(1)) - 1);
  }

  /** Starts every server, founds the cluster, and returns what {@code init} printed. */
  String found() throws Exception {
    for (Server server : servers) {
      server.start();
    }
    LaunchedProcess init = init();
    assertThat(init.exitCode()).as(init.err()).isZero();
    for (Server server : servers) {
      server.awaitReady();
    }
    return init.out();
  }

  LaunchedProcess init() throws IOException {
    String url = "--url=http://127.0.0.1:" + servers.get(0).port;
    return LaunchedProcess.in(dir, "init", url, "--secret-file=" + secret);
  }

  /** Runs an operator's command through the first server, and returns what it has printed. */
  String command(String... words) throws Exception {
    List<String> args = new ArrayList<>(List.of(words));
    args.addAll(
        List.of("--url=http://127.0.0.1:" + servers.get(0).port, "--secret-file=" + secret));
    LaunchedProcess launch = LaunchedProcess.in(dir, args.toArray(String[]::new));
    assertThat(launch.exitCode()).as("%s%s", launch.out(), launch.err()).isZero();
    return launch.out();
  }

  String token(String... flags) throws Exception {
    List<String> args = new ArrayList<>(List.of("token", "--secret-file=" + secret));
    args.addAll(List.of(flags));
    LaunchedProcess launch = LaunchedProcess.in(dir, args.toArray(String[]::new));
    assertThat(launch.exitCode()).as(launch.err()).isZero();
    assertThat(launch.err()).isEmpty();
    assertThat(launch.out()).hasLineCount(1);
    return launch.out().strip();
  }

  /** Also fails the test if any server has crashed or warned on stderr. */
  @Override
  public void close() throws IOException {
    launches.forEach(LaunchedProcess::close);
    for (LaunchedProcess launch : launches) {
      assertThat(launch.err()).as("a server's stderr").isEmpty();
    }
  }
}
