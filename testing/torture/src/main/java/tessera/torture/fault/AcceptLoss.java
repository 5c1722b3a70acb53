package tessera.torture.fault;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.torture.fault.Firewall.Rule;
import tessera.torture.load.LossWitness;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment.Kind;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Recorder;

/** The experiments with {@code accept-loss}: where it must lose edits, and where it must not. */
final class AcceptLoss {
  private static final int EDIT_PERIOD_MS = 15;

  /** Time for the load to confirm edits, or for servers to notice a fault. */
  private static final int PHASE_MS = 3_000;

  private final Cluster main;
  private final Recorder recorder;
  private final long seed;

  AcceptLoss(Cluster main, Recorder recorder, long seed) {
    this.main = main;
    this.recorder = recorder;
    this.seed = seed;
  }

  /** Boards work on s4, s5 and s6. The operator asks s1, which reaches one of them, then none. */
  void askThroughCutOffServer() throws IOException, InterruptedException {
    try (var side = new SideCluster(main, Kind.CUT_OFF, 6, recorder, seed);
        var firewall = Firewall.open(side.cluster)) {
      Runtime.getRuntime().addShutdownHook(new Thread(firewall::close));
      side.found();
      side.make("partly-seen", "s4", "s5", "s6");
      side.make("unseen", "s4", "s5", "s6");
      side.make("isolated", "s4", "s5", "s6");
      side.client.start(EDIT_PERIOD_MS, true);

      long from = recorder.now();
      var rules = cutOff(firewall, side.servers("s1"), side.servers("s5", "s6"));
      side.client.ask(Action.STATUS, "partly-seen", "s1", "GET", "/v1/status", Json.object());
      for (boolean confirm : List.of(false, true)) {
        command(side, Action.WRONG_COMMAND, "s1", "partly-seen", confirm, "s5", "s6");
        command(side, Action.WRONG_COMMAND, "s1", "partly-seen", confirm, "s4", "s5", "s6");
      }
      command(side, Action.COMMAND, "s1", "", true, "s5", "s6");
      firewall.remove(rules);
      side.recordFault("s1 cut off from two of three replicas", from);

      // Now s1 reaches no replica itself, but other servers do.
      from = recorder.now();
      rules = cutOff(firewall, side.servers("s1"), side.servers("s4", "s5", "s6"));
      command(side, Action.WRONG_COMMAND, "s1", "unseen", true, "s4", "s5", "s6");
      Thread.sleep(PHASE_MS);
      firewall.remove(rules);
      side.recordFault("s1 cut off from all three replicas", from);

      // Nobody on this side can tell the replicas from dead ones, so the command may be taken.
      from = recorder.now();
      rules = cutOff(firewall, side.servers("s1", "s2", "s3"), side.servers("s4", "s5", "s6"));
      var deletion = command(side, Action.COMMAND, "s1", "isolated", true, "s4", "s5", "s6");
      Thread.sleep(PHASE_MS);
      firewall.remove(rules);
      side.recordFault("the whole directory cut off from all three replicas", from);
      Thread.sleep(PHASE_MS);
      if (deletion.is("ok")) {
        // The board must come back. Deleting it then makes its servers set their copies aside.
        side.require("the return of isolated", () -> side.client.get("s1", "/v1/boards/isolated"));
        side.client.stop();
        side.client.forget("isolated");
        SideCluster.retry(
            recorder.now() + SideCluster.TIMEOUT,
            () ->
                side.client.ask(
                    Action.COMMAND,
                    "",
                    "s1",
                    "DELETE",
                    "/v1/boards/isolated?purge=true",
                    Json.object()),
            answer -> answer.is("ok") || answer.http() == 404);
        for (String server : List.of("s4", "s5", "s6")) {
          salvage(side, server, "isolated");
        }
      }
      side.readBack();
    }
  }

  /** Stops a server once it has erased a board, and records the copy that it has set aside. */
  private void salvage(SideCluster side, String server, String board)
      throws IOException, InterruptedException {
    SideCluster.retry(
        recorder.now() + SideCluster.TIMEOUT,
        () -> side.client.get(server, "/v1/replicas"),
        held -> held.is("ok") && !held.answer().findValuesAsString("board").contains(board));
    // The list changes before the log does. A kill in between only puts the erasure off.
    Thread.sleep(PHASE_MS);
    side.server(server).kill();
    long from = recorder.now();
    Exchange copy;
    try {
      var answer = Json.object().set("state", side.server(server).salvage(board));
      copy = new Exchange(server, from, recorder.now(), 200, answer);
    } catch (IOException e) {
      copy = Exchange.lost(server, from, recorder.now(), e.toString());
    }
    recorder.write(new Entry.Step(side.experiment, Action.SALVAGE, board, Json.object(), copy));
    side.start(server);
    side.awaitReady();
  }

  private static List<Rule> cutOff(Firewall firewall, List<Server> some, List<Server> others)
      throws IOException, InterruptedException {
    var rules = List.of(new Rule(some, others, 100), new Rule(others, some, 100));
    firewall.add(rules);
    Thread.sleep(PHASE_MS);
    return rules;
  }

