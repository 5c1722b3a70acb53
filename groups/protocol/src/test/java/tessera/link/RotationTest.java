package tessera.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.Address;
import tessera.link.TestNetwork.Datagram;

final class RotationTest {
  private static final byte[] OLD = new byte[32];
  private static final byte[] NEW = filled(1);
  private static final List<List<byte[]>> STEPS =
      List.of(List.of(OLD, NEW), List.of(NEW, OLD), List.of(NEW));

  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");

  @Test
  void aSessionGoesOnThroughEveryStepAndDropsNothing() {
    talk(a, b);
    for (List<byte[]> step : STEPS) {
      for (TestServer server : List.of(a, b)) {
        server.links.useSecrets(step);
        talk(a, b);
      }
    }

    for (TestServer server : List.of(a, b)) {
      assertThat(server.sessions).hasSize(1);
      assertThat(server.metric("peers")).isOne();
      assertThat(server.metric("datagrams_dropped_total")).isZero();
    }
  }

  @Test
  void serversAtNeighbouringStepsCanMeet() {
    a.links.useSecrets(List.of(OLD, NEW));
    b.links.useSecrets(List.of(NEW, OLD));

    talk(a, b);
  }

  @Test
  void aStepTakenTooEarlyCostsTimeButNoMessage() {
    talk(a, b);
    a.links.useSecrets(List.of(NEW));
    a.send(b, 1, filled(7));
    network.runMillis(5_000);
    assertThat(b.receivedOn(1)).isEmpty();

    b.links.useSecrets(List.of(NEW));
    network.runMillis(5_000);

    assertThat(b.receivedOn(1)).containsExactly(filled(7));
  }

  @Test
  void aRetiredSecretNeitherSpeaksInAnOldSessionNorBeginsANewOne() {
    talk(a, b);
    STEPS.forEach(a.links::useSecrets);
    TestServer thief = network.start("thief", new Address("thief", 1), OLD);
    thief.links.learn(a.id, a.address);

    b.send(a, 1, filled(7));
    thief.send(a, 1, filled(7));
    network.runMillis(5_000);

    assertThat(a.receivedOn(1)).isEmpty();
    assertThat(a.sessions).containsExactly(b.member);
    assertThat(network.sent).noneMatch(datagram -> datagram.isTo(thief));
  }

  @Test
  void aSecretThatReturnsRepeatsNoNonce() {
    for (int round = 0; round < 3; round++) {
      a.links.useSecrets(round == 1 ? List.of(NEW, OLD) : List.of(OLD, NEW));
      b.links.useSecrets(List.of(OLD, NEW));
      talk(a, b);
    }

    List<byte[]> sealed =
        network.sent.stream()
            .filter(datagram -> datagram.isFrom(a) && datagram.bytes()[1] == DatagramHeader.SEALED)
            .map(Datagram::bytes)
            .toList();
    assertThat(sealed.stream().map(DatagramHeader::session).distinct()).hasSize(2);
    assertThat(sealed.stream().map(DatagramHeader::number)).doesNotHaveDuplicates();
  }

  private void talk(TestServer one, TestServer other) {
    int expected = one.received.size() + other.received.size() + 2;
    one.send(other, 0, filled(2));
    network.runUntil(() -> one.received.size() + other.received.size() == expected - 1, 5);
    other.send(one, 0, filled(3));
    network.runUntil(() -> one.received.size() + other.received.size() == expected, 5);
  }

  private static byte[] filled(int value) {
    var bytes = new byte[32];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
