package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.client.retry.RetryBudget;

final class WatchesTest {
  private static final String UNAUTHORIZED = "'status':'invalid','reason':'unauthorized'";

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final List<String> told = new ArrayList<>();
  private final Watch watch = world.session.watch("east", this::onEvent);

  @Test
  void aWatchResumesElsewhereAndIgnoresTheServerThatWakes() {
    ScriptedEnvironment.Socket old = accept();
    old.say("'type':'snapshot','board':'east','seq':4");
    old.say("'type':'edit','board':'east','seq':5");
    old.say("'type':'view','board':'east','seq':5,'view':2");
    old.server.paused = true;

    ScriptedEnvironment.Request resumed = world.next();
    resumed.answer("'status':'ok'");
    old.say("'type':'edit','board':'east','seq':6");
    resumed.socket().say("'type':'view','board':'east','seq':5,'view':2");
    resumed.socket().say("'type':'edit','board':'east','seq':6");

    assertThat(world.millis).isLessThan(1_000);
    assertThat(resumed.server()).isNotEqualTo(old.server.name);
    assertThat(resumed.number("after")).isEqualTo(5);
    assertThat(told).containsExactly("Snapshot", "5", "View", "6");
  }

  @Test
  void aListenerThatThrowsIsToldOfNoLaterEditAndCanResume() {
    accept();
    var heard = new ArrayList<Event>();
    world.session.watch(
        "west",
        0,
        event -> {
          heard.add(event);
          if (heard.size() >= 2) {
            throw new AssertionError("the database is down");
          }
        });
    ScriptedEnvironment.Socket socket = accept();

    for (int seq = 1; seq <= 3; seq++) {
      socket.say("'type':'edit','board':'west','seq':" + seq);
    }

    assertThat(heard)
        .hasSize(3)
        .last()
        .isEqualTo(
            new Event.Ended(
                "west",
                "listener_failed",
                "the listener threw java.lang.AssertionError: the database is down"));
    world.requests.clear();
    world.session.watch("west", 1, this::onEvent);
    accept().say("'type':'edit','board':'west','seq':2");
    assertThat(told).containsExactly("2");
  }

  @Test
  void viewsAreToldAgainAfterARestoreHasNumberedThemAnew() {
    ScriptedEnvironment.Socket socket = accept();
    socket.say("'type':'snapshot','board':'east','seq':4,'view':8");
    socket.say("'type':'view','board':'east','seq':4,'view':9");

    socket.say("'type':'snapshot','board':'east','seq':1800000000000000,'view':1");
    socket.say("'type':'view','board':'east','seq':1800000000000000,'view':2");

    assertThat(told).containsExactly("Snapshot", "View", "Snapshot", "View");
  }

  @Test
  void aWatchOutlivesServersThatAloneTurnItsTokenDown() {
    ScriptedEnvironment.Socket old = accept();
    world.servers.forEach(server -> server.helloAnswer = UNAUTHORIZED);
    old.server.helloAnswer = "'status':'ok'";
    old.listener.onClosed("reset");

    accept().say("'type':'snapshot','board':'east','seq':4");

    assertThat(told).contains("Snapshot").doesNotContain("Ended");
  }

  @Test
  void anOutageDoesNotUseUpTheTimeInWhichAWatchAsksOtherServers() {
    accept().listener.onClosed("reset");
    world.next().answer(UNAUTHORIZED);
    world.servers.forEach(ScriptedEnvironment.FakeServer::kill);
    world.pass(15_000);
    world.requests.clear();
    world.servers.forEach(server -> server.down = false);

    world.next().answer(UNAUTHORIZED);

    assertThat(told).doesNotContain("Ended");
  }

  @Test
  void aWatchEndsIfEveryServerKeepsTurningItsTokenDown() {
    ScriptedEnvironment.Socket old = accept();
    world.servers.forEach(server -> server.helloAnswer = UNAUTHORIZED);
    old.server.kill();

    world.pass(30_000);

    assertThat(told).last().isEqualTo("Ended");
  }

  @Test
  void aHoldThatEndsBetweenTwoServersIsNotShownForEver() {
    ScriptedEnvironment.Socket old = accept();
    old.say("'type':'snapshot','board':'east','seq':4,'pending':[{'n':1}]");
    old.server.paused = true;

    world.next().answer("'status':'ok'");
    world.pass(2_000);

    assertThat(told).containsExactly("Snapshot", "Pending");
  }

  @Test
  void aStalledWatchMovesToTheMajoritysSide() {
    accept().say("'type':'stalled','board':'east','reason':'cut off'");

    world.next().fail("refused", "no_majority");
    world.next().answer("'board':'east','seq':9");

    ScriptedEnvironment.Request moved = world.next();
    assertThat(moved.is("watch")).isTrue();
    assertThat(moved.server()).isEqualTo("s2");
    assertThat(told).containsExactly("Stalled", "Live");
  }

  /** For some of these delays, the watch's own success releases its overtaken retry. */
  @Test
  void aRetryThatAProbeHasOvertakenRepeatsNoEdit() {
    for (int delayMillis = 0; delayMillis < 1_000; delayMillis += 10) {
      assertThat(editsSeenWhenAProbeSucceedsAfter(delayMillis)).as("%d ms", delayMillis).isOne();
    }
  }

