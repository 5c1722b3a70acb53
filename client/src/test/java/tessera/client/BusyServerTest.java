package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

/** A busy server has a long queue, and no other server would be quicker. */
final class BusyServerTest {
  private static final Edit EAST = Edit.on("east", "[1]");

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;
  private final Session other = world.openSession();
  private int seq;

  @Test
  void editsMayQueueThereOnlyWhileItSaysSo() {
    sayBusy();
    var unused = session.edit(EAST);
    Request queued = world.next();
    queued.confirm("east", ++seq);
    world.pass(1_100);
    unused = session.edit(EAST);

    assertThat(queued.number("timeoutMs")).isEqualTo(10_000);
    assertThat(world.next().number("timeoutMs")).isEqualTo(2_000);
  }

  @Test
  void aQueuedEditIsNotSentAgainUnlessItIsLongOverdue() {
    sayBusy();
    var unused = session.edit(EAST);
    world.next();

    for (int i = 0; i < 33; i++) {
      sayBusy();
      world.pass(500);
      assertThat(world.requests).isEmpty();
    }
    sayBusy();
    world.pass(900);

    assertThat(world.requests).extracting(Request::server).containsExactly("s2");
  }

  @Test
  void itsRefusalsDoNotSendAnEditToAServerThatWouldForwardIt() {
    sayBusy();
    var unused = session.edit(EAST);

    for (int i = 0; i < 4; i++) {
      Request attempt = world.next();
      assertThat(attempt.server()).isEqualTo("s1");
      attempt.answer("'status':'refused','reason':'overloaded','retryAfterMs':100");
    }
  }

  @Test
  void itIsLeftAsSoonAsAnyOtherIfItFallsSilent() {
    sayBusy();
    var unused = session.edit(EAST);
    world.next();
    world.server("s1").paused = true;

    world.pass(350);

    assertThat(world.requests).extracting(Request::server).containsExactly("s2");
  }

  private void sayBusy() {
    var unused = other.edit(EAST);
    world.next().answer("'status':'confirmed','seqs':{'east':" + ++seq + "},'busy':true");
  }
}
