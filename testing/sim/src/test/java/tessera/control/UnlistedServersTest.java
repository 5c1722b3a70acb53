package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Request;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;

/** Tests a recovered directory that may have lost the record of whole servers. */
final class UnlistedServersTest extends TwoDirectoriesScenario {
  @BeforeEach
  void found() {
    beginUnchecked(FleetLayout.of(3));
    fleet.leaveRecoveriesOpen();
    fleet.runFor(NOTICED);
  }

  @Test
  void aBoardOnServersThatTheSurvivorNeverKnewIsNeitherDeniedNorMadeAgain() {
    forgetNorthAndItsServers();

    assertThat(read("north")).isInstanceOf(Answer.Refused.class);
    var again =
        new Request.CreateBoard("north", "berth-plan", 3, "", List.of(), "{}".getBytes(UTF_8));
    assertThat(ask(again, C)).isInstanceOf(Answer.Refused.class);
    assertThat(status(C).awaited()).containsExactly(Directory.UNLISTED);

    fleet.restart(D, E, F);
    fleet.runFor(AGES);
    assertThat(read("north")).isInstanceOf(Answer.Found.class);
  }

  @Test
  void theOperatorsWordEndsTheWaitWhichDoesNotHinderABackup() {
    forgetNorthAndItsServers();
    assertThat(ask(new BackupRequest.ListBoards(""), C)).isInstanceOf(Answer.Listing.class);

    order(new Command.Remove(Directory.UNLISTED), C);

    assertThat(read("south")).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void neitherServesIfThatWordWasFalseAndTheNameWasEditedOnBothSides() {
    forgetNorthAndItsServers();
    order(new Command.Remove(Directory.UNLISTED), C);
    fleet.network().partition(List.of(D, E, F));
    fleet.restart(D, E, F);
    var again =
        new Request.CreateBoard("north", "berth-plan", 3, "", List.of(), "{}".getBytes(UTF_8));
    await(() -> ask(again, C) instanceof Answer.Created);
    fleet.runFor(NOTICED);
    confirm("old board", D);
    confirm("new board", C);

    fleet.network().heal();
    fleet.runFor(AGES);

    assertNeitherServes();
    adopt(List.of(D, E, F), C);
    assertThat(stateVia(D)).contains("new board");
  }

  @Test
  void thatWordCanBeGivenAtOnce() {
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    order(new Command.Remove(Directory.UNLISTED), C);

    fleet.runFor(AGES);
    assertThat(read("south")).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void survivorsThatWereInEveryMajorityNeedNoSuchWord() {
    fleet.wipe(A);
    fleet.restart(B, C);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A), DirectoryApp.NAME, true), C);
    fleet.runFor(AGES);

    assertThat(read("south")).isInstanceOf(Answer.Invalid.class);
  }

  /** The survivor has no record of G either, and so does not wait for it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWaitOutlastsTheServerThatTookTheCommand(boolean survivorRestarts) {
    fleet.crash(C);
    Stream.generate(fleet::addServer).limit(4).toList().forEach(server -> await(server::isReady));
    fleet.crash(G);
    fleet.createBoard("north", D, E, F);
    fleet.crash(D, E, F);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C, G);
    fleet.runFor(NOTICED);

    fleet.order(new Command.AcceptLoss(List.of(A, B, D, E, F), DirectoryApp.NAME, true), G, 1);
    fleet.runUntil(() -> fleet.server(C).identity().clusterId().generation() > 0);
    fleet.crash(G);
    if (survivorRestarts) {
      fleet.runUntil(() -> fleet.server(C).directory().eraNumber() > 0);
      fleet.restart(C);
      fleet.runFor(NOTICED);
      vouchFor(C);
    }
    fleet.runFor(AGES);

    assertThat(status(C).awaited()).contains(Directory.UNLISTED);
    assertThat(read("north")).isInstanceOf(Answer.Refused.class);
  }

  private void forgetNorthAndItsServers() {
    fleet.crash(C);
    Stream.generate(fleet::addServer).limit(3).toList().forEach(server -> await(server::isReady));
    fleet.createBoard("north", D, E, F);
    fleet.runFor(NOTICED);
    fleet.crash(D, E, F);
    fleet.wipeDirectoryExcept(C);
    fleet.restart(C);
    fleet.runFor(NOTICED);
    order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
    fleet.restart(A, B);
    fleet.runFor(AGES);
  }

  private Answer read(String board) {
    return ask(new Request.Read(board, OptionalLong.empty()), C);
  }
}
