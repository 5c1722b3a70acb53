package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

final class FindingTheMajorityTest {
  private final ScriptedEnvironment world = new ScriptedEnvironment();

  @Test
  void aBoardIsFoundThoughAllOfItsFormerRosterIsCutOff() {
    CompletableFuture<Outcome> outcome = world.session.edit(Edit.on("moved", "[]"));

    while (!outcome.isDone()) {
      Request attempt = world.next();
      if (attempt.server().equals("s3")) {
        attempt.confirm("moved", 1);
      } else {
        attempt.fail("refused", "no_majority");
      }
    }

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void anOutsiderDoesNotSendTheSearchBackToTheRostersStart() {
    var routes = new SessionRoutes(fiveMembersAndAnOutsider(), 0);
    routes.moveOn("east", routes.serverFor("east", 0), 0);
    routes.moveOn("east", routes.serverFor("east", 0), 0);
    routes.tryOutsider("east", 0);
    assertThat(routes.serverFor("east", 0).url()).hasHost("s6");

    routes.moveOn("east", routes.serverFor("east", 0), 0);

    assertThat(routes.serverFor("east", 0).url()).hasHost("s3");
  }

  @Test
  void aMemberThatServesNoBoardIsPassedOverUntilItServesOne() {
    RoutingTable table = fiveMembersAndAnOutsider();
    List<ServerHealth> members = table.members("east");
    members.get(1).onNoMajority(0);
    assertThat(table.after(members.get(0), "east", 0).url()).hasHost("s3");

    members.get(1).onWorking(0);

    assertThat(table.after(members.get(0), "east", 0).url()).hasHost("s2");
  }

  private static RoutingTable fiveMembersAndAnOutsider() {
    List<String> names = List.of("s1", "s2", "s3", "s4", "s5", "s6");
    var urls = new LinkedHashMap<String, URI>();
    names.forEach(name -> urls.put(name, URI.create("http://" + name + ":1")));
    var table = new RoutingTable(List.copyOf(urls.values()), 0);
    table.learn(new Placement(urls, Map.of("east", names.subList(0, 5))));
    return table;
  }

  @Test
  void aSessionBehindALoadBalancerConnectsAgainAtASlowPaceUntilItFindsTheMajority() {
    CompletableFuture<Outcome> outcome = world.openBalancedSession().edit(Edit.on("east", "[]"));

    while (!outcome.isDone()) {
      Request attempt = world.next();
      if (world.server("s1").sockets.indexOf(attempt.socket()) == 3) {
        attempt.confirm("east", 1);
      } else {
        attempt.fail("refused", "no_majority");
      }
    }

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
    assertThat(world.millis).isGreaterThan(12_000);
  }

  @Test
  void aSessionBehindALoadBalancerLeavesASilentServer() {
    Session session = world.openBalancedSession();
    CompletableFuture<Outcome> outcome = session.edit(Edit.on("east", "[]"));
    Request attempt = world.next();
    attempt.socket().stuck = true;

    while (attempt.socket().stuck) {
      attempt = world.next();
    }
    attempt.confirm("east", 1);

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
    assertThat(world.millis).isLessThan(4_000);
  }

  @Test
  void aSessionReturnsToItsLoadBalancerThoughTheServersOwnAddressesRefuseIt() {
    Session session = world.openSessionThatReachesOnlyTheBalancer();
    CompletableFuture<Outcome> outcome = session.edit(Edit.on("east", "[]"));

    while (!outcome.isDone()) {
      Request attempt = world.next();
      if (world.server("s1").sockets.indexOf(attempt.socket()) >= 2) {
        attempt.confirm("east", 1);
      } else {
        attempt.fail("refused", "no_majority");
      }
    }

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void noRetryIsSpentOnAnAddressThatHasFailedWhileTheLoadBalancerAnswers() {
    Session session = world.openSessionThatReachesOnlyTheBalancer();
    var unused = session.edit(Edit.on("east", "[]"));

    while (world.millis < 25_000) {
      long sinceMillis = world.millis;
      world.next().fail("refused", "no_majority");
      assertThat(world.millis - sinceMillis).as("the longest backoff").isLessThan(3_100);
    }
  }

  @Test
  void aSessionReturnsToALoadBalancerThatWasDown() {
    world.server("s1").kill();
    Session session = world.openSessionThatReachesOnlyTheBalancer();
    CompletableFuture<Outcome> outcome = session.edit(Edit.on("east", "[]"));
    world.pass(15_000);

    world.server("s1").down = false;
    world.next().confirm("east", 1);

    assertThat(outcome.join()).isInstanceOf(Outcome.Confirmed.class);
  }

  @Test
  void aWatcherWhoseSeedWasDownAtFirstLearnsTheOtherServers() {
    world.server("s1").kill();
    world.openBalancedSession().watch("east", event -> {});
    world.pass(40_000);
    world.server("s1").down = false;

    Request request = world.next();
    while (!request.is("watch")) {
      request = world.next();
    }
    request.answer("'status':'ok'");
    world.pass(100);

    assertThat(world.surveys).isOne();
  }

  @Test
  void aWatcherLearnsOfAServerThatJoinsItsBoard() {
    world.session.watch("east", event -> {});
    Request watch = world.next();
    watch.answer("'status':'ok'");

    watch.socket().say("'type':'view','board':'east','view':2,'members':['s1','s2','s4']");
    world.pass(100);

    assertThat(world.surveys).isOne();
  }

  @Test
  void aStalledWatchIsLiveAgainOnlyOnAMajorityThatHasReachedItsSeq() {
    var events = new ArrayList<Event>();
    world.session.watch("east", 41, events::add);
    Request watch = world.next();
    watch.answer("'status':'ok'");

    watch.socket().say("'type':'stalled','board':'east','reason':'no_majority'");
    world.next().answer("'status':'ok','board':'east','seq':40,'hash':'h','view':2,'state':{}");
    assertThat(events).last().isInstanceOf(Event.Stalled.class);

    world.next().answer("'status':'ok','board':'east','seq':41,'hash':'h','view':2,'state':{}");
    assertThat(events).last().isInstanceOf(Event.Live.class);
  }

  @Test
  void aStalledWatchIsLiveAgainOnABoardThatIsInDoubt() {
    var events = new ArrayList<Event>();
    world.session.watch("east", events::add);
    Request watch = world.next();
    watch.answer("'status':'ok'");

    watch.socket().say("'type':'stalled','board':'east','reason':'no_majority'");
    world.next().fail("refused", "in_doubt");

    assertThat(events).last().isInstanceOf(Event.Live.class);
  }
}
