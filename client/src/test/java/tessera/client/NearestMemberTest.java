package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The board's sequencer is s1, and every answer recommends it. */
final class NearestMemberTest {
  private ScriptedEnvironment world = new ScriptedEnvironment();

  @Test
  void aClientBesideItsSequencerOpensNoOtherConnection() {
    read();
    world.pass(60_000);

    assertThat(read()).isEqualTo("s1");
    assertThat(world.servers).flatMap(server -> server.sockets).hasSize(1);
  }

  @Test
  void aMuchNearerMemberIsPreferredToTheHint() {
    settleWithRoundTrips(80, 80, 1);

    assertThat(read()).isEqualTo("s3");
    assertThat(read()).isEqualTo("s3");
    world.session.watch("east", 4, event -> {});
    assertThat(world.next().server()).isEqualTo("s3");
  }

  @Test
  void aSlightlyNearerMemberIsNot() {
    settleWithRoundTrips(80, 70, 65);

    assertThat(read()).isEqualTo("s1");
  }

  @Test
  void aSequencerThatOnlySeemedFarIsUsedAgain() {
    settleWithRoundTrips(80, 1, 1);
    assertThat(read()).isNotEqualTo("s1");

    world.server("s1").roundTripMillis = 1;
    readEverySecond(10);

    assertThat(read()).isEqualTo("s1");
  }

  @Test
  void aNearMemberThatFailsGetsNoRequestUntilItHasAnsweredAProbe() {
    settleWithRoundTrips(80, 80, 1);
    read();
    world.server("s3").paused = true;
    var unused = world.session.read("east");
    assertThat(world.next().server()).isEqualTo("s3");
    world.next().answer("'board':'east','seq':1");

    for (int second = 0; second < 60; second++) {
      assertThat(read()).isNotEqualTo("s3");
      world.pass(1_000);
    }
    world.server("s3").paused = false;
    readEverySecond(15);

    assertThat(read()).isEqualTo("s3");
  }

  private void settleWithRoundTrips(long... millis) {
    world = new ScriptedEnvironment(3, millis);
    readEverySecond(3);
  }

  private void readEverySecond(int seconds) {
    for (int i = 0; i < seconds; i++) {
      read();
      world.pass(1_000);
    }
  }

  /** Returns the server that was asked. */
  private String read() {
    var unused = world.session.read("east");
    ScriptedEnvironment.Request request = world.next();
    request.answer("'board':'east','seq':1,'try':'s1'");
    return request.server();
  }
}