  /**
   * Kills s3 and then s4, while their boards keep working. Then s5, s6 and s7 lose their disks. The
   * board of three must continue from s4, and so must the board of five, although s3 restarts
   * sooner. By then one lost server is running with an empty disk, and the others are dead.
   */
  void loseEdits() throws IOException, InterruptedException {
    try (var side = new SideCluster(main, Kind.BOARD_LOSS, 7, recorder, seed)) {
      side.found();
      side.make("three", "s4", "s5", "s6");
      side.make("five", "s3", "s4", "s5", "s6", "s7");
      side.make("bystander", "s1", "s2", "s5");
      side.client.start(EDIT_PERIOD_MS, false);
      Thread.sleep(PHASE_MS);
      side.server("s3").kill();
      Thread.sleep(PHASE_MS);
      var held = side.client.get("s4", "/v1/replicas");
      // What a replica has applied is on a majority of the disks, and soon on its own.
      Thread.sleep(1_000);
      side.server("s4").kill();
      long survivorKilledAt = recorder.now();
      Thread.sleep(PHASE_MS);
      var witness = new LossWitness(side.additionsClient(seed), "three");

      long from = recorder.now();
      side.destroy("s5", "s6", "s7");
      recordLosses(side, held, survivorKilledAt, recorder);
      side.start("s3");
      side.start("s5");
      Thread.sleep(PHASE_MS);
      command(side, Action.WRONG_COMMAND, "s1", "five", true, "s5", "s6", "s7");
      side.server("s4").start();
      sendWithRetries(side, "s1", "five", "s5", "s6", "s7");
      sendWithRetries(side, "s2", "three", "s5", "s6");
      side.recordFault("a majority of two boards' disks lost", from);
      side.start("s6");
      side.start("s7");
      side.awaitReady();
      Thread.sleep(PHASE_MS);
      witness.goOn();
      side.readBack();
    }
  }

  /** The directory goes on from s3, which was dead while a board was made on other servers. */
  void loseDirectory() throws IOException, InterruptedException {
    try (var side = new SideCluster(main, Kind.DIRECTORY_LOSS, 6, recorder, seed)) {
      side.found();
      side.make("antwerp", "s4", "s5", "s6");
      side.client.start(EDIT_PERIOD_MS, false);
      Thread.sleep(1_000);
      side.server("s3").kill();
      side.make("rotterdam", "s4", "s5", "s6");
      side.make("bremen", "s4", "s5", "s1");
      String token = side.token("--write=hamburg");
      Thread.sleep(PHASE_MS);

      long from = recorder.now();
      side.destroy("s1", "s2");
      side.start("s3");
      sendWithRetries(side, "s3", Rest.DIRECTORY, "s1", "s2");
      side.recordFault("two of the directory's three disks lost", from);
      side.server("s1").start();
      side.server("s2").start();
      side.require(
          "the word that no server is missing",
          () ->
              side.client.ask(
                  Action.COMMAND,
                  "",
                  "s3",
                  "POST",
                  "/v1/servers/unlisted-servers/remove",
                  Json.object()));
      side.make("hamburg", "s4", "s5", "s6");
      side.client.makeRival("s3", "bremen", List.of("s3", "s5", "s6"));
      side.awaitReady();
      for (String server : side.names) {
        var none = Json.object();
        side.client.askWith(
            token, Action.READ, "hamburg", server, "GET", "/v1/boards/hamburg", none);
        side.client.askWith(
            token, Action.READ_FORBIDDEN, "rotterdam", server, "GET", "/v1/boards/rotterdam", none);
      }
      Thread.sleep(PHASE_MS);
      side.readBack();
    }
  }

  /** Records that the boards in a survivor's {@code /v1/replicas} may lose their later edits. */
  static void recordLosses(
      SideCluster side, Exchange held, long survivorKilledAt, Recorder recorder) {
    for (var replica : held.answer().path("replicas")) {
      side.lostBoards.add(Json.text(replica, "board"));
      recorder.write(
          new Entry.Loss(
              side.experiment,
              Json.text(replica, "board"),
              Json.number(replica, "seq"),
              survivorKilledAt,
              recorder.now()));
    }
  }

  /**
   * An attempt without an outcome may have recovered the board. Only after such an attempt may a
   * repeat be turned down because the board has a majority.
   */
  static void sendWithRetries(SideCluster side, String through, String board, String... lost)
      throws InterruptedException {
    var mayBeDone = new AtomicBoolean();
    side.require(
        "accept-loss on " + board,
        () -> {
          var answer = command(side, Action.COMMAND, through, board, true, lost);
          mayBeDone.compareAndSet(false, answer.is("unknown") || answer.is("lost"));
          return answer;
        },
        answer ->
            SideCluster.succeeded(answer)
                || (mayBeDone.get()
                    && answer.is("invalid")
                    && Json.text(answer.answer(), "message").contains(board + " has a majority")));
  }

  /** Sends {@code accept-loss}. An empty board name means every board that lacks a majority. */
  private static Exchange command(
      SideCluster side,
      Action action,
      String through,
      String board,
      boolean confirm,
      String... lost) {
    var body = Json.object().put("confirm", confirm).set("servers", Json.array(List.of(lost)));
    if (!board.isEmpty()) {
      body.put("board", board);
    }
    return side.client.ask(action, board, through, "POST", "/v1/accept-loss", body);
  }
}
