package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Request.FoundCluster.Step.BEGIN_RESTORE;
import static tessera.api.Request.FoundCluster.Step.END_RESTORE;
import static tessera.node.Machines.name;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.PastRequest;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.BackupArchive;
import tessera.base.Address;
import tessera.base.ClusterId;

/** Tests that at most one cluster serves once a restored one can reach the source of its backup. */
final class SuccessionTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final List<Integer> HOLDERS = List.of(4, 5, 6);
  private static final List<Integer> OLD = List.of(1, 2, 3, 4, 5, 6);
  private static final List<Integer> NEW = List.of(11, 12, 13);
  private static final List<Integer> THIRD = List.of(21, 22, 23);
  private static final List<Address> ADDRESSES = OLD.stream().map(Machines::address).toList();
  private static final Answer FOUNDED = new Answer.Created(true);

  private final Machines machines = new Machines();
  private final long source = foundOld();

  @Test
  void anEmptyServerFindsTheOldOnesThatRunAndLeavesThemAlone() {
    machines.get(6).kill();
    NEW.forEach(number -> machines.startNamesake(NEW, number, number - 10));

    assertThat(unfencedAsSeenBy(11)).hasSize(5);

    machines.runSeconds(10);
    assertThat(machines.get(11).cluster()).isZero();
    assertServes(4);
  }

  @Test
  void theOldServersDoNotCountOnceTheyAreWiped() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);

    assertThat(unfencedAsSeenBy(1)).isEmpty();
  }

  @Test
  void aReplacementFencesThemAtOnce() {
    restoreOn(NEW, true, false);

    assertThat(unfencedAsSeenBy(11)).isEmpty();
    assertFenced(OLD);
    assertServes(11);
  }

  /** No server can tell a partition from a loss, so this is as far as that harm goes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothConfirmOnlyUntilSecondsAfterTheHealAndNoEditIsLost(boolean hasTheOldNames) {
    machines.cutOff(11, 12, 13);
    restoreOn(NEW, true, hasTheOldNames);
    machines.restart(11, 12, 13);
    machines.runSeconds(60);
    assertThat(machines.get(4).book("north", "cut-off")).isInstanceOf(Answer.Confirmed.class);
    assertServes(11);

    machines.heal();
    machines.runSeconds(10);

    assertFenced(OLD);
    assertServes(11);
    var kept = (Answer.Found) machines.get(5).ask(new Request.Read("north", OptionalLong.of(1)));
    assertThat(new String(kept.snapshot().stateJson(), UTF_8)).contains("cut-off");
    assertThat(((Report.Fleet) machines.get(11).ask(new Command.Status())).unadopted())
        .isNotEmpty()
        .allMatch(it -> it.fenced() && it.relation().equals("backup_source"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrialGivesWayUntilItIsToldToReplace(boolean hasTheOldNames) {
    machines.cutOff(11, 12, 13);
    restore(NEW, trial(), hasTheOldNames);
    assertThat(machines.get(11).book("north", "trial")).isInstanceOf(Answer.Confirmed.class);
    machines.heal();
    machines.runSeconds(10);
    assertFenced(NEW);
    assertServes(4);

    assertThat(machines.get(12).ask(new BackupRequest.Succeed(source, true, ADDRESSES)))
        .isEqualTo(FOUNDED);
    machines.runSeconds(10);

    assertFenced(OLD);
    assertServes(11);
  }

  @Test
  void theLiveClusterKeepsTheEditsOfATrialThatItAdopts() {
    machines.cutOff(11, 12, 13);
    restore(NEW, trial(), false);
    machines.get(11).book("north", "trial");
    machines.heal();
    machines.runSeconds(10);

    var adopt = new Command.AdoptServers(NEW.stream().map(Machines::name).toList(), true, true);
    assertThat(machines.get(1).ask(adopt)).isInstanceOf(Report.Adoption.class);

    machines.awaitReady(11, 12, 13);
    machines.runSeconds(10);
    assertServes(4);
    assertThat(((Report.Fleet) machines.get(1).ask(new Command.Status())).keptCopies())
        .isNotEmpty();
  }

  @Test
  void aTrialDoesNotFenceAClusterThatStartsOneServerAtATime() {
    OLD.forEach(number -> machines.get(number).kill());
    restore(NEW, trial(), false);

    for (int number : List.of(4, 5, 1, 6, 2, 3)) {
      machines.restart(number);
      machines.runSeconds(10);
      assertThat(machines.get(number).isFenced()).isFalse();
    }

    assertFenced(NEW);
    assertThat(OLD).noneMatch(number -> machines.get(number).isFenced());
    assertServes(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherServesBesideAnEditedRestoreUntilItsKindIsSaid(boolean replaces) {
    OLD.forEach(number -> machines.get(number).kill());
    restoreOn(NEW, false, false);
    assertThat(machines.get(11).book("north", "new")).isInstanceOf(Answer.Confirmed.class);
    machines.restart(11, 12, 13);

    machines.restart(1, 2, 3, 4, 5, 6);
    machines.runSeconds(15);

    assertFenced(OLD);
    assertFenced(NEW);
    machines.get(12).ask(new BackupRequest.Succeed(source, replaces, ADDRESSES, !replaces));
    machines.runSeconds(15);
    assertFenced(replaces ? OLD : NEW);
    assertServes(replaces ? 11 : 4);
  }

  @Test
  void aRestoredClustersEditCountsWhileTheServerThatTookItIsDown() {
    OLD.forEach(number -> machines.get(number).kill());
    restoreOn(NEW, false, false);
    assertThat(machines.get(11).book("north", "new")).isInstanceOf(Answer.Confirmed.class);
    machines.get(11).kill();

    machines.restart(1, 2, 3, 4, 5, 6);
    machines.runSeconds(20);

    assertFenced(OLD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "read", "label", "deletion", "retention"})
  void soDoesAnyOtherChangeButNotTheRestoresOwnRetention(String change) {
    machines.get(4).book("north", "old");
    BackupArchive archive = machines.get(1).backUp();
    OLD.forEach(number -> machines.get(number).kill());
    NEW.forEach(number -> machines.startNamesake(NEW, number, number));
    Machines.Machine first = machines.get(11);
    first.ask(new Request.FoundCluster(BEGIN_RESTORE, ClusterId.lineageOf(source)));
    first.ask(new BackupRequest.Succeed(source, false, ADDRESSES));
    machines.awaitReady(11, 12, 13);
    first.restore(archive);
    assertThat(first.ask(new BackupRequest.Retain("north", 30)))
        .isInstanceOf(Report.Retention.class);
    first.ask(new Request.FoundCluster(END_RESTORE, 0));
    machines.runSeconds(2);
    Request request =
        switch (change) {
          case "read" -> new PastRequest.AsOf("north", machines.wallMillis());
          case "label" -> new CatalogRequest.Relabel("north", Map.of("port", "Oslo"), List.of());
          case "deletion" -> new CatalogRequest.SetDeleted("north", true, false);
          default -> new Request.Retention("north", change.equals("retention") ? 90 : 0);
        };
    if (change.equals("read")) {
      assertThat(first.ask(request)).hasFieldOrProperty("hash");
    } else {
      assertThat(first.ask(request)).isInstanceOfAny(CatalogAnswer.Marks.class, Report.class);
    }
    first.kill();

    machines.restart(1, 2, 3, 4, 5, 6);
    machines.runSeconds(20);

    boolean isChange = !List.of("nothing", "read").contains(change);
    assertThat(OLD).allMatch(it -> machines.get(it).isFenced() == isChange);
  }

  @Test
  void aRestoreWithoutChangesGivesWayToADirectoryThatWorks() {
    machines.cutOff(11, 12, 13);
    begin(NEW, new BackupRequest.Succeed(source, false, ADDRESSES), 11, 12, 13);

    machines.heal();
    machines.runSeconds(15);

    assertFenced(NEW);
    assertServes(4);
  }

  @Test
  void neitherServesIfSurvivorsWithoutADirectoryHaveGoneOnSinceTheRestore() {
    SEEDS.forEach(number -> machines.get(number).kill());
    machines.cutOff(11, 12, 13);
    restoreOn(NEW, false, false);
    assertThat(machines.get(4).book("north", "cut-off")).isInstanceOf(Answer.Confirmed.class);

    machines.heal();
    machines.runSeconds(15);

    assertFenced(HOLDERS);
    assertFenced(NEW);
  }

  @Test
  void aTrialStopsNoSurvivorsWithoutADirectoryEvenOnTheirSeeds() {
    machines.cutOff(1, 2, 3);
    restore(SEEDS, trial(), false);

    machines.heal();
    machines.runSeconds(60);

    assertFenced(SEEDS);
    assertServes(4);
  }

  @Test
  void survivorsWithoutADirectoryGiveWayToARestoreThatIsNoTrial() {
    SEEDS.forEach(number -> machines.get(number).kill());
    machines.cutOff(11, 12, 13);
    restoreOn(NEW, false, false);

    machines.heal();
    machines.runSeconds(15);

    assertFenced(HOLDERS);
    assertServes(11);
  }

  @Test
  void aReplacementAlsoFencesTheSourceAfterItsDirectoryWasRecovered() {
    List.of(2, 3).forEach(number -> machines.get(number).kill());
    machines.runSeconds(10);
    var loss = new Command.AcceptLoss(List.of(name(2), name(3)), ".directory", true);
    assertThat(machines.get(1).ask(loss)).isInstanceOf(Report.class);
    machines.runSeconds(20);

    restoreOn(NEW, true, false);
    machines.runSeconds(10);

    assertFenced(HOLDERS);
  }

  @Test
  void aReplacementGivesWayToItsOwnSuccessorAtTheOldAddresses() {
    OLD.forEach(number -> machines.get(number).kill());
    restoreOn(NEW, true, false);
    long second = machines.get(11).cluster();

    restore(SEEDS, new BackupRequest.Succeed(second, true, List.of(Machines.address(11))), false);
    machines.runSeconds(10);

    assertFenced(NEW);
    assertServes(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondRestoreOfOneFileRanksTheFirstAsItsSource(boolean replaces) {
    OLD.forEach(number -> machines.get(number).kill());
    restoreOn(SEEDS, true, false);
    machines.runSeconds(5);
    machines.cutOff(21, 22, 23);
    restore(THIRD, new BackupRequest.Succeed(source, replaces, ADDRESSES, !replaces), false);

    machines.heal();
    machines.runSeconds(15);

    assertFenced(replaces ? SEEDS : THIRD);
    assertServes(replaces ? 21 : 1);
  }

  @Test
  void anotherBackupWithoutAddressesDoesNotEndTheSearch() {
    machines.cutOff(11, 12, 13);
    restoreOn(NEW, true, false);
    machines.get(11).ask(new BackupRequest.Succeed(source, false, List.of()));
    machines.runSeconds(10);

    machines.heal();
    machines.runSeconds(10);

    assertFenced(OLD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBackupOfARestoredClusterHasTheOldAddressesUnlessItIsATrial(boolean replaces) {
    OLD.forEach(number -> machines.get(number).kill());
    restore(NEW, new BackupRequest.Succeed(source, replaces, ADDRESSES, !replaces), false);

    var roll = (Report.Roll) machines.get(11).ask(new BackupRequest.ListServers());

    assertThat(roll.addresses()).hasSize(NEW.size() + (replaces ? OLD.size() : 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 12, 13})
  void oneNewDiskInTheRestoredClusterLiftsNoFence(int wiped) {
    machines.cutOff(11, 12, 13);
    restoreOn(NEW, true, false);
    machines.runSeconds(5);
    machines.heal();
    machines.runSeconds(15);

    NEW.forEach(number -> machines.get(number).kill());
    machines.startEmpty(NEW, wiped);
    machines.runSeconds(20);

    assertFenced(OLD);
  }

  @Test
  void aStandbyThatWasFoundedLongAgoReplacesAnEarlierRestoreOfTheSameFile() {
    machines.startEmpty(THIRD, 21, 22, 23);
    assertThat(machines.get(21).init()).isEqualTo(FOUNDED);
    machines.runSeconds(5);
    OLD.forEach(number -> machines.get(number).kill());
    restoreOn(SEEDS, true, false);
    machines.runSeconds(5);

    machines.get(21).ask(new Request.FoundCluster(BEGIN_RESTORE, ClusterId.lineageOf(source)));
    machines.get(21).ask(new BackupRequest.Succeed(source, true, ADDRESSES));
    machines.runSeconds(15);

    assertFenced(SEEDS);
    assertThat(machines.get(21).isFenced()).isFalse();
  }

  @Test
  void aClusterThatWasNotRestoredFromTheBackupReplacesNobody() {
    machines.startEmpty(NEW, 11, 12, 13);
    machines.get(11).init();

    assertThat(machines.get(11).ask(new BackupRequest.Succeed(source, true, ADDRESSES)))
        .isEqualTo(new Answer.Created(false));

    machines.runSeconds(10);
    assertServes(4);
  }

  private long foundOld() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(FOUNDED);
    machines.runSeconds(2);
    return machines.get(1).cluster();
  }

  private void restoreOn(List<Integer> seeds, boolean replaces, boolean hasTheOldNames) {
    restore(seeds, new BackupRequest.Succeed(source, replaces, ADDRESSES), hasTheOldNames);
  }

  private void restore(List<Integer> seeds, BackupRequest.Succeed step, boolean hasTheOldNames) {
    int[] names = seeds.stream().mapToInt(it -> hasTheOldNames ? it % 10 : it).toArray();
    begin(seeds, step, names);
    assertThat(machines.get(seeds.get(0)).create("north", names)).isEqualTo(FOUNDED);
  }

  private BackupRequest.Succeed trial() {
    return new BackupRequest.Succeed(source, false, ADDRESSES, true);
  }

  private void begin(List<Integer> seeds, BackupRequest.Succeed step, int... names) {
    for (int i = 0; i < names.length; i++) {
      machines.startNamesake(seeds, seeds.get(i), names[i]);
    }
    Machines.Machine first = machines.get(seeds.get(0));
    assertThat(first.ask(new Request.FoundCluster(BEGIN_RESTORE, ClusterId.lineageOf(source))))
        .isEqualTo(FOUNDED);
    assertThat(first.ask(step)).isEqualTo(FOUNDED);
    first.ask(new Request.FoundCluster(END_RESTORE, 0));
  }

  private List<Answer> unfencedAsSeenBy(int number) {
    return ((Answer.Batch) machines.get(number).ask(new BackupRequest.Probe(ADDRESSES))).answers();
  }

  private void assertServes(int number) {
    assertThat(machines.get(number).read("north")).isInstanceOf(Answer.Found.class);
  }

  private void assertFenced(List<Integer> numbers) {
    for (int number : numbers) {
      assertThat(machines.get(number).isFenced()).as("whether s%d is fenced", number).isTrue();
      assertThat(machines.get(number).book("north", "late")).isInstanceOf(Answer.Refused.class);
    }
  }
}
