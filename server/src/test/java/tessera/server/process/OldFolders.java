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
      try (FileSystem zip = open()) {
        unpack(zip.getPath(server.name), server.data);
      }
      server.start();
    }
  }

  /** An empty {@code *.segment} stands for the hard link that it was. */
  private static void unpack(Path packed, Path folder) throws IOException {
    Files.createDirectory(folder);
    try (Stream<Path> files = Files.list(packed)) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString();
        if (Files.isDirectory(file)) {
          unpack(file, folder.resolve(name));
        } else if (name.endsWith(".segment")) {
          Files.createLink(folder.resolve(name), folder.resolve(name.replace(".segment", ".log")));
        } else {
          Files.copy(file, folder.resolve(name));
        }
      }
    }
  }

  /** The archives from format 10 on also record hashes and histories. */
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
