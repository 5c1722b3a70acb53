package tessera.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tessera as it ships: its own launcher and settings, and a berth plan for each group. */
final class Tessera implements Contender {
  static final int CALLS = 10;

  private static final String LAUNCHER = System.getProperty("tessera");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final int groups;
  private final String secretOption;
  private String token = "";

  Tessera(int groups, Path dir) throws IOException {
    this.groups = groups;
    var secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    this.secretOption = "--secret-file=" + Files.write(dir.resolve("secret"), secret);
  }

  @Override
  public List<String> command(int server, Path home) {
    String seeds =
        IntStream.range(0, Peer.SERVERS)
            .mapToObj(Tessera::address)
            .collect(Collectors.joining(","));
    return List.of(
        LAUNCHER,
        "server",
        "--name=s" + server,
        "--listen=" + address(server),
        "--data=" + home,
        "--seeds=" + seeds,
        secretOption,
        "--exit-with=" + ProcessHandle.current().pid());
  }

  @Override
  public void found() throws IOException, InterruptedException {
    run("init", "--url=http://" + address(0));
    token = run("token", "--subject=trial", "--admin");
    String calls =
        IntStream.range(0, CALLS)
            .mapToObj(
                i ->
                    "{'op':'book','call':{'id':'c%d','berth':'B','start':%d,'end':%d}}"
                        .formatted(i, i, i + 1))
            .collect(Collectors.joining(","));
    for (int group = 0; group < groups; group++) {
      send(
          "PUT",
          "/v1/boards/g" + group,
          "{'app':'berth-plan','replicas':3,'init':{'berths':['B'],'cranes':[]}}");
      send(
          "POST",
          "/v1/edits",
          "{'client':'g%d','n':1,'boards':{'g%<d':[%s]}}".formatted(group, calls));
    }
  }

  @Override
  public Peer connect(int server) throws IOException {
    return new TesseraLink(server, token);
  }

  private void send(String method, String path, String json)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address(0) + path))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    while (response.statusCode() >= 503) {
      Thread.sleep(Trial.RETRY_MS);
      response = http.send(request, HttpResponse.BodyHandlers.ofString());
    }
    if (response.statusCode() >= 300) {
      throw new IOException(path + ": " + response.body());
    }
  }

  private String run(String... args) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(LAUNCHER));
    command.addAll(List.of(args));
    command.add(secretOption);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException(command + " failed");
    }
    return output;
  }

  private static String address(int server) {
    return "127.0.0.1:" + Peer.clientPort(server);
  }
}
