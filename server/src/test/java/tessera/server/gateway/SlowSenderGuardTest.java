package tessera.server.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.SlowSenderGuard;

final class SlowSenderGuardTest {
  private final GatewayResources resources = new GatewayResources(1);
  private final SlowSenderGuard senders = new SlowSenderGuard(resources, 100);

  private final class Client {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final SlowSenderGuard.Intake intake = senders.intakeOf(channel);

    Client() {
      channel.freezeTime();
    }

    void pass(int seconds) {
      channel.advanceTimeBy(seconds, SECONDS);
      channel.runPendingTasks();
    }
  }

  @Test
  void whoeverHasGoneLongestWithoutFinishingMakesRoom() {
    var steady = new Client();
    var slow = new Client();
    var fresh = new Client();
    steady.intake.hold(40, true);
    slow.intake.hold(10, true);
    steady.intake.onRequestFinished();
    steady.intake.hold(40, true);
    slow.intake.hold(11, true);

    fresh.intake.hold(60, true);

    assertThat(slow.channel.isOpen()).isFalse();
    assertThat(steady.channel.isOpen()).isTrue();
    assertThat(fresh.channel.isOpen()).isTrue();
    assertThat(resources.arrivingBytes.sum()).isEqualTo(100);
  }

  @Test
  void aTrickleOfBytesDoesNotKeepARequestAlive() {
    var client = new Client();
    for (int second = 0; second < SlowSenderGuard.PATIENCE_SECONDS; second++) {
      assertThat(client.channel.isOpen()).isTrue();
      client.intake.hold(1 + second, true);
      client.pass(1);
    }

    assertThat(client.channel.isOpen()).isFalse();
    assertThat(resources.arrivingBytes.sum()).isZero();
  }

  @Test
  void oneThatIsAlwaysInTheMiddleOfItsNextRequestIsKeptUntilItStops() {
    var client = new Client();
    for (int round = 0; round < 5; round++) {
      client.intake.onRequestFinished();
      client.intake.hold(1, true);
      client.pass(SlowSenderGuard.PATIENCE_SECONDS / 2);
    }
    assertThat(client.channel.isOpen()).isTrue();

    client.pass(SlowSenderGuard.PATIENCE_SECONDS);
    client.pass(SlowSenderGuard.PATIENCE_SECONDS);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void oneThatWaitsForItsAnswerOwesNothing() {
    var client = new Client();
    client.intake.hold(1, true);
    client.intake.hold(1, false);

    client.pass(10 * SlowSenderGuard.PATIENCE_SECONDS);

    assertThat(client.channel.isOpen()).isTrue();
  }
}
