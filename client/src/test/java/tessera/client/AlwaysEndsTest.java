package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

/** A request ends with the best answer that the cluster has, and not before its patience has. */
final class AlwaysEndsTest {
  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;

  @Test
  void anExtremeArgumentEndsItsCall() {
    var past = session.readAt("east", Instant.MIN);
    var page = session.changes(Feed.of("*"), null, ChronoUnit.FOREVER.getDuration());

    world.next().answer("'events':[{'type':'edit','board':'east','seq':1}]");

    assertThat(past)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(TesseraException.class);
    assertThat(page).isCompleted();
  }

  @Test
  void aMoveThatHasQueuedForLongIsTriedAgainIfHeld() {
    Edit move = Edit.on("east", "[]").and("north", "[]");
    List<CompletableFuture<Outcome>> moves =
        Stream.generate(() -> session.edit(move)).limit(40).toList();

    for (int seq = 1; seq <= moves.size(); seq++) {
      world.next().fail("rejected", "held");
      Request again = world.next();
      world.pass(1_000);
      again.answer("'status':'confirmed','seqs':{'east':%d,'north':%d}".formatted(seq, seq));
    }

    assertThat(moves).allMatch(it -> it.getNow(null) instanceof Outcome.Confirmed);
  }

  @Test
  void aCreationThatHasQueuedForLongIsTriedAgainIfRefused() {
    List<CompletableFuture<Void>> creations =
        Stream.generate(() -> session.createBoard("new", new BoardSpec("json", 3, "{}")))
            .limit(32 * 40)
            .toList();
    for (int round = 1; round < 40; round++) {
      world.pass(1_000);
      List<Request> open = List.copyOf(world.requests);
      world.requests.clear();
      open.forEach(request -> request.answer("'status':'ok'"));
    }

    world.next().fail("refused", "overloaded");
    while (!creations.stream().allMatch(CompletableFuture::isDone)) {
      world.next().answer("'status':'ok'");
    }

    assertThat(creations).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aSearchAsksAnotherServerIfItsOwnIsCutOff() {
    var search = session.search("Aurora", "*");
    Request first = world.next();
    first.answer("'settled':false,'unavailable':['east']");
    Request second = world.next();
    second.answer("'settled':true,'matches':[{'board':'east','seq':1,'call':{}}]");

    assertThat(second.server()).isNotEqualTo(first.server());
    assertThat(search.join().matches()).hasSize(1);
  }

  @Test
  void idleConnectionsThroughABalancerAreDroppedIfItsServerKeepsRefusing() {
    var page = world.openBalancedSession().history("east", 0, 10);

    while (world.httpDrops == 0 && world.millis < 5_000) {
      world.next().fail("refused", "no_majority");
    }
    world.next().answer("'events':[]");

    assertThat(world.httpDrops).isOne();
    assertThat(page).isCompleted();
  }

  @Test
  void anAbandonedDownloadIsCancelled() {
    var unused = session.history("east", 0, 10);
    Request request = world.next();
    request.socket().server.paused = true;

    world.next();

    assertThat(request.socket().cancelled).contains(request.number("ref"));
  }

  @Test
  void anExpiredEditIsFoundInTheHistoryOfADeletedBoard() {
    var outcome = session.edit(Edit.on("east", "[]"));
    world.next().fail("unknown", "no_outcome");
    world.next().fail("invalid", "expired");
    world.next().answer("'status':'invalid','reason':'no_such_board','deleted':true");

    world.next().answer("'events':[{'board':'east','seq':1,'client':'me','n':1}]");

    assertThat(outcome.getNow(null)).isInstanceOf(Outcome.Confirmed.class);
  }
}
