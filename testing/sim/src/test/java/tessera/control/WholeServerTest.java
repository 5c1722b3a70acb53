package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.FleetJson;
import tessera.api.Presence;
import tessera.api.Reply;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.MetricValues;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/** Tests that any lane answers for its whole server. A, B and C have two boards on each lane. */
final class WholeServerTest extends FleetScenario {
  private static final Duration NOTICED = Duration.ofSeconds(3);

  private final List<Event> events = new ArrayList<>();
  private final List<Service.Watch> watches = new ArrayList<>();
  private List<SimulatedBoard> boards = List.of();

  @BeforeEach
  void begin() {
    fleet = SimulatedFleet.withSeed(1, FleetLayout.of(4).withLanes(3));
    fleet.foundCluster();
    boards = IntStream.range(0, 6).mapToObj(i -> fleet.createBoard("b" + i, A, B, C)).toList();
    boards.forEach(board -> confirm(board, A));
    fleet.runFor(NOTICED);
    assertThat(boards).map(board -> board.lanes().get(0).lane()).contains(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void replicasAndMetricsCoverEveryLane(int lane) {
    List<Service.ReplicaInfo> replicas = on(A, lane, Service::replicas);
    MetricValues metrics = on(A, lane, Service::metrics);

    assertThat(replicas)
        .map(Service.ReplicaInfo::board)
        .containsExactlyInAnyOrderElementsOf(names());
    assertThat(metrics.value("replicas")).as("with the directory").isEqualTo(7);
    assertThat(metrics.value("ready")).isOne();
    assertThat(metrics.value("peers")).isBetween(2L, 3L);
    assertThat(metrics.histograms())
        .filteredOn(it -> it.name().equals("edit_duration_seconds"))
        .map(it -> Arrays.stream(it.counts()).sum())
        .containsExactly(6L);
  }

  @Test
  void aServerIsNotReadyWhileOneLaneHasYetToCatchUp() {
    SimulatedBoard stuck = boardOnSecondLaneOf(D);
    fleet.crash(B);
    fleet.server(D).wipeLane(1);
    fleet.restart(D);
    fleet.runUntil(() -> fleet.server(D).directory().cluster() != 0);
    fleet.runFor(NOTICED);

    assertThat(this.<Boolean>on(D, 2, Service::readiness)).isFalse();
    assertThat(fleet.server(D).node(2).service().isReady()).isTrue();

    fleet.restart(B);
    fleet.runUntil(stuck::isCaughtUp);
    fleet.runFor(NOTICED);
    assertThat(this.<Boolean>on(D, 2, Service::readiness)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLocalWatchFindsItsLaneAndEndsWhenItIsCancelled(int lane) {
    boards.forEach(it -> assertThat(watchLocally(it, B, lane)).isEqualTo(new Answer.Watching()));
    boards.forEach(board -> confirm(board, A));
    fleet.runFor(NOTICED);
    fleet.server(B).inNextTurn(lane, () -> watches.forEach(Service.Watch::cancel));
    fleet.runFor(NOTICED);
    boards.forEach(board -> confirm(board, A));
    fleet.runFor(NOTICED);

    assertThat(events)
        .filteredOn(Event.Edit.class::isInstance)
        .map(Event::board)
        .containsExactlyInAnyOrderElementsOf(names());
    assertThat(watchLocally(boards.get(0), D, lane))
        .asString()
        .contains("NOT_A_REPLICA", "[A, B, C]");
  }

  @Test
  void aServerThatIsCutOffFromTheKeepersShowsTheReplicasOfEveryLane() {
    FleetLayout layout = FleetLayout.of(5).withLanes(3);
    fleet = SimulatedFleet.withSeed(2, layout.with(layout.fleet().withKeepers(1)));
    ServerId leaf = SimulatedFleet.E;
    boards = IntStream.range(0, 3).mapToObj(i -> fleet.createBoard("b" + i, leaf, A, B)).toList();
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(leaf));
    fleet.runFor(NOTICED);

    assertThat(fleet.server(leaf).directory().isWhole()).isFalse();
    for (SimulatedBoard board : boards) {
      Answer sample =
          on(leaf, 0, (it, then) -> it.sample(board.name(), OptionalLong.empty(), then));
      assertThat(sample).isInstanceOf(Answer.Found.class);
      assertThat(watchLocally(board, leaf, 1)).isEqualTo(new Answer.Watching());
      assertThat(submit(new Request.Read(board.name(), OptionalLong.of(0)), leaf, 1).answer())
          .isInstanceOf(Answer.Found.class);
    }
  }

  @Test
  void aHintNeverNamesTheServerThatGivesIt() {
    for (SimulatedBoard board : boards) {
      var read = new Request.Read(board.name(), OptionalLong.empty());
      Reply reply = submit(read, board.sequencer().orElseThrow().host(), 1);

      assertThat(reply.answer()).isInstanceOf(Answer.Found.class);
      assertThat(reply.sooner()).isNull();
    }
  }

  @Test
  void everyLaneGivesTheSameReasonWhyItCannotTellThatABoardIsMissing() {
    fleet.crash(B, C);
    fleet.runFor(NOTICED);
    var read = new Request.Read("none", OptionalLong.empty());

    assertThat(submit(read, A, 1).answer())
        .isInstanceOf(Answer.Refused.class)
        .isEqualTo(submit(read, A, 0).answer());
  }

  @Test
  void listingsShowTheFailureOfASequencerThatOnlyOneLaneHasNoticed() {
    List<SimulatedBoard> led =
        IntStream.range(0, 3).mapToObj(i -> fleet.createBoard("d" + i, D, B, C)).toList();
    SimulatedBoard kept =
        led.stream()
            .filter(it -> it.lanes().stream().allMatch(id -> id.lane() > 0))
            .findAny()
            .orElseThrow();
    led.stream()
        .filter(it -> !it.equals(kept))
        .forEach(it -> order(new Command.Delete(it.name()), A));
    fleet.runFor(Duration.ofMinutes(1));
    fleet.crash(D);
    fleet.runFor(NOTICED);

    Iterator<Map<String, List<ServerId>>> placement =
        on(B, 0, (it, then) -> it.placement(then, unused -> {}));
    List<Service.ServerInfo> servers = on(B, 0, (it, then) -> it.servers(then, unused -> {}));

    assertThat(placement.next().get(kept.name()))
        .first()
        .isEqualTo(kept.on(B).replica().group().sequencer());
    assertThat(servers)
        .filteredOn(it -> it.id().equals(D))
        .map(Service.ServerInfo::status)
        .containsExactly("down");
  }

  @Test
  void presencePassesBetweenLanes() {
    var heard = new ArrayList<Presence>();
    for (String board : names()) {
      var cursor = new Presence(board, "ines", "c", new byte[] {'1'});
      fleet.server(A).inNextTurn(1, () -> serviceOf(A, 1).join(board, heard::add));
      fleet.runFor(NOTICED);
      fleet.server(A).inNextTurn(0, () -> serviceOf(A, 0).join(board, it -> {}).announce(cursor));
    }
    fleet.runFor(NOTICED);

    assertThat(heard).map(Presence::board).hasSameElementsAs(names());
  }

  @Test
  void aServerThatIsToldToStopFirstPassesOnTheTokensOfEveryLane() {
    var led = new ArrayList<SimulatedBoard>(boards);
    fleet.server(A).terminate(0, () -> led.removeIf(it -> isLedBy(it, B) || isLedBy(it, C)));
    fleet.runUntil(() -> !fleet.server(A).isUp());

    assertThat(led).isEmpty();
  }

  @Test
  void reportsSpeakOfServers() {
    fleet.crash(B, C);
    fleet.runFor(NOTICED);

    var status = (Report.Fleet) submit(new Command.Status(), A, 2).answer();
    var described = (Report) submit(new Command.Describe("b1"), A, 1).answer();

    assertThat(status.servers()).map(Report.Server::name).containsExactly(A, B, C, D);
    assertThat(status.silent()).containsExactly(B, C);
    assertThat(status.troubles())
        .hasSize(7)
        .allMatch(it -> it.waitingFor().equals(List.of("B", "C")));
    for (Report report : List.of(status, described)) {
      assertThat(FleetJson.forClient(report))
          .asString()
          .doesNotContain(A.withLane(1).name(), A.withLane(2).name());
    }
  }

  @Test
  void vouchingForAServerCoversEveryLane() {
    fleet.crash(C);
    fleet.runFor(NOTICED);
    fleet.restart(A, B);
    fleet.runFor(NOTICED);

    var report = (Report.Rescue) ask(new Command.Vouch(A, Command.ALL_BOARDS, true), A);
    order(new Command.Vouch(B, Command.ALL_BOARDS, true), A);

    assertThat(report.boards()).containsAll(names());
    boards.forEach(board -> confirm(board, A));
  }

  private SimulatedBoard boardOnSecondLaneOf(ServerId server) {
    return IntStream.range(0, 3)
        .mapToObj(i -> fleet.createBoard("more" + i, server, B, C))
        .filter(board -> board.lanes().contains(server.withLane(1)))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isLedBy(SimulatedBoard board, ServerId server) {
    return board.on(server).replica().group().isSequencer();
  }

  private List<String> names() {
    return boards.stream().map(SimulatedBoard::name).toList();
  }

  private Answer watchLocally(SimulatedBoard board, ServerId server, int lane) {
    OptionalLong none = OptionalLong.empty();
    return this.<Reply>on(
            server,
            lane,
            (it, then) -> watches.add(it.watch(board.name(), none, true, then, events::add)))
        .answer();
  }

  private Reply submit(Request request, ServerId server, int lane) {
    return on(server, lane, (it, then) -> it.submit(request, 5_000, then));
  }

  private <T> T on(ServerId server, int lane, BiConsumer<Service, Consumer<T>> question) {
    var answers = new ArrayList<T>();
    fleet
        .server(server)
        .inNextTurn(lane, () -> question.accept(serviceOf(server, lane), answers::add));
    fleet.runUntil(() -> !answers.isEmpty());
    return answers.get(0);
  }

  private Service serviceOf(ServerId server, int lane) {
    return fleet.server(server).node(lane).service();
  }
}
