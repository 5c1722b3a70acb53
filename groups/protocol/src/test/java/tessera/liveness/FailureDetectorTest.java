package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.liveness.Liveness.Verdict.ALIVE;
import static tessera.liveness.Liveness.Verdict.GONE;
import static tessera.liveness.Liveness.Verdict.SUSPECTED;
import static tessera.liveness.Liveness.Verdict.UNKNOWN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.link.TestNetwork;
import tessera.link.TestServer;
import tessera.liveness.Liveness.Verdict;

/** Tests the failure detector over a simulated network. A round trip takes 1 ms here. */
final class FailureDetectorTest {
  private final TestNetwork network = new TestNetwork(1);
  private final MonitoringServer a = new MonitoringServer(network, "a");
  private final MonitoringServer b = new MonitoringServer(network, "b");

  @Test
  void aServerIsAliveOneRoundTripAfterItIsMonitoredThoughItDoesNotMonitorBack() {
    a.server.links.greet(b.server.address);
    network.runMillis(100);

    a.detector.monitor(b.id);
    assertThat(a.verdict(b)).isEqualTo(UNKNOWN);
    assertThat(a.told).as("listeners are not called from monitor").isEmpty();
    network.runUntil(() -> a.verdict(b) == ALIVE, 1);

    network.runMillis(10_000);
    assertThat(a.verdictsOn(b)).containsOnly(ALIVE);
    assertThat(b.verdict(a)).isEqualTo(UNKNOWN);
  }

  @Test
  void aSilentServerThatNobodyMonitorsIsRarelyProbedUntilSomebodyDoes() {
    a.server.links.greet(b.server.address);
    network.runMillis(100);
    network.loss = 1;
    network.sent.clear();

    a.server.send(b.server, 0, new byte[1]);
    network.runMillis(10_000);
    assertThat(network.sent).hasSizeLessThan(15);

    network.loss = 0;
    a.detector.monitor(b.id);
    network.runUntil(() -> b.server.received.size() == 1, 5);
  }

  @Test
  void whateverIsSentToAServerThatHasLongBeenSilentNeedsTheNetworksConsent() {
    a.server.links.greet(b.server.address);
    a.detector.monitor(b.id);
    network.admitsProbes = false;
    network.runMillis(10_000);
    assertThat(a.verdictsOn(b)).containsOnly(ALIVE);

    network.loss = 1;
    a.server.send(b.server, 0, new byte[1]);
    network.runMillis(3_000);
    network.sent.clear();
    network.runMillis(10_000);
    assertThat(network.sent).isEmpty();

    network.loss = 0;
    network.admitsProbes = true;
    network.runUntil(() -> a.verdict(b) == ALIVE && b.server.received.size() == 1, 5_000);
  }

  @Test
  void soDoesWhatIsSentToOneThatIsMonitoredBrieflyAgainAndAgain() {
    a.server.links.greet(b.server.address);
    network.runMillis(100);
    network.loss = 1;
    network.admitsProbes = false;

    for (int round = 0; round < 5; round++) {
      network.sent.clear();
      a.detector.monitor(b.id);
      network.runMillis(1_000);
      a.detector.release(b.id);
      network.runMillis(3_000);
    }

    assertThat(network.sent).isEmpty();
  }

  @Test
  void andAllButTheFirstHellosToOneThatHasNeverAnswered() {
    network.loss = 1;
    network.admitsProbes = false;

    a.detector.monitor(b.id);
    network.runMillis(10_000);

    assertThat(network.sent).hasSize(3);
  }

  @Test
  void aLinkThatLooksAliveButDropsLargeDatagramsCarriesMessagesInSmallerOnes() {
    a.server.links.greet(b.server.address);
    a.detector.monitor(b.id);
    b.detector.monitor(a.id);
    network.runMillis(1_000);

    network.blocked = datagram -> datagram.bytes().length > 1_232;
    for (int i = 0; i < 100; i++) {
      a.server.send(b.server, 0, new byte[2_000]);
    }

    network.runUntil(() -> b.server.received.size() == 100, 1_000);

    a.detector.release(b.id);
    b.detector.release(a.id);
    network.runMillis(10_000);
    network.sent.clear();
    a.server.send(b.server, 0, new byte[20_000]);
    network.runUntil(() -> b.server.received.size() == 101, 1_000);
    assertThat(network.sent).as("after dormancy").noneMatch(network.blocked);
  }

