package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Edit;
import tessera.client.Event;
import tessera.client.Outcome;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** The Java client runs on while {@code restore --keep-seqs} gives its numbers to other edits. */
class ReusedSeqsTest {
  private static final String SETTINGS = "{'app':'berth-plan','init':{'berths':['B1']}}";

  @Test
  void theClientTakesNoNumberOfTheFormerEraForOneOfTheNew(@TempDir Path dir) throws Exception {
    String file = dir.resolve("fleet.backup").toString();
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      ProcessCluster.Server seed = cluster.server("s1");
      Http http = seed.http;
      assertThat(http.insist("PUT", "/v1/boards/b", SETTINGS).code()).isIn(200, 201);
      try (TesseraClient client =
          TesseraClient.builder(List.of(URI.create("http://" + seed.advertised)), http::token)
              .patience(Await.PATIENCE)
              .build()) {
        Session editor = client.openSession();
        Session reader = client.openSession();
        var events = new LinkedBlockingQueue<Event>();
        client.openSession().watch("b", 0, events::add);
        confirm(editor, book("shared", 0));
        Session idle = client.openSession();
        idle.read("b").join();
        assertThat(http.insist("PUT", "/v1/boards/quiet", SETTINGS).code()).isIn(200, 201);
        var quiet = new LinkedBlockingQueue<Event>();
        client.openSession().watch("quiet", quiet::add);
        next(quiet, Event.Snapshot.class);
        run(cluster, "backup", file);
        editor.read("b").join();
        confirm(editor, book("reused", 1));
        confirm(editor, book("lost", 2));
        assertThat(reader.read("b").join().seq()).isEqualTo(3);
        for (int seq = 1; seq <= 3; seq++) {
          assertThat(next(events, Event.Applied.class).seq()).isEqualTo(seq);
        }

        for (ProcessCluster.Server server : cluster.servers) {
          server.kill();
          server.wipe();
        }
        for (ProcessCluster.Server server : cluster.servers) {
          server.start();
        }
        run(cluster, "restore", file, "--servers=3", "--keep-seqs");
        assertThat(next(events, Event.Snapshot.class).seq()).isEqualTo(1);
        confirm(client.openSession(), book("reused", 5));

        assertThat(next(events, Event.Applied.class).seq()).isEqualTo(2);
        assertThat(reader.readAtLeast("b", 0).join().seq()).isEqualTo(2);
        assertThat(editor.edit(Edit.on("b", cancel("reused", 2))).join())
            .isInstanceOfSatisfying(
                Outcome.Rejected.class, no -> assertThat(no.reason()).isEqualTo("changed"));
        confirm(editor, cancel("shared", 1));
        editor.read("b").join();
        confirm(editor, cancel("reused", 2));

        // These two had seen nothing that the backup lacks.
        assertThat(next(quiet, Event.Snapshot.class).seq()).isZero();
        confirm(idle, book("own", 7));
        confirm(idle, cancel("own", 5));
      }
      assertThat(http.insist("GET", "/v1/boards/b/history?after=2&era=0", "").code())
          .isEqualTo(410);
      assertThat(http.insist("GET", "/v1/boards/b/history?after=1&era=0", "").code())
          .isEqualTo(200);
      assertThat(http.insist("GET", "/v1/boards/b?atLeast=1&era=x", "").code()).isEqualTo(400);
    }
  }

  /** Returns the next snapshot or edit, which must be of this kind. */
  private static <T> T next(BlockingQueue<Event> events, Class<T> kind) throws Exception {
    Event event;
    do {
      event = events.poll(Await.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
      assertThat(event).isNotNull();
    } while (!(event instanceof Event.Snapshot || event instanceof Event.Applied));
    return kind.cast(event);
  }

  private static void confirm(Session session, String ops) {
    assertThat(session.edit(Edit.on("b", ops)).join()).isInstanceOf(Outcome.Confirmed.class);
  }

  private static String book(String id, int start) {
    return "[{\"op\":\"book\",\"call\":{\"id\":\"%s\",\"berth\":\"B1\",\"start\":%d,\"end\":%d}}]"
        .formatted(id, start, start + 1);
  }

  private static String cancel(String id, long version) {
    return "[{\"op\":\"cancel\",\"id\":\"%s\",\"ifVersion\":%d}]".formatted(id, version);
  }

  private static void run(ProcessCluster cluster, String... command) throws Exception {
    Stream<String> way =
        Stream.of(
            "--url=http://127.0.0.1:" + cluster.server("s1").port,
            "--secret-file=" + cluster.secret);
    LaunchedProcess launch =
        LaunchedProcess.in(
            cluster.dir, Stream.concat(Stream.of(command), way).toArray(String[]::new));
    assertThat(launch.exitCode()).as("%s%s", launch.out(), launch.err()).isZero();
  }
}
