package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.world.RarePath.VIEWS_INSTALLED;

import java.time.Duration;
import java.util.List;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.RarePath;
import tessera.sim.world.SimulatedNetwork;

/**
 * The shared setup for tests of the group layer: one board, on servers from D on. The directory is
 * on A, B and C and is not disturbed, so the other servers' counters reflect only the board.
 */
@SuppressWarnings("NullAway.Init") // Every story calls begin first.
abstract class GroupScenario {
  /** A scenario forces its own sequence of events, so it must hold under any seed. */
  private static final long SEED = 7;

  static final FleetLayout THREE = FleetLayout.of(6);
  static final FleetLayout FIVE = FleetLayout.of(8);

  /** Long enough for a round trip and a sync, and far too short to raise a suspicion. */
  static final Duration MOMENT = ofMillis(20);

  /** Long enough for a busy sequencer's lazy messages to reach every member and be synced. */
  static final Duration LAZY_MOMENT = MOMENT.plusNanos(Links.MAX_LAZY_NANOS);

  /** Longer than any timer of a view change. What has not happened by then is not going to. */
  static final Duration AGES = ofSeconds(6);

  SimulatedFleet fleet;
  SimulatedBoard board;
  SimulatedNetwork network;

  /** Leaves the board at rest in its first view, with D as its current and preferred sequencer. */
  void begin(FleetLayout layout) {
    beginOnSeed(SEED, layout);
  }

  /** Works like {@link #begin}, for a scenario that shows a rare bug by trying many seeds. */
  void beginOnSeed(long seed, FleetLayout layout) {
    begin(SimulatedFleet.withSeed(seed, layout), layout);
  }

  /** Works like {@link #begin}, in the format of the latest release. */
  void beginOnRelease(FleetLayout layout) {
    begin(SimulatedFleet.ofFormat12(SEED, layout), layout);
  }

  private void begin(SimulatedFleet started, FleetLayout layout) {
    fleet = started;
    network = fleet.network();
    List<ServerId> roster = fleet.serverIds().subList(layout.seeds(), layout.servers());
    board = fleet.createBoard("north-quay", roster.toArray(ServerId[]::new));
    fleet.runFor(ofMillis(1_500));
  }

  /** Ends all faults. The board must catch up everywhere, with every edit that was ever applied. */
  void recover() {
    fleet.heal();
    fleet.settle();
  }

  /** Sends an edit, and goes on sending it through any server. */
  Submission submitVia(ServerId server, String... ops) {
    return fleet.planner("ines").via(server).submit(board, ops);
  }

  /** Sends an edit once. */
  Submission attemptVia(ServerId server) {
    return fleet.planner("omar").via(server).withAttempts(1).submit(board);
  }

  Submission confirmVia(ServerId server, String... ops) {
    Submission edit = submitVia(server, ops);
    fleet.runUntil(edit::isConfirmed);
    return edit;
  }

  void confirmManyVia(ServerId server, int edits) {
    for (int i = 0; i < edits; i++) {
      confirmVia(server);
    }
  }

  Answer answerTo(Submission request) {
    fleet.runUntil(request::isAnswered);
    return request.answers().get(0);
  }

  long count(ServerId server, RarePath path) {
    return fleet.server(server).count(path);
  }

  /** Summed over the board's servers, in their current processes. */
  long count(RarePath path) {
    return board.roster().stream().mapToLong(server -> count(server, path)).sum();
  }

  /** Stops right after the turn in which the server next takes that path. */
  void runUntilNext(ServerId server, RarePath path) {
    long before = count(server, path);
    fleet.runUntil(() -> count(server, path) > before);
  }

  /** A sequencer is known from the log, so this holds before the view or pass is delivered. */
  boolean hasLoggedAsSequencer(ServerId member, ServerId sequencer) {
    return sequencer.equals(board.on(member).replica().group().sequencer());
  }

  Duration timeOf(Runnable steps) {
    long startNanos = fleet.world().nanos();
    steps.run();
    return Duration.ofNanos(fleet.world().nanos() - startNanos);
  }

  /** However long the board is left, it makes no view, and these servers turn edits away. */
  void assertStuck(ServerId... servers) {
    long views = count(VIEWS_INSTALLED);
    fleet.runFor(AGES);
    assertThat(count(VIEWS_INSTALLED)).isEqualTo(views);
    for (ServerId server : servers) {
      assertThat(answerTo(attemptVia(server))).isInstanceOf(Answer.Refused.class);
    }
  }

  List<ServerId> awaitedBy(ServerId server) {
    return board.on(server).replica().group().waitingFor();
  }
}
