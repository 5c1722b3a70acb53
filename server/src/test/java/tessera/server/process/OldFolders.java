package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * The data folders that the servers of an earlier release left when they were killed. The archive's
 * {@code boards.json} has what that release last answered for each board.
 */
record OldFolders(String archive) {
  static final String SECRET = "the secret of the format 6 fixture";

  /** Gives each server its folder, and starts it. */
  void start(List<ProcessCluster.Server> servers) throws IOException {
    for (ProcessCluster.Server server : servers) {
      Files.createDirectory(server.data);
      try (FileSystem zip = open();
          Stream<Path> files = Files.list(zip.getPath(server.name))) {
        for (Path file : files.toList()) {
          Files.copy(file, server.data.resolve(file.getFileName().toString()));
        }
      }
      server.start();
    }
  }

  /** Only the archives of format 10 record hashes and histories. */
  void assertThatBoardsAreAsTheyWere(ProcessCluster.Server server) throws Exception {
    for (Map.Entry<String, JsonNode> board : boards().properties()) {
      String route = "/v1/boards/" + board.getKey();
      JsonNode was = board.getValue();
      JsonNode is = server.http.insist("GET", route, "").json();
      assertThat(is.path("seq")).as(route).isEqualTo(was.path("seq"));
      assertThat(is.path("state")).as(route).isEqualTo(was.path("state"));
      if (was.has("history")) {
        assertThat(is.path("hash")).as(route).isEqualTo(was.path("hash"));
        JsonNode history = server.http.insist("GET", route + "/history?after=0", "").json();
        assertThat(summaryOf(history.path("events"))).startsWith(summaryOf(was.path("history")));
      }
    }
    assertThat(server.process().out() + server.process().err())
        .doesNotContain("its checkpoint's hash");
  }

  private static String[] summaryOf(JsonNode events) {
    return events
        .valueStream()
        .map(event -> Stream.of("seq", "hash", "client", "n").map(event::path).toList().toString())
        .toArray(String[]::new);
  }

  private JsonNode boards() throws IOException {
    try (FileSystem zip = open()) {
      return Http.json(Files.readString(zip.getPath("boards.json")));
    }
  }

  private FileSystem open() throws IOException {
    return FileSystems.newFileSystem(Path.of("src/test/resources/formats", archive + ".zip"));
  }
}