  @Test
  void aServerThatStopsMonitoringAnotherStopsComplainingOfIt() {
    var c = new MonitoringServer(network, "c");
    List<MonitoringServer> all = List.of(a, b, c);
    all.forEach(one -> all.forEach(other -> one.server.links.greet(other.server.address)));
    network.runMillis(100);
    all.forEach(one -> all.forEach(other -> one.detector.monitor(other.id)));
    network.blocked = datagram -> datagram.isTo(b.server) && datagram.bytes().length > 1_000;
    a.server.send(b.server, 0, new byte[100_000]);
    c.server.send(b.server, 0, new byte[100_000]);
    network.runUntil(b.detector::isSwamped, 5_000);

    a.detector.release(b.id);
    network.blocked = datagram -> false;
    network.runMillis(10_000);

    assertThat(b.detector.isSwamped()).isFalse();
  }

  @Test
  void monitoringIsCountedAndItsEndSilencesTheLink() {
    a.detector.monitor(b.id);
    a.detector.monitor(b.id);
    network.runMillis(1_000);
    a.detector.release(b.id);
    assertThat(a.verdict(b)).isEqualTo(ALIVE);

    a.detector.release(b.id);
    assertThat(a.verdict(b)).isEqualTo(UNKNOWN);
    network.runMillis(10);
    network.sent.clear();
    network.runMillis(10_000);
    assertThat(network.sent).isEmpty();
  }

  @Test
  void idleNeighboursExchangeSevenDatagramsASecondEachWay() {
    monitorEachOther();
    network.sent.clear();
    network.runMillis(10_000);

    assertThat(network.sent).hasSizeBetween(130, 136);
  }

  @Test
  void neighboursThatSuspectEachOtherForLatenessSendNoMoreThanIdleOnes() {
    monitorEachOther();
    network.delayNanos = datagram -> MILLISECONDS.toNanos(1_000);
    network.runMillis(5_000);
    assertThat(List.of(a.verdict(b), b.verdict(a))).containsOnly(SUSPECTED);
    network.sent.clear();
    network.runMillis(10_000);

    assertThat(network.sent).hasSizeLessThan(140);
  }

  @Test
  void firstContactWithALateServerTakesFewProbes() {
    a.server.links.greet(b.server.address);
    network.runMillis(100);
    network.delayNanos = datagram -> MILLISECONDS.toNanos(150);
    network.sent.clear();

    a.detector.monitor(b.id);
    network.runUntil(() -> a.verdict(b) == ALIVE, 310);

    assertThat(network.sent).filteredOn(sent -> sent.isFrom(a.server)).hasSizeLessThan(6);
  }

  @Test
  void heartbeatsReplaceTheLinksProbesWhileRoundTripsAreLong() {
    monitorEachOther();
    network.delayNanos = datagram -> MILLISECONDS.toNanos(300);
    converse(5_000);
    network.runMillis(2_000);
    network.sent.clear();

    for (int second = 0; second < 10; second++) {
      a.server.send(b.server, 1, new byte[10]);
      network.runMillis(1_000);
    }

    assertThat(network.sent).hasSizeLessThan(155);
  }

  @Test
  void heartbeatsRideOnData() {
    monitorEachOther();
    network.sent.clear();
    for (int i = 0; i < 1_000; i++) {
      a.server.send(b.server, 1, new byte[100]);
      b.server.send(a.server, 1, new byte[100]);
      network.runMillis(2);
    }
    assertThat(network.sent).hasSize(2_000);
    assertThat(a.verdictsOn(b)).isEmpty();
  }

  @Test
  void aNeighbourThatIsSentSparseDataGetsNoHeartbeatsOfTheirOwn() {
    monitorEachOther();
    a.server.send(b.server, 1, new byte[100]);
    network.runMillis(110);
    network.sent.clear();
    for (int i = 0; i < 100; i++) {
      a.server.send(b.server, 1, new byte[100]);
      network.runMillis(110);
    }

    assertThat(network.sent).filteredOn(datagram -> datagram.isFrom(a.server)).hasSize(100);
  }

