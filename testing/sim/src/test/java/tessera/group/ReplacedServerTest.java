package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.world.RarePath.QUORUM_PROVEN;
import static tessera.sim.world.RarePath.ROSTERS_PROPOSED;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.api.Group;
import tessera.sim.world.SimulatedFolder;
import tessera.sim.world.SimulatedServer;

/** A server is started again on another machine, while its first process is only frozen. */
class ReplacedServerTest extends GroupScenario {
  @Test
  void theFirstProcessMakesNoMajorityWithAPeerThatHasRestartedSince() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer first = replace(F, false);
    restart(E);

    wakeBeside(List.of(E), first);

    assertOnlyOneSideWorks(D, E, first);
  }

  @Test
  void norDoesItIfItsSuccessorRunsOnACopyOfItsDisk() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer first = replace(F, true);
    restart(E);

    wakeBeside(List.of(E), first);

    assertOnlyOneSideWorks(D, E, first);
  }

  @Test
  void aPeerThatNeverHeardOfTheSuccessorLearnsOfItFromTheReports() {
    begin(FIVE);
    confirmVia(D);
    network.partition(List.of(G));
    SimulatedServer first = fleet.server(H).replace(false);
    network.confine(first, List.of(G));
    fleet.restart(H);
    fleet.runUntil(() -> fleet.server(H).isReady());
    confirmVia(H);

    network.heal();
    wakeBeside(List.of(F, G), first);

    assertOnlyOneSideWorks(D, G, first);
  }

  @Test
  void twoFirstProcessesMakeNoMajorityTogether() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer firstE = replace(E, false);
    restart(F);
    SimulatedServer firstF = replace(F, false);
    restart(D);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  @Test
  void norDoTheyIfASuccessorHasGoneBackToADiskFromBeforeItsReplacement() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(E).image();
    SimulatedServer firstE = replace(E, false);
    fleet.server(E).restoreDisk(before);
    restart(E);
    SimulatedServer firstF = replace(F, false);
    restart(D);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  @Test
  void oneFirstProcessMakesNoMajorityWithAnOldDisk() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    SimulatedServer first = replace(F, false);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), first);

    assertOnlyOneSideWorks(E, D, first);
  }

  /** Only D and the successor of E had logged that F was replaced. */
  @Test
  void twoFirstProcessesMakeNoQuorumWithAnOldDisk() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    SimulatedServer firstE = replace(E, false);
    SimulatedServer firstF = replace(F, false);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  /** F freezes after it has reported for the view that admits E's successor, before its flush. */
  @Test
  void norDoTheyIfTheSecondFrozeDuringTheAdmissionOfTheFirstSuccessor() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    SimulatedServer firstE = freeze(E, false);
    fleet.runUntil(() -> board.hasView(D, F));
    fleet.restart(E);
    runUntilNext(D, QUORUM_PROVEN);
    SimulatedServer firstF = freeze(F, false);
    fleet.runUntil(() -> board.hasView(D, E));
    restart(F);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  @Test
  void norDoTheyIfTheSecondCrashedThenAndRestartedWhileItWasCutOff() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    SimulatedServer firstE = freeze(E, false);
    fleet.runUntil(() -> board.hasView(D, F));
    fleet.restart(E);
    runUntilNext(D, QUORUM_PROVEN);
    SimulatedServer firstF = restartCutOffAndReplace(F);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  @Test
  void norDoTheyIfTheFirstHadRestartedWhileItWasCutOff() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    SimulatedServer firstE = restartCutOffAndReplace(E);
    SimulatedServer firstF = replace(F, false);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  /** No voter is proven, and the board must wait all the same. */
  @Test
  void norDoTheyIfTheSecondHadRestartedWhileItWasCutOff() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    SimulatedServer firstE = replace(E, false);
    SimulatedServer firstF = restartCutOffAndReplace(F);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  @Test
  void norDoTheyIfBothHadRestartedAndTheOldDiskKnowsOfTheFirstSuccessor() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer firstE = restartCutOffAndReplace(E);
    SimulatedFolder.Image between = fleet.server(D).image();
    SimulatedServer firstF = restartCutOffAndReplace(F);
    restartAloneFrom(D, between);

    wakeBeside(List.of(D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  /** No successor can register, so every mirror goes on listing the first machine of E. */
  @Test
  void norDoTheyIfTheFirstHadRestartedAndRegisteredBeforeTheDirectoryWentDown() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    List.of(D, F).forEach(other -> network.cut(E, other));
    fleet.restart(E);
    fleet.runFor(AGES);
    fleet.crash(B, C);
    SimulatedServer firstE = freeze(E, false);
    List.of(D, F).forEach(other -> network.repair(E, other));
    rejoinWithoutRegistering(E);
    SimulatedServer firstF = freeze(F, false);
    rejoinWithoutRegistering(F);
    restartAloneFrom(D, before);

    wakeBeside(List.of(D), firstE, firstF);
    fleet.runFor(AGES.multipliedBy(2));

    assertThat(answerTo(attemptVia(D))).isInstanceOf(Answer.Refused.class);
    List.of(firstE, firstF).forEach(SimulatedServer::crash);
    recover();
  }

  /** The directory cannot reach the successors, and so gives the names to the first machines. */
  @Test
  void norDoTheyIfBothHadRestartedAndHaveTheDirectoryOnTheirSide() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer firstE = restartCutOffAndReplace(E);
    SimulatedFolder.Image between = fleet.server(D).image();
    SimulatedServer firstF = restartCutOffAndReplace(F);
    restartAloneFrom(D, between);
    network.heal();

    wakeBeside(List.of(A, B, C, D), firstE, firstF);

    assertOnlyOneSideWorks(E, D, firstE, firstF);
  }

  /** Its three members see just what they see in the next test, which is why they wait there. */
  @Test
  void norDoTheyInTheDirectoryIfTheFirstHadRestartedWhileItWasCutOff() {
    begin(THREE);
    SimulatedServer firstB = restartCutOffAndReplace(B);
    SimulatedFolder.Image between = fleet.server(A).image();
    SimulatedServer firstC = replace(C, false);
    restartAloneFrom(A, between);

    wakeBeside(List.of(A), firstB, firstC);
    fleet.ask(new Command.Drain(F), B);
    fleet.runFor(AGES);

    List.of(firstB, firstC).forEach(SimulatedServer::crash);
    recover();
  }

  @Test
  void theDirectoryWaitsForADiskFromBeforeAWipeBesideARestartUntilThatIsWipedAgain() {
    goBackToBeforeAWipeAndRestart(B, A);
    fleet.runFor(AGES.multipliedBy(5));
    assertThat(fleet.directory().on(C).status()).isEqualTo(Group.Status.STALLED);
    assertThatStatusNames(B, DirectoryApp.NAME, List.of(A, B, C));

    fleet.wipe(B);

    recover();
  }

  @Test
  void soDoesABoard() {
    goBackToBeforeAWipeAndRestart(E, D);
    assertThatTheBoardWaitsForE();

    fleet.wipe(E);

    recover();
  }

  @Test
  void vouchingForTheMemberThatRestartedEndsThatWaitToo() {
    goBackToBeforeAWipeAndRestart(E, D);
    assertThatTheBoardWaitsForE();

    fleet.ask(new Command.Vouch(D, board.name(), true), A);

    confirmVia(F);
    recover();
  }

  @Test
  void aWipeEndsThatWaitWhileTheDirectoryIsDown() {
    restartDAndAnOldDiskOfEWithoutTheDirectory();
    assertThatTheBoardWaitsForE();

    fleet.wipe(E);
    fleet.restart(E);

    confirmVia(F);
    recover();
  }

  /** Only the directory can tell a server on an old disk from a machine that was replaced. */
  @Test
  void aDiskFromBeforeAWipeStaysOutWhileTheDirectoryIsDownAndSoMakesNoMajority() {
    goBackToBeforeAWipe(E);
    fleet.crash(B, C);
    fleet.restart(E);
    fleet.runFor(AGES.multipliedBy(5));
    assertThat(board.on(E).status()).isNotEqualTo(Group.Status.MEMBER);

    fleet.crash(D);
    fleet.runFor(AGES);
    assertThatTheBoardWaitsForE();

    fleet.wipe(E);
    List.of(D, E).forEach(fleet::restart);
    confirmVia(F);
    recover();
  }

  @Test
  void twoFirstProcessesThatHeedNoticesMakeNoQuorumWithAnOldDisk() {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(D).image();
    var firsts = new ArrayList<SimulatedServer>();
    for (ServerId server : List.of(E, F)) {
      SimulatedServer first = fleet.server(server).replace(false);
      first.pause();
      network.confine(first, List.of());
      restart(server);
      firsts.add(first);
    }
    restartAloneFrom(D, before);

    firsts.forEach(first -> network.confine(first, List.of(D)));
    network.join(firsts);
    firsts.forEach(SimulatedServer::resume);

    assertOnlyOneSideWorks(E, D, firsts.toArray(SimulatedServer[]::new));
  }

  @Test
  void aSuccessorThatLeftTheRosterAndCameBackAtTheSecondAttemptStillDiscountsTheFirstProcess() {
    SimulatedServer first = beginWithGInPlaceOfFrozenD();
    restart(D);
    restart(F);
    fleet.ask(new Command.Undrain(D), A);

    // D is flushed into a view that would add it, and which F and G then pass over.
    fleet.runUntil(() -> board.hasSequencer(E));
    fleet.order(new Command.Drain(G), A, 1);
    runUntilNext(E, ROSTERS_PROPOSED);
    network.partition(List.of(D, E));
    fleet.runUntil(() -> board.hasView(F, G));
    network.heal();
    network.partition(List.of(D));
    fleet.runFor(AGES);

    // D is so far away that no view change waits for its report, which would show its admission.
    network.heal();
    List.of(E, F, G).forEach(other -> network.delay(D, other, MOMENT.toNanos()));
    fleet.runUntil(() -> !board.isOn(G) && board.hasView(D, E, F));

    wakeBeside(List.of(F), first);

    assertOnlyOneSideWorks(E, F, first);
  }

  @Test
  void theFirstProcessMakesNoMajorityOfALaterRosterWithAPeerThatOnlyHeardOfThatRoster() {
    SimulatedServer first = beginWithGInPlaceOfFrozenD();
    restart(F);
    network.partition(List.of(F));
    restart(D);
    fleet.ask(new Command.Undrain(D), A);
    fleet.ask(new Command.Drain(G), A);
    fleet.runUntil(() -> !board.isOn(G) && board.roster().equals(List.of(E, F, D)));

    // F has missed both changes, and learns their outcome from the tombstone on G.
    network.partition(List.of(F, G));
    network.repair(F, G);
    fleet.runUntil(() -> board.on(F).replica().group().roster().contains(D));
    wakeBeside(List.of(F, G), first);

    assertOnlyOneSideWorks(E, F, first);
  }

  @Test
  void theFirstProcessStopsOnceItReachesAnyPeerAndItsSuccessorGoesOn() {
    begin(THREE);
    SimulatedServer first = fleet.server(F).replace(false);
    first.pause();
    network.confine(first, List.of());
    restart(F);

    network.confine(first, List.of(E));
    first.resume();
    fleet.runFor(ofSeconds(3));

    assertThat(first.lastWords()).get().asString().contains("has taken the name F");
    assertThat(fleet.server(F).lastWords()).isEmpty();
    recover();
  }

  @Test
  void theFirstProcessDoesNotDisplaceASuccessorThatIsOutOfReach() {
    begin(THREE);
    SimulatedServer first = fleet.server(F).replace(false);
    first.pause();
    restart(F);
    restart(E);

    network.partition(List.of(E));
    network.confine(first, List.of(E));
    first.resume();
    fleet.runFor(ofSeconds(3));
    assertThat(first.isUp()).isFalse();

    network.heal();
    fleet.crash(D);
    confirmVia(E);
  }

  @Test
  void aSecondServerThatReachesOnlyASeedWhichNeverMetTheFirstIsTurnedAway() {
    begin(THREE);
    SimulatedServer first = fleet.server(F).replace(false);
    List<ServerId> allButA = fleet.serverIds().stream().filter(id -> !id.equals(A)).toList();
    network.confine(first, allButA.stream().filter(id -> !id.equals(F)).toList());
    allButA.stream().filter(id -> !id.equals(F)).forEach(id -> network.cut(F, id));
    fleet.restart(A);
    fleet.runFor(AGES);

    fleet.restart(F);
    fleet.runUntil(() -> fleet.server(F).lastWords().isPresent() || !first.isUp());

    assertThat(first.lastWords()).isEmpty();
    assertThat(fleet.server(F).lastWords()).get().asString().contains("named F is running");
  }

  @Test
  void aServerGetsBackTheLinkThatASecondWithItsNameTookWhileItWasOutOfReach() {
    begin(THREE);
    SimulatedServer first = replace(F, false);
    restart(E);
    wakeBeside(List.of(E), first);
    fleet.runFor(AGES);
    first.crash();

    network.heal();
    fleet.runFor(AGES);
    fleet.crash(D);

    confirmVia(E);
    recover();
  }

  @Test
  void aSuccessorThatHasYetToRegisterGetsBackTheLinksThatTheFirstProcessTook() {
    begin(THREE);
    List<ServerId> others = fleet.serverIds().stream().filter(id -> !id.equals(F)).toList();
    SimulatedServer first = fleet.server(F).replace(true);
    network.confine(first, List.of());
    fleet.restart(F);
    fleet.runUntil(() -> board.hasView(D, E, F));

    // The directory still lists the first process, so its peers take it back at once.
    fleet.pause(F);
    network.confine(first, others);
    fleet.runFor(ofSeconds(2));
    first.crash();
    fleet.resume(F);

    recover();
  }

  @Test
  void aMemberThatWakesDoesNotAdmitALogThatWasWipedWhileItSlept() {
    begin(FIVE);
    fleet.wipe(H);
    fleet.restart(H);
    fleet.runUntil(() -> board.isOn(H) && board.on(H).view().number() > 0);
    network.partition(List.of(E));
    attemptVia(E); // A client that waits makes E propose sooner.
    fleet.runFor(ofMillis(20));
    fleet.pause(E);
    fleet.wipe(H);
    fleet.restart(H);
    fleet.runUntil(() -> board.hasView(D, F, G, H));

    // E finds that its sequencer has restarted, and proposes before it misses the others.
    fleet.pause(F, G, H);
    network.repair(D, E);
    fleet.restart(D);
    fleet.runFor(ofSeconds(2));
    fleet.resume(E);
    fleet.runFor(ofSeconds(2));
    fleet.wipe(F, G);

    recover();
  }

  @Test
  void aFirstProcessThatWakesAsAnotherDiskIsLostDoesNotStopTheBoard() {
    wakeAndEndTheFirstProcessOfF();
    fleet.wipe(D);
    network.heal();
    fleet.restart(D);
    fleet.runFor(AGES.multipliedBy(5));

    assertThat(answerTo(attemptVia(E))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aFirstProcessThatWakesAsAnotherMemberRestartsDoesNotStopTheBoard() {
    wakeAndEndTheFirstProcessOfF();
    fleet.restart(D);
    network.heal();
    fleet.runFor(AGES.multipliedBy(5));

    assertThat(answerTo(attemptVia(E))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aFirstMachineThatHasRestartedIsNotTakenBackBeforeItHasRegistered() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer first = restartCutOffAndReplace(F);
    restart(D);
    restart(E);

    wakeBeside(List.of(D, E), first);
    fleet.runFor(AGES);
    first.crash();
    fleet.restart(D);

    recover();
  }

  @Test
  void aFirstProcessThatEndsSoonAfterItWakesIsNotTakenBack() {
    SimulatedServer first = letCBackBeforeItsSuccessorRegisters();
    fleet.runUntil(() -> fleet.directory().on(B).replica().group().supplanted().contains(C));

    first.crash();
    fleet.runFor(ofSeconds(2));
    fleet.restart(A);
    fleet.resume(C);

    recover();
  }

  /** Such a view would supplant any other process of that name, which may be the one that runs. */
  @Test
  void anEmptyLogThatFallsSilentAsItIsProposedIsNotNamed() {
    begin(THREE);
    fleet.wipe(F);
    fleet.runUntil(() -> board.hasView(D, E));
    fleet.restart(F);
    runUntilNext(board.sequencer().orElseThrow(), VIEWS_PROPOSED);

    fleet.pause(F);
    fleet.runFor(ofSeconds(2));

    assertThat(board.hasView(D, E)).isTrue();
    fleet.resume(F);
    recover();
  }

  @Test
  void theGroupGoesOnWithASuccessorWhoseReportIsAlwaysLast() {
    keepCOutBeforeItsSuccessorRegisters().crash();
    List.of(A, B).forEach(other -> network.delay(C, other, MOMENT.toNanos()));

    fleet.resume(C);

    fleet.runUntil(() -> fleet.server(C).isReady() && fleet.directory().hasView(A, B, C));
  }

  @Test
  void aDiskFromBeforeAWipeRejoinsThoughItSyncsSlowly() {
    goBackToBeforeAWipe(F);
    fleet.server(F).disk().slowDown(ofMillis(1300).toNanos());

    fleet.restart(F);

    assertThatFRejoinsForGood();
  }

  @Test
  void aDiskFromBeforeAWipeRejoinsThoughAllItsAnswersAreLate() {
    goBackToBeforeAWipe(F);
    fleet.crash(B, C);
    fleet.restart(F);
    fleet.runFor(AGES);
    // F waits to register while its delay grows, too slowly for it to be suspected.
    for (int millis = 20; millis <= 1100; millis += 20) {
      network.delay(F, D, ofMillis(millis).toNanos());
      network.delay(F, E, ofMillis(millis).toNanos());
      fleet.runFor(ofMillis(200));
    }

    List.of(B, C).forEach(fleet::restart);

    assertThatFRejoinsForGood();
  }

  /** Only the directory takes in an empty server at a new address before that has registered. */
  @Test
  void aFirstProcessWhoseSuccessorNeverRegisteredComesBackOnceItRestarts() {
    SimulatedServer first = keepCOutBeforeItsSuccessorRegisters();
    fleet.crash(C);

    first.crash();
    first.start();
    fleet.runFor(AGES);
    fleet.crash(A);
    fleet.runFor(AGES);

    assertThat(fleet.directory().on(B).status()).isEqualTo(Group.Status.MEMBER);
  }

  @Test
  void aProcessWhoseSuccessorHasEndedComesBackByItself() {
    SimulatedServer first = keepCOutBeforeItsSuccessorRegisters();
    fleet.crash(C);

    fleet.runFor(AGES.multipliedBy(2));
    fleet.crash(A);
    fleet.runFor(AGES);

    assertThat(first.isUp()).isTrue();
    assertThat(fleet.directory().on(B).status()).isEqualTo(Group.Status.MEMBER);
  }

  @Test
  void aFirstProcessThatWasKeptOutAndEndsAsAnotherDiskIsLostDoesNotStopTheGroup() {
    keepCOutBeforeItsSuccessorRegisters().crash();
    fleet.wipe(A);
    fleet.restart(A);
    fleet.resume(C);
    fleet.runFor(AGES.multipliedBy(5));

    assertThat(fleet.directory().on(B).status()).isEqualTo(Group.Status.MEMBER);
    recover();
  }

  @Test
  void aFirstProcessThatWasKeptOutAndEndsAsAnotherMemberRestartsDoesNotStopTheGroup() {
    keepCOutBeforeItsSuccessorRegisters().crash();
    fleet.restart(A);
    fleet.resume(C);
    fleet.runFor(AGES.multipliedBy(5));

    assertThat(fleet.directory().on(B).status()).isEqualTo(Group.Status.MEMBER);
    recover();
  }

  private SimulatedServer keepCOutBeforeItsSuccessorRegisters() {
    SimulatedServer first = letCBackBeforeItsSuccessorRegisters();
    Member successor =
        fleet.directory().on(B).view().members().stream()
            .filter(each -> each.server().equals(C))
            .findAny()
            .orElseThrow();
    fleet.runFor(AGES);
    assertThat(fleet.directory().on(B).replica().group().supplanted()).containsExactly(C);
    assertThat(fleet.directory().on(B).view().members())
        .allMatch(member -> !member.server().equals(C) || member.equals(successor));
    return first;
  }

  /** Leaves the successor paused, and returns the first machine. */
  private SimulatedServer letCBackBeforeItsSuccessorRegisters() {
    begin(THREE);
    SimulatedServer first = fleet.server(C).replace(false);
    network.confine(first, List.of());
    fleet.restart(C);
    fleet.runUntil(() -> fleet.directory().hasView(A, B, C));

    fleet.pause(C);
    network.confine(first, fleet.serverIds().stream().filter(id -> !id.equals(C)).toList());
    return first;
  }

  private void wakeAndEndTheFirstProcessOfF() {
    begin(THREE);
    confirmVia(D);
    SimulatedServer first = replace(F, false);
    restart(D);
    restart(E);

    wakeBeside(List.of(D, E), first);
    fleet.runFor(AGES);
    first.crash();
  }

  private void assertThatTheBoardWaitsForE() {
    fleet.runFor(AGES);
    assertStuck(F);
    assertThatStatusNames(E, board.name(), List.of(D, E, F));
  }

  private void assertThatStatusNames(ServerId supplanted, String stalled, List<ServerId> roster) {
    var status = (Report.Fleet) fleet.ask(new Command.Status(), roster.get(2));
    assertThat(status.troubles())
        .contains(new Report.Trouble(stalled, "supplanted", roster, List.of(supplanted.name())));
  }

  private void assertThatFRejoinsForGood() {
    fleet.runFor(ofSeconds(60));
    assertThat(board.hasView(D, E, F)).isTrue();
    long view = board.on(D).view().number();
    fleet.runFor(AGES);
    assertThat(board.on(D).view().number()).isEqualTo(view);
  }

  private void goBackToBeforeAWipeAndRestart(ServerId wiped, ServerId restarted) {
    goBackToBeforeAWipe(wiped);
    fleet.restart(wiped);
    fleet.restart(restarted);
  }

  private void restartDAndAnOldDiskOfEWithoutTheDirectory() {
    goBackToBeforeAWipe(E);
    fleet.crash(B, C);
    List.of(D, E).forEach(fleet::restart);
    fleet.runFor(AGES.multipliedBy(5));
  }

  private void goBackToBeforeAWipe(ServerId wiped) {
    begin(THREE);
    confirmVia(D);
    SimulatedFolder.Image before = fleet.server(wiped).image();
    fleet.wipe(wiped);
    restart(wiped);

    fleet.server(wiped).restoreDisk(before);
  }

  private SimulatedServer restartCutOffAndReplace(ServerId server) {
    network.partition(List.of(server));
    fleet.restart(server);
    fleet.runFor(AGES);
    SimulatedServer first = freeze(server, false);
    network.heal();
    network.confine(first, List.of());
    restart(server);
    return first;
  }

  private SimulatedServer beginWithGInPlaceOfFrozenD() {
    begin(THREE);
    SimulatedServer spare = fleet.addServer();
    fleet.runUntil(() -> spare.isReady());
    confirmVia(D);
    SimulatedServer first = freeze(D, false);
    fleet.ask(new Command.Drain(D), A);
    fleet.runUntil(() -> board.hasView(E, F, G) && !board.roster().contains(D));
    return first;
  }

  /** Returns the frozen machine, which will not listen when it is told to stop. */
  private SimulatedServer freeze(ServerId server, boolean copiesDisk) {
    SimulatedServer first = fleet.server(server).replace(copiesDisk);
    first.ignoreNotices();
    first.pause();
    network.confine(first, List.of());
    return first;
  }

  private SimulatedServer replace(ServerId server, boolean copiesDisk) {
    SimulatedServer first = freeze(server, copiesDisk);
    restart(server);
    return first;
  }

  private void restart(ServerId server) {
    fleet.restart(server);
    fleet.runUntil(() -> fleet.server(server).isReady());
    confirmVia(server);
    fleet.runFor(ofSeconds(2));
  }

  private void rejoinWithoutRegistering(ServerId server) {
    fleet.runFor(AGES);
    fleet.restart(server);
    fleet.runUntil(() -> board.hasView(D, E, F));
    confirmVia(D);
    fleet.runFor(ofSeconds(2));
  }

  private void restartAloneFrom(ServerId server, SimulatedFolder.Image image) {
    network.partition(List.of(server));
    fleet.server(server).restoreDisk(image);
    fleet.restart(server);
  }

  private void wakeBeside(List<ServerId> side, SimulatedServer... machines) {
    network.partition(side);
    for (SimulatedServer machine : machines) {
      machine.ignoreNotices();
      network.confine(machine, side);
      machine.resume();
    }
    network.join(List.of(machines));
  }

  private void assertOnlyOneSideWorks(
      ServerId working, ServerId stalled, SimulatedServer... machines) {
    confirmVia(working);
    fleet.runFor(AGES);
    assertThat(answerTo(attemptVia(stalled))).isInstanceOf(Answer.Refused.class);

    List.of(machines).forEach(SimulatedServer::crash);
    recover();
  }
}
