package tessera.link;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.Address;

final class SessionlessCallsTest {
  private static final byte[] REQUEST = "a board's name".getBytes(ISO_8859_1);

  private final TestNetwork network = new TestNetwork(1);
  private final TestServer a = network.start("a");
  private final TestServer b = network.start("b");
  private final List<byte[]> served = new ArrayList<>();
  private final List<Optional<byte[]>> answers = new ArrayList<>();

  @BeforeEach
  void putThemInDifferentClusters() {
    a.links.setCluster(1);
    b.links.setCluster(2);
    b.links.calls().serveWith(this::echo);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1_352, 1_353, 50_000})
  void aRequestIsServedOnceAndAnsweredWholeOnABadNetwork(int bytes) {
    network.loss = 0.1;
    network.duplication = 0.2;
    network.garbling = 0.05;
    network.delayNanos = datagram -> network.random.nextLong(5_000_000);
    byte[] request = new byte[bytes];
    network.random.nextBytes(request);

    call(a, request, 60);

    assertThat(served).singleElement().isEqualTo(request);
    assertThat(answers.get(0)).hasValue(request);
    assertThat(a.sessions).isEmpty();
  }

  @Test
  void anAnswerMayTakeLongerThanASilentCallIsKept() {
    var waiting = new ArrayList<Consumer<byte[]>>();
    b.links.calls().serveWith((request, answer) -> waiting.add(answer));
    a.links.calls().call(b.address, REQUEST, SECONDS.toNanos(20), answers::add);
    network.runMillis(10_000);

    waiting.get(0).accept(REQUEST);
    network.runMillis(10);

    assertThat(waiting).hasSize(1);
    assertThat(answers.get(0)).hasValue(REQUEST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void aRecordedCallIsNotServedAgain(int laterMillis) {
    call(a, REQUEST, 1);
    network.runMillis(laterMillis);

    List.copyOf(network.sent).forEach(network::inject);
    network.runMillis(1_000);

    assertThat(served).hasSize(1);
    assertThat(answers).hasSize(1);
  }

  @Test
  void neitherMessageIsSentInTheClear() {
    call(a, REQUEST, 1);

    assertThat(answers.get(0)).hasValue(REQUEST);
    assertThat(network.sent)
        .noneMatch(datagram -> new String(datagram.bytes(), ISO_8859_1).contains("board"));
  }

  @Test
  void aCallerWithAnotherSecretGetsNoDatagramAndGivesUp() {
    byte[] secret = new byte[32];
    secret[0] = 1;
    TestServer stranger = network.start("c", new Address("c", 7400), secret);

    call(stranger, REQUEST, 1);

    assertThat(answers).containsExactly(Optional.empty());
    assertThat(network.sent).noneMatch(datagram -> datagram.isFrom(b));
  }

  private void echo(byte[] request, Consumer<byte[]> answer) {
    served.add(request);
    answer.accept(request);
  }

  private void call(TestServer from, byte[] request, int seconds) {
    from.links.calls().call(b.address, request, SECONDS.toNanos(seconds), answers::add);
    network.runUntil(() -> !answers.isEmpty(), SECONDS.toMillis(seconds) + 1);
  }
}