  private static long editsSeenWhenAProbeSucceedsAfter(int delayMillis) {
    var world = new ScriptedEnvironment();
    var events = new ArrayList<Event>();
    world.session.watch("east", 4, events::add);
    ScriptedEnvironment.Request probe = world.next();
    for (; probe.is("watch"); probe = world.next()) {
      probe.fail("refused", "no_majority");
    }
    // Other requests use up the retry budget, so the watch's next attempt must wait for it.
    for (int i = 0; i < RetryBudget.MAX_TOKENS; i++) {
      var unused = world.session.read("north");
    }
    world.pass(2);
    List.copyOf(world.requests).forEach(read -> read.answer("'status':'unknown'"));
    world.pass(delayMillis);
    probe.answer("'board':'east','seq':5");
    for (world.pass(2); !world.requests.isEmpty(); world.pass(2)) {
      ScriptedEnvironment.Request request = world.requests.removeFirst();
      if (request.is("watch")) {
        request.answer("'status':'ok'");
        if (request.number("after") == 4) {
          request.socket().say("'type':'edit','board':'east','seq':5");
        }
      }
    }
    return events.stream().filter(Event.Applied.class::isInstance).count();
  }

  @Test
  void aWatchOutlastsAnOutageOfEveryServerAndTellsOfIt() {
    accept().say("'type':'snapshot','board':'east','seq':4");

    world.servers.forEach(ScriptedEnvironment.FakeServer::kill);
    world.pass(10 * ScriptedEnvironment.PATIENCE.toMillis());
    assertThat(told).containsExactly("Snapshot", "Stalled");
    world.server("s3").down = false;

    ScriptedEnvironment.Request request = world.next();
    while (!request.is("watch")) {
      request = world.next();
    }
    assertThat(request.number("after")).isEqualTo(4);
  }

  @Test
  void eventsOfAnEarlierWatchDoNotReachALaterOne() {
    ScriptedEnvironment.Socket socket = accept();

    world.session.watch("east", 1, this::onEvent);
    socket.say("'type':'edit','board':'east','seq':8");
    accept().say("'type':'edit','board':'east','seq':2");

    assertThat(told).containsExactly("Ended", "2");
  }

  @Test
  void noEventFollowsClosing() {
    ScriptedEnvironment.Socket socket = accept();

    watch.close();
    socket.say("'type':'edit','board':'east','seq':1");
    socket.server.kill();
    world.pass(1_000);

    assertThat(told).isEmpty();
    assertThat(world.requests).isEmpty();
  }

  @Test
  void aWatchOfNoBoardEnds() {
    world.next().fail("invalid", "no_such_board");

    assertThat(told).containsExactly("Ended");
  }

  @Test
  void aStalledWatchEndsIfTheMajorityHasDeletedItsBoard() {
    accept().say("'type':'stalled','board':'east','reason':'cut off'");

    world.next().answer("'status':'invalid','reason':'no_such_board','deleted':true");

    assertThat(told).containsExactly("Stalled", "Ended");
  }

  @Test
  void answersOverHttpDoNotHideThatAWatchHasFallenSilent() {
    ScriptedEnvironment.Socket socket = accept();
    socket.stuck = true;

    for (int turn = 0; turn < 40 && world.requests.isEmpty(); turn++) {
      var answer = new ServerMessage();
      answer.ref = 1_000L + turn;
      socket.listener.onHttpAnswer(answer);
      world.pass(50);
    }

    assertThat(world.requests).singleElement().matches(request -> request.is("watch"));
  }

  @Test
  void aSnapshotThatKeepsGettingLostIsRead() {
    for (int attempt = 0; attempt < 3; attempt++) {
      accept().listener.onClosed("reset");
    }

    ScriptedEnvironment.Request read = world.next();
    read.answer("'board':'east','seq':4");

    assertThat(read.is("read")).isTrue();
    assertThat(world.next().number("after")).isEqualTo(4);
    assertThat(told).containsExactly("Snapshot");
  }

  @Test
  void aWatchThatIsEndedAsAheadBeginsAfresh() {
    ScriptedEnvironment.Socket socket = accept();
    socket.say("'type':'snapshot','board':'east','seq':1099511627776");

    socket.say("'type':'ended','board':'east','reason':'ahead'");
    ScriptedEnvironment.Request request = world.next();
    while (!request.is("watch")) {
      request = world.next();
    }
    request.answer("'status':'ok'");
    request.socket().say("'type':'snapshot','board':'east','seq':4");

    assertThat(request.text()).doesNotContain("after");
    assertThat(told).containsExactly("Snapshot", "Snapshot");
  }

  private ScriptedEnvironment.Socket accept() {
    ScriptedEnvironment.Request request = world.next();
    request.answer("'status':'ok'");
    return request.socket();
  }

  private void onEvent(Event event) {
    told.add(
        event instanceof Event.Applied edit
            ? Long.toString(edit.seq())
            : event.getClass().getSimpleName());
  }
}