  @Test
  void aServerThatFallsASecondBehindIsNeitherSuspectedNorSentMore() {
    monitorEachOther();
    for (int behind = 10; behind <= 1_000; behind += 10) {
      long nanos = MILLISECONDS.toNanos(behind);
      network.delayNanos =
          datagram -> datagram.isFrom(a.server) ? nanos : TestNetwork.ONE_WAY_NANOS;
      network.runMillis(100);
    }
    network.sent.clear();
    network.runMillis(10_000);

    assertThat(a.verdictsOn(b)).isEmpty();
    assertThat(b.verdictsOn(a)).isEmpty();
    assertThat(network.sent).hasSizeLessThan(140);
  }

  @Test
  void aSilentServerIsSentHardlyMoreThanAnIdleOne() {
    monitorEachOther();
    network.kill(b.server);
    a.server.send(b.server, 1, new byte[100]);
    network.runMillis(20_000);
    network.sent.clear();
    network.runMillis(10_000);

    assertThat(network.sent).as("heartbeats, probes and hellos").hasSizeLessThan(75);
  }

  @Test
  void aServerThatIsBehindWithItsSocketIsPatientButStillFindsTheDead() {
    monitorEachOther();
    a.detector.setBacklogged(true);
    network.kill(b.server);

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 1_550)).isGreaterThan(800);
  }

  /**
   * The API promises refusals within 2 s of a partition, so the two allowances must not multiply.
   */
  @Test
  void aServerThatIsBehindAndHasSuspectedWronglyStillFindsSilenceInTime() {
    suspectWronglyThreeTimes();
    a.detector.setBacklogged(true);
    network.kill(b.server);

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 10_000))
        .isBetween(1_300.0, 1_600.0);
  }

  @Test
  void aServerThatIsBehindAndHasSuspectedWronglyStillFindsThatItIsUnheardInTime() {
    suspectWronglyThreeTimes();
    a.detector.setBacklogged(true);
    network.delayNanos =
        datagram ->
            datagram.isFrom(a.server) ? MILLISECONDS.toNanos(60_000) : TestNetwork.ONE_WAY_NANOS;

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 10_000)).isBetween(900.0, 1_600.0);
  }

  @Test
  void aDistantNeighbourStaysDistantWhileThisServerIsBehindWithItsSocket() {
    network.delayNanos = datagram -> MILLISECONDS.toNanos(250);
    a.detector.monitor(b.id);
    b.detector.monitor(a.id);
    network.runMillis(5_000);
    assertThat(a.detector.isDistant(b.id)).isTrue();

    a.detector.setBacklogged(true);
    network.runMillis(500);

    assertThat(a.detector.isDistant(b.id)).isTrue();
  }

  private void suspectWronglyThreeTimes() {
    monitorEachOther();
    for (int mistake = 0; mistake < 3; mistake++) {
      b.server.paused = true;
      network.runUntil(() -> a.verdict(b) == SUSPECTED, 2_000);
      b.server.paused = false;
      network.runMillis(500);
    }
  }

  @Test
  void aServerThatIsPausedAgainAndAgainStillFindsTheDead() {
    monitorEachOther();
    network.kill(b.server);
    for (int pause = 0; pause < 40; pause++) {
      a.server.paused = true;
      network.runMillis(200);
      a.server.paused = false;
      network.runMillis(10);
    }

    assertThat(a.verdict(b)).isEqualTo(SUSPECTED);
  }

  @Test
  void aStarvedServerIsSlowUnlessManyOthersAre() {
    monitorEachOther();
    b.detector.setProcessors(0, 20);
    network.runMillis(500);
    a.detector.setProcessors(0, 20);
    network.runMillis(500);
    assertThat(a.detector.isSlow(b.id)).isTrue();
    assertThat(b.detector.isSlow(a.id)).isFalse();

    b.detector.setProcessors(0, 0);
    network.runMillis(11_000);

    assertThat(a.detector.isSlow(b.id)).isFalse();
    assertThat(b.detector.isSlow(a.id)).isTrue();
  }

  @Test
  void aServerThatLosesATenthOfItsTimeIsNotSlow() {
    monitorEachOther();

    b.detector.setProcessors(0, 10);
    network.runMillis(10_000);

    assertThat(a.detector.isSlow(b.id)).isFalse();
  }

  /** A busy machine on a healthy host loses up to a fifth of its time. */
  @Test
  void norIsOneThatLosesAFifthIfItsNeighbourLosesATenth() {
    a.server.useFormat(Formats.VITALS);
    b.server.useFormat(Formats.VITALS);
    monitorEachOther();
    a.detector.setProcessors(0, 10);
    network.runMillis(500);

    b.detector.setProcessors(0, 20);
    network.runMillis(10_000);

    assertThat(a.detector.isSlow(b.id)).isFalse();
  }

  @Test
  void aDeadServerIsSuspectedAndLaterGone() {
    monitorEachOther();
    network.kill(b.server);

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 400)).isGreaterThan(250);
    assertThat(a.detector.wallMillis(b.id)).isEmpty();
    assertThat(network.runUntil(() -> a.verdict(b) == GONE, 15_100)).isGreaterThan(14_900);
    assertThat(a.verdictsOn(b)).containsExactly(SUSPECTED, GONE);
  }

  @Test
  void aBusyServerThatFallsSilentIsSuspectedSooner() {
    monitorEachOther();
    converse(1_000);
    network.kill(b.server);

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 226)).isGreaterThan(150);
  }

  @Test
  void aBusyServerStaysPunctualThroughAHiccupThatCostsOneHeartbeat() {
    monitorEachOther();
    converse(1_000);
    network.blocked = datagram -> datagram.isFrom(b.server);
    converse(50);
    network.blocked = datagram -> false;
    converse(100);
    network.kill(b.server);

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 226)).isGreaterThan(150);
  }

  /** The number of probes that fit depends on when in a tick the traffic stops. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90})
  void aBusyServerIsNotSuspectedWhenEightAnswersInARowAreLost(int phaseMillis) {
    monitorEachOther();
    converse(1_000 + phaseMillis);
    network.runMillis(60); // The last acks arrive, so that only heartbeats follow.
    int[] answers = {0};
    network.blocked = datagram -> datagram.isFrom(b.server) && answers[0]++ < 8;
    network.runMillis(1_000);

    assertThat(a.verdictsOn(b)).isEmpty();
  }

  @Test
  void trafficThatComesAndGoesThroughFivePercentLossRaisesNoSuspicion() {
    monitorEachOther();
    network.loss = 0.05;
    for (int burst = 0; burst < 300; burst++) {
      converse(1_000);
      network.runMillis(300);
    }

    assertThat(a.verdictsOn(b)).isEmpty();
    assertThat(b.verdictsOn(a)).isEmpty();
  }

  @Test
  void aBounceMustQuoteADatagramOfTheSessionThatIsNotAcknowledged() {
    monitorEachOther();
    converse(100);
    byte[] acknowledged = lastSentByA();
    converse(200);
    network.kill(b.server);
    network.runMillis(200);
    byte[] lost = lastSentByA();
    byte[] ofOtherSession = lost.clone();
    ofOtherSession[5] ^= 1;
    byte[] neverSent = lost.clone();
    neverSent[12] ^= 1;

    assertThat(a.server.links.recipientOfBounced(Arrays.copyOf(lost, 18))).isNotNull();
    assertThat(List.of(acknowledged, ofOtherSession, neverSent, Arrays.copyOf(lost, 17)))
        .allMatch(quote -> a.server.links.recipientOfBounced(quote) == null);
  }

  private byte[] lastSentByA() {
    var own = network.sent.stream().filter(datagram -> datagram.isFrom(a.server)).toList();
    return own.get(own.size() - 1).bytes();
  }

  @Test
  void aServerThatNeverAnswersIsSuspected() {
    var nobody = new ServerId("nobody");
    a.detector.monitor(nobody);
    network.runUntil(() -> a.detector.verdict(nobody) == SUSPECTED, 425);
  }

  @Test
  void aOneWayCutIsSuspectedFromBothSidesAndHealsAtTheNextBeat() {
    monitorEachOther();
    network.blocked = datagram -> datagram.isFrom(a.server);
    network.runUntil(() -> a.verdict(b) == SUSPECTED && b.verdict(a) == SUSPECTED, 500);
    network.runMillis(20_000);
    assertThat(a.verdictsOn(b)).containsExactly(SUSPECTED, GONE);

    network.blocked = datagram -> false;
    network.runUntil(() -> a.verdict(b) == ALIVE && b.verdict(a) == ALIVE, 105);
  }

  @Test
  void aServerThatWasOnlySlowTwiceIsGivenLongerUntilThatWearsOff() {
    monitorEachOther();
    silenceFor(600);
    silenceFor(600);
    assertThat(a.verdictsOn(b)).filteredOn(SUSPECTED::equals).hasSize(2);

    silenceFor(600);
    assertThat(a.verdictsOn(b)).filteredOn(SUSPECTED::equals).hasSize(2);

    network.runMillis(10_000);
    network.kill(b.server);
    network.runUntil(() -> a.verdict(b) == SUSPECTED, 400);
  }

  private void silenceFor(int millis) {
    network.blocked = datagram -> true;
    network.runMillis(millis);
    network.blocked = datagram -> false;
    network.runMillis(1_000);
  }

  @Test
  void anHourOfFivePercentLossRaisesNoSuspicion() {
    monitorEachOther();
    network.loss = 0.05;
    network.runMillis(3_600_000);

    assertThat(a.verdictsOn(b)).isEmpty();
    assertThat(b.verdictsOn(a)).isEmpty();
  }

  /** Corosync #622: the congestion window stays full, but heartbeats are outside it. */
  @Test
  void dataThatLagsFarBehindRaisesNoSuspicion() {
    monitorEachOther();
    network.delayNanos =
        datagram ->
            datagram.bytes().length > 500 ? MILLISECONDS.toNanos(900) : TestNetwork.ONE_WAY_NANOS;
    a.server.flood(b.server, 1, 1_000);
    network.runMillis(10_000);

    assertThat(a.verdictsOn(b)).isEmpty();
    assertThat(b.verdictsOn(a)).isEmpty();
  }

  @Test
  void aPathTooSlowToBeAliveBreedsNoStormOfProbes() {
    monitorEachOther();
    network.delayNanos = datagram -> MILLISECONDS.toNanos(400);
    network.runMillis(30_000);
    network.sent.clear();
    network.runMillis(1_000);

    assertThat(a.verdict(b)).isEqualTo(GONE);
    assertThat(network.sent).hasSizeLessThan(60);
  }

  /** Galera #510 and TiKV #18916: the disk froze, but the network still answered. */
  @Test
  void aFrozenDiskCountsAsSilence() {
    monitorEachOther();
    b.stalledSinceNanos = network.nanos();

    assertThat(network.runUntil(() -> a.verdict(b) == SUSPECTED, 1_105)).isGreaterThan(999);
    assertThat(b.verdictsOn(b)).containsExactly(SUSPECTED);
    assertThat(b.verdict(a)).isEqualTo(ALIVE);

    b.stalledSinceNanos = -1;
    network.runUntil(() -> a.verdict(b) == ALIVE, 55);
    assertThat(b.verdict(b)).isEqualTo(ALIVE);
    assertThat(b.detector.isSteady(b.id)).isFalse();
  }

  @Test
  void aServerThatWasPausedBlamesNobodyAndIsSoonAliveAgain() {
    monitorEachOther();
    b.server.paused = true;
    network.loss = 1;
    network.runMillis(20_000);
    assertThat(a.verdict(b)).isEqualTo(GONE);

    network.loss = 0;
    b.server.paused = false;
    network.runUntil(() -> a.verdict(b) == ALIVE, 2);
    network.runMillis(1_000);
    assertThat(b.verdictsOn(a)).isEmpty();
  }

  @Test
  void aServerThatWasPausedStillFindsWhoDiedMeanwhile() {
    monitorEachOther();
    b.server.paused = true;
    network.runMillis(1_000);
    network.kill(a.server);
    network.runMillis(20_000);

    b.server.paused = false;
    assertThat(network.runUntil(() -> b.verdict(a) == SUSPECTED, 400)).isGreaterThan(200);
  }

  @Test
  void eachFlapDoublesTheWaitToBeSteadyAndALongCalmForgivesThem() {
    a.detector.monitor(b.id);
    assertThat(secondsUntilSteady()).isEqualTo(1);

    var waits = new ArrayList<Long>();
    for (int flap = 0; flap < 7; flap++) {
      flap();
      waits.add(secondsUntilSteady());
    }
    assertThat(waits).containsExactly(10L, 20L, 40L, 80L, 80L, 80L, 80L);

    network.runMillis(360_000);
    flap();
    assertThat(secondsUntilSteady()).isEqualTo(10);
  }

  @Test
  void aRestartTooQuickToBeMissedStillCountsAsAFlap() {
    monitorEachOther();
    new MonitoringServer(network, "b");
    network.runMillis(500);

    assertThat(a.verdictsOn(b)).containsExactly(ALIVE);
    assertThat(a.detector.isSteady(b.id)).isFalse();
  }

  /** A replica that saw it would put off its catch-up, and nothing would wake it. */
  @Test
  void aLackOfRoomIsNotShownBeforeListenersCanBeToldOfIt() {
    b.hasRoom = false;
    assertThat(b.detector.hasRoom(b.id)).isTrue();

    network.runMillis(100);

    assertThat(b.detector.hasRoom(b.id)).isFalse();
    assertThat(b.told).anyMatch(told -> told.server().equals(b.id));
  }

  @Test
  void heartbeatsCarryRoomAndTheWallClock() {
    b.server.wallOffsetMillis = 3_600_000;
    monitorEachOther();
    network.runMillis(33);
    long error = a.detector.wallMillis(b.id).orElseThrow() - b.server.clock.wallMillis();
    assertThat(error).isBetween(-2L, 0L);
    assertThat(a.detector.hasRoom(b.id)).isTrue();

    b.hasRoom = false;
    network.runUntil(() -> !a.detector.hasRoom(b.id), 55);
    assertThat(a.verdictsOn(b)).containsExactly(ALIVE);
    assertThat(b.verdictsOn(b)).containsExactly(ALIVE);
    assertThat(b.detector.hasRoom(b.id)).isFalse();
  }

  @Test
  void theTimeThatAHeartbeatWasHeldUpIsNotTakenForASlowClock() {
    monitorEachOther();
    network.delayNanos = datagram -> datagram.isFrom(b.server) ? 2_000_000_000L : 1;
    network.runMillis(2_500);

    long error = a.detector.lastWallMillis(b.id).orElseThrow() - b.server.clock.wallMillis();
    assertThat(error).isBetween(-2L, 0L);
  }

  @Test
  void aListenerMayMonitorAndRelease() {
    monitorEachOther();
    var other = new ServerId("other");
    a.detector.monitor(other);
    a.detector.addListener(
        server -> {
          if (server.equals(other)) {
            a.detector.release(other);
            a.detector.release(b.id);
          }
        });
    network.runMillis(1_000);

    assertThat(a.verdict(b)).isEqualTo(UNKNOWN);
  }

  private void monitorEachOther() {
    a.detector.monitor(b.id);
    b.detector.monitor(a.id);
    network.runMillis(2_000);
    assertThat(a.detector.isSteady(b.id) && b.detector.isSteady(a.id)).isTrue();
    a.told.clear();
    b.told.clear();
  }

  private void converse(int millis) {
    for (int i = 0; i < millis; i += 5) {
      a.server.send(b.server, 1, new byte[10]);
      b.server.send(a.server, 1, new byte[10]);
      network.runMillis(5);
    }
  }

  private void flap() {
    b.server.paused = true;
    network.runMillis(1_000);
    b.server.paused = false;
  }

  private long secondsUntilSteady() {
    return Math.round(network.runUntil(() -> a.detector.isSteady(b.id), 100_000) / 1_000);
  }

  private record Told(ServerId server, Verdict verdict) {}

  /** A server with a detector, a disk, and a record of what its listener was told. */
  private static final class MonitoringServer implements DiskHealth {
    final TestNetwork network;
    final TestServer server;
    final ServerId id;
    final FailureDetector detector;
    final List<Told> told = new ArrayList<>();
    long stalledSinceNanos = -1;
    boolean hasRoom = true;

    MonitoringServer(TestNetwork network, String name) {
      this.network = network;
      server = network.start(name);
      id = server.id;
      var made =
          new FailureDetector(id, server.links, this, server.clock, network.random, server.metrics);
      made.addListener(changed -> told.add(new Told(changed, made.verdict(changed))));
      detector = made;
    }

    Verdict verdict(MonitoringServer other) {
      return detector.verdict(other.id);
    }

    List<Verdict> verdictsOn(MonitoringServer other) {
      return told.stream().filter(t -> t.server().equals(other.id)).map(Told::verdict).toList();
    }

    @Override
    public long pendingForNanos() {
      return stalledSinceNanos < 0 ? 0 : network.nanos() - stalledSinceNanos;
    }

    @Override
    public boolean hasRoom() {
      return hasRoom;
    }
  }
}
