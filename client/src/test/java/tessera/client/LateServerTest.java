package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.FakeServer;
import tessera.client.ScriptedEnvironment.Request;

/** A server behind a narrow or lossy link is never silent, but is slow to listen. */
final class LateServerTest {
  private static final Edit EAST = Edit.on("east", "[1]");
  private static final Edit NORTH = Edit.on("north", "[1]");

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;

  @Test
  void itsEditsGoElsewhereWithinHalfASecond() {
    sendToLateServer(EAST);

    passAmidEvents(500);

    assertThat(serversAsked()).containsExactly("s2");
  }

  @Test
  void noHintLeadsBackToItForTenSeconds() {
    sendToLateServer(EAST);
    passAmidEvents(500);
    world.server("s1").roundTripMillis = 1;

    assertThat(serverAfterHintAtS1(world.next())).isEqualTo("s2");
    Request pending = world.requests.remove();
    pending.confirm("east", 2);
    world.pass(10_000);
    var unused = session.edit(EAST);
    assertThat(serverAfterHintAtS1(world.next())).isEqualTo("s1");
  }

  @Test
  void oneThatSaysItIsSlowIsLeftThoughItNamesNoOther() {
    var unused = session.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':1},'slow':true");

    unused = session.edit(EAST);
    world.pass(10);

    assertThat(serversAsked()).containsExactly("s2");
  }

  @Test
  void oneThatSaysItIsBusyIsLeftOnlyOnceItHasStoppedSayingSo() {
    var unused = session.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':1},'busy':true");
    sendToLateServer(EAST);

    passAmidEvents(900);
    assertThat(serversAsked()).isEmpty();

    passAmidEvents(700);
    assertThat(serversAsked()).containsExactly("s2");
  }

  @Test
  void aSlowBoardIsNotTakenForIt() {
    var unused = session.edit(EAST);
    Request first = world.next();

    passAmidEvents(1_900);

    assertThat(serversAsked()).isEmpty();
    assertThat(first.socket().pings).isBetween(1, 4);
  }

  @Test
  void onlyOneOfThreeIsAvoidedAtATime() {
    sendToLateServer(EAST);
    passAmidEvents(500);
    world.next().confirm("east", 1);

    sendToLateServer(NORTH);
    passAmidEvents(1_500);

    assertThat(serversAsked()).isEmpty();
  }

  @Test
  void noneIsAvoidedWhileTheOthersAreLateToo() {
    sendToLateServer(EAST);
    sendToLateServer(NORTH);

    passAmidEvents(1_500);

    assertThat(serversAsked()).isEmpty();
  }

  @Test
  void aLargeUploadExplainsALatePong() {
    sendToLateServer(Edit.on("east", "[\"" + "x".repeat(10_000) + "\"]"));

    passAmidEvents(1_500);

    assertThat(serversAsked()).isEmpty();
  }

  @Test
  void aConnectionThatWasIdleThroughAnOutageIsNotTakenForIt() {
    Session idle = world.openSession();
    var unused = idle.edit(EAST);
    Request before = world.next();
    before.confirm("east", 1);
    world.server("s1").paused = true;
    unused = session.edit(EAST);
    world.next().confirm("east", 2);
    world.pass(15_000);

    // The idle connection's answers wait behind a ping that TCP has yet to repeat.
    world.server("s1").paused = false;
    before.socket().stuck = true;
    world.pass(15_000);
    unused = idle.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':3},'try':'s1'");
    unused = idle.edit(EAST);
    world.next().confirm("east", 4); // It may go to s2 while s1 is dialed.
    unused = idle.edit(EAST);
    Request after = world.next();

    assertThat(after.server()).isEqualTo("s1");
    assertThat(after.socket()).isNotSameAs(before.socket());
  }

  private void sendToLateServer(Edit edit) {
    var unused = session.edit(edit);
    world.next().socket().server.roundTripMillis = 5_000;
  }

  private String serverAfterHintAtS1(Request request) {
    request.answer("'status':'confirmed','seqs':{'east':1},'try':'s1'");
    var unused = session.edit(EAST);
    world.pass(10);
    return world.requests.element().server();
  }

  private void passAmidEvents(long millis) {
    for (long end = world.millis + millis; world.millis < end; world.pass(20)) {
      for (FakeServer server : world.servers) {
        server.sockets.forEach(socket -> socket.say("'type':'live','board':'west'"));
      }
    }
  }

  private List<String> serversAsked() {
    return world.requests.stream().map(Request::server).toList();
  }
}
