package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tests what a session does when a server announces that it is about to stop. */
final class LeavingTest {
  private static final String LEAVING = "'type':'leaving'";

  private final ScriptedEnvironment world = new ScriptedEnvironment();

  @Test
  void whatIsUnderWayIsAnsweredThereAndTheRestGoesElsewhere() {
    var first = world.session.read("east");
    ScriptedEnvironment.Request underWay = world.next();

    underWay.socket().say(LEAVING);
    var second = world.session.read("east");
    ScriptedEnvironment.Request next = world.next();
    underWay.answer("'board':'east','seq':1,'try':'s1'");
    next.answer("'board':'east','seq':1");

    assertThat(next.server()).isEqualTo("s2");
    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(nextRead().server()).isEqualTo("s2");
  }

  @Test
  void aWatchMovesAtOnce() {
    world.session.watch("east", 4, event -> {});
    ScriptedEnvironment.Request watch = world.next();
    watch.answer("'status':'ok'");
    long before = world.millis;

    watch.socket().say(LEAVING);

    ScriptedEnvironment.Request moved = world.next();
    assertThat(moved.server()).isNotEqualTo(watch.server());
    assertThat(moved.number("after")).isEqualTo(4);
    assertThat(world.millis - before).isLessThan(ServerLink.TICK_MILLIS);
  }

  @Test
  void itsBoardsReturnOnlyWhenAnAnswerNamesIt() {
    ScriptedEnvironment.Request before = nextRead();
    before.answer("'board':'east','seq':1");
    before.socket().say(LEAVING);
    world.pass(60_000);

    ScriptedEnvironment.Request after = nextRead();
    after.answer("'board':'east','seq':1,'try':'s1'");

    assertThat(after.server()).isEqualTo("s2");
    assertThat(nextRead().server()).isEqualTo("s1");
  }

  private ScriptedEnvironment.Request nextRead() {
    var unused = world.session.read("east");
    return world.next();
  }
}
