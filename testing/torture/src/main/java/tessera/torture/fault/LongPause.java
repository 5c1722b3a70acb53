package tessera.torture.fault;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import tessera.torture.fault.Nemesis.Script;
import tessera.torture.load.WaitingEdit;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Recorder;
import tools.jackson.databind.node.ObjectNode;

/**
 * Pauses a server while edits wait in its sockets. Each edit is resent through another server at
 * once, confirmed there, and undone. If the pause lasts over ten minutes, the boards have forgotten
 * those edits by the time that the server reads them.
 */
final class LongPause {
  private static final String PAUSED = "s1";
  private static final String OTHER = "s2";
  private static final int EDIT_PERIOD_MS = 200;

  /** The paused server holds the first board, and forwards the edits of the second. */
  private static final List<List<String>> TARGETS =
      List.of(List.of("held"), List.of("forwarded"), List.of("held", "forwarded"));

  private record Waiting(WaitingEdit connection, ObjectNode edit) {}

  private final SideCluster side;
  private final Recorder recorder;
  private final URI url;

  private LongPause(SideCluster side, Recorder recorder) {
    this.side = side;
    this.recorder = recorder;
    url = URI.create(side.url(PAUSED));
  }

  /** Keeps the server paused for as long as the script takes. */
  static void during(Script meanwhile, Cluster main, Recorder recorder, long seed)
      throws IOException, InterruptedException {
    try (var side = new SideCluster(main, Experiment.Kind.LONG_PAUSE, 4, recorder, seed)) {
      new LongPause(side, recorder).play(meanwhile);
    }
  }

  private void play(Script meanwhile) throws IOException, InterruptedException {
    side.found();
    side.make("held", "s1", "s2", "s3");
    side.make("forwarded", "s2", "s3", "s4");
    for (var boards : TARGETS) {
      side.require("a first edit", () -> side.client.send(PAUSED, side.client.append(boards)));
    }
    var waiting = new ArrayList<Waiting>();
    connect(waiting, () -> WaitingEdit.overWebSocket(PAUSED, url, side.token, recorder::now));
    connect(waiting, () -> overHttp(false));
    // The server gets time to accept these connections. It never sees those that follow.
    Thread.sleep(500);

    long from = recorder.now();
    side.server(PAUSED).signal("STOP");
    connect(waiting, () -> overHttp(false));
    connect(waiting, () -> overHttp(true));
    for (var one : waiting) {
      one.connection.send(one.edit);
    }
    for (var one : waiting) {
      resendAndUndo(one.edit);
    }
    side.client.useGateways(List.of("s2", "s3", "s4"));
    side.client.start(EDIT_PERIOD_MS, true);
    meanwhile.play();

    if (side.server(PAUSED).isNoLongerPaused()) {
      // The kernel sends SIGHUP and SIGCONT to a stopped process whose group is orphaned.
      throw new IOException("the long pause ended early; to run in the background, use setsid");
    }
    side.server(PAUSED).signal("CONT");
    side.recordFault("%s paused with %d edits waiting".formatted(PAUSED, waiting.size()), from);
    side.client.useGateways(side.names);
    waiting.parallelStream().forEach(one -> side.client.record(one.edit, one.connection.answer()));
    side.awaitReady();
    side.readBack();
  }

  private interface Connector {
    WaitingEdit connect() throws IOException;
  }

  private WaitingEdit overHttp(boolean abandoned) throws IOException {
    return WaitingEdit.overHttp(PAUSED, url, side.token, recorder::now, abandoned);
  }

  /** Drafts an edit with {@code at} and one without for each target, each on its own connection. */
  private void connect(List<Waiting> waiting, Connector connector) throws IOException {
    for (var boards : TARGETS) {
      waiting.add(new Waiting(connector.connect(), booking(boards)));
      waiting.add(
          new Waiting(connector.connect(), booking(boards).put("at", System.currentTimeMillis())));
    }
  }

  private ObjectNode booking(List<String> boards) {
    var edit = side.client.append(boards);
    for (String board : boards) {
      var add = edit.withObjectProperty("boards").withArrayProperty(board).addObject();
      add.put("op", "add").put("path", "/ship").put("value", "Aurora");
    }
    return edit;
  }

  private void resendAndUndo(ObjectNode edit) throws InterruptedException {
    if (!decide(edit)) {
      return;
    }
    var boards = List.copyOf(edit.path("boards").propertyNames());
    var undo = side.client.append(boards);
    for (String board : boards) {
      var remove = undo.withObjectProperty("boards").withArrayProperty(board).addObject();
      remove.put("op", "remove").put("path", "/ship");
    }
    decide(undo);
  }

  /** Says whether the edit was confirmed. A multi-board edit may be aborted by the failover. */
  private boolean decide(ObjectNode edit) throws InterruptedException {
    return SideCluster.retry(
            recorder.now() + SideCluster.TIMEOUT,
            () -> side.client.send(OTHER, edit),
            answer -> !answer.undecided())
        .is("confirmed");
  }
}
