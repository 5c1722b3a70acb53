package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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
