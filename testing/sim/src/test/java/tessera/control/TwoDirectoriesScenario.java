package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;

/** The shared steps of tests in which servers of two directories meet. */
abstract class TwoDirectoriesScenario extends TwoSidesScenario {
  private int probes;

  void confirm(String berth, ServerId via) {
    assertThat(add(berth, via))
        .as("%s through %s", berth, via)
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** Recovers the directory on this side, and then the board. */
  void goOnWithout(List<ServerId> lost, ServerId via) {
    order(new Command.AcceptLoss(lost, DirectoryApp.NAME, true), via);
    order(new Command.AcceptLoss(lost, "north", true), via);
    fleet.runFor(NOTICED);
  }

  void vouchFor(ServerId... servers) {
    for (ServerId server : servers) {
      order(new Command.Vouch(server, Command.ALL_BOARDS, true), server);
    }
    fleet.runFor(NOTICED);
  }

  void adopt(List<ServerId> servers, ServerId via) {
    order(new Command.AdoptServers(servers, false, true), via);
    fleet.runFor(AGES);
  }

  List<ServerId> allBut(ServerId... servers) {
    return fleet.serverIds().stream().filter(id -> !List.of(servers).contains(id)).toList();
  }

  /** Reads whatever that server's side has, which a fence allows. */
  String stateAtLeast(ServerId via) {
    Answer answer = ask(new Request.Read("north", OptionalLong.of(0)), via);
    assertThat(answer).as("through %s", via).isInstanceOf(Answer.Found.class);
    return new String(((Answer.Found) answer).snapshot().stateJson(), UTF_8);
  }

  boolean isFenced(ServerId server) {
    return fleet.server(server).metric("fenced") == 1;
  }

  /** Asserts that these servers run, refuse clients, and have set nothing aside. */
  void assertFenced(List<ServerId> servers) {
    for (ServerId via : servers) {
      var read = new Request.Read("north", OptionalLong.empty());
      assertThat(List.of(ask(read, via), add("refused " + ++probes, via)))
          .as("the answers of %s", via)
          .allMatch(it -> it instanceof Answer.Refused no && no.message().contains("is fenced"));
      assertThat(fleet.server(via).isReady()).isFalse();
      assertThat(fleet.server(via).metric("set_aside_lost_copies")).isZero();
    }
  }

  /** Asserts that these servers show the berths, and that all others that run are fenced. */
  void assertOnlyTheseServe(List<ServerId> side, String... berths) {
    side.forEach(via -> assertThat(stateVia(via)).as("through %s", via).contains(berths));
    assertFenced(
        fleet.serverIds().stream()
            .filter(id -> !side.contains(id) && fleet.server(id).isUp())
            .toList());
  }

  /** Asserts that every server that runs is fenced. */
  void assertNeitherServes() {
    assertOnlyTheseServe(List.of());
  }

  /** Asserts that all servers follow one directory again, and which edits its board has. */
  void assertReunitedWith(String... berths) {
    assertNorthGoesOnWith(berths);
    assertThat(fleet.servers()).map(server -> server.identity().cluster()).containsOnly(anyId());
    assertThat(status(fleet.serverIds().get(0)))
        .satisfies(status -> assertThat(status.fenced()).isEmpty())
        .satisfies(status -> assertThat(status.unadopted()).isEmpty());
  }

  private long anyId() {
    return fleet.servers().get(0).identity().cluster();
  }
}
