package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

/** A member that lags cannot take back what a session has confirmed or shown. */
final class NeverOlderTest {
  private static final String FEATURES = "'features':['past','undelete','listing']";
  private static final String DRAFT =
      "'board':'east','seq':4,'app':'json','labels':{'stage':'draft'}";
  private static final String FINAL =
      "'board':'east','seq':4,'app':'json','labels':{'stage':'final'}";
  private static final String DELETED =
      "'status':'invalid','reason':'no_such_board','deleted':true";

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;

  @Test
  void aWatchBeginsWithTheSessionsConfirmedEdits() {
    var unused = session.edit(Edit.on("east", "[]"));
    world.next().confirm("east", 7);
    var events = new ArrayList<Event>();

    session.watch("east", events::add);
    Request read = world.next();
    read.answer("'board':'east','seq':8");
    Request watch = world.next();

    assertThat(read.number("atLeast")).isEqualTo(7);
    assertThat(watch.is("watch")).isTrue();
    assertThat(watch.number("after")).isEqualTo(8);
    assertThat(events).singleElement().isInstanceOf(Event.Snapshot.class);
  }

  @Test
  void aWatchThatBeginsWithAReadDoesNotDenyAHoldThatLasts() {
    var unused = session.edit(Edit.on("east", "[]"));
    world.next().confirm("east", 7);
    var events = new ArrayList<Event>();
    session.watch("east", events::add);
    world.next().answer("'board':'east','seq':8,'pending':[{'n':1}]");
    Request watch = world.next();

    watch.answer("'status':'ok'");
    world.pass(400);
    watch.socket().say("'type':'pending','board':'east','pending':[{'n':1}]");
    world.pass(5_000);

    assertThat(events).hasSize(2).doesNotContain(new Event.Pending("east", "[]"));
  }

  @Test
  void aResumedWatchDoesNotBeginWithAnOlderSnapshotEither() {
    var unused = session.edit(Edit.on("east", "[]"));
    world.next().confirm("east", 7);
    var events = new ArrayList<Event>();
    session.watch("east", 1, events::add);
    Request watch = world.next();
    watch.answer("'status':'ok'");

    watch.socket().say("'type':'snapshot','board':'east','seq':6");

    assertThat(events).isEmpty();
    assertThat(world.next().number("atLeast")).isEqualTo(7);
  }

  @Test
  void whatWasSeenOfABoardOutlastsItsDeletion() {
    var events = new ArrayList<Event>();
    session.watch("east", events::add);
    Request watch = world.next();
    watch.answer("'status':'ok'");
    watch.socket().say("'type':'snapshot','board':'east','seq':4");
    watch.socket().say("'type':'ended','board':'east'");

    assertThat(events).hasExactlyElementsOfTypes(Event.Snapshot.class, Event.Ended.class);
    assertThat(nextRead("'board':'east','seq':4").text()).doesNotContain("atLeast");
    assertThat(nextRead("'board':'east','seq':4").number("atLeast")).isEqualTo(4);
  }

  @Test
  void onlyTheMajorityIsAskedAfterAChangeThatHasNoSeq() {
    serve(session.label("east", Map.of("stage", "final")), FEATURES);
    assertThat(nextRead(FINAL).text()).doesNotContain("atLeast");
    assertThat(nextRead(FINAL).text()).contains("atLeast");

    serve(session.delete("east"), FEATURES);
    assertThat(nextRead(DELETED).text()).doesNotContain("atLeast");
    assertThat(nextRead(DELETED).text()).doesNotContain("atLeast");
  }

  @Test
  void aMemberWithOtherLabelsOrAnOldDeletionIsNotBelieved() {
    serve(session.read("east"), FINAL);

    assertThat(readBeside(DRAFT, FINAL).labels()).containsEntry("stage", "final");
    assertThat(readBeside(DELETED, FINAL).seq()).isEqualTo(4);
  }

  @Test
  void aReadHasWhatTheFeedAndASearchHaveShown() {
    serve(
        session.changes(Feed.of("*"), null, Duration.ZERO),
        "'events':[{'type':'edit','board':'east','seq':5}]");
    assertThat(readBeside(DRAFT, "'board':'east','seq':5").seq()).isEqualTo(5);

    serve(session.search("Aurora", "*"), "'matches':[{'board':'east','seq':9}]");
    assertThat(readBeside("'board':'east','seq':8", "'board':'east','seq':9").seq()).isEqualTo(9);
  }

  @Test
  void aBoardInDoubtIsReadOnceItsHistoryHasEnded() {
    serve(session.label("east", Map.of("stage", "final")), FEATURES);

    var read = session.readAtLeast("east", 0);
    serveInDoubt();

    assertThat(read).isCompletedWithValueMatching(state -> state.seq() == 5);
  }

  @Test
  void aBoardInDoubtIsWatchedOnceItsHistoryHasEnded() {
    serve(session.label("east", Map.of("stage", "final")), FEATURES);
    var events = new ArrayList<Event>();

    session.watch("east", events::add);
    serveInDoubt();

    assertThat(events).singleElement().isInstanceOf(Event.Snapshot.class);
    assertThat(world.next().number("after")).isEqualTo(5);
  }

  @Test
  void aDefaultReadAwaitsTheEndOfADoubt() {
    var read = session.read("east");

    world.next().fail("refused", "in_doubt");

    assertThat(world.next().text()).doesNotContain("atLeast");
    assertThat(read).isNotDone();
  }

  /** Plays a member that lacks the label and one edit, until it has asked its majority. */
  private void serveInDoubt() {
    world.next().fail("refused", "in_doubt");
    Request copy = world.next();
    assertThat(copy.text()).contains("atLeast");
    copy.answer(DRAFT);
    Request page = world.next();
    assertThat(page.number("after")).isEqualTo(4);
    page.answer("'events':[{'type':'edit','board':'east','seq':5}]");
    Request end = world.next();
    assertThat(end.is("history")).isTrue();
    end.answer("'events':[]");
    Request read = world.next();
    assertThat(read.server()).isEqualTo(end.server());
    assertThat(read.number("atLeast")).isEqualTo(5);
    read.answer("'board':'east','seq':5,'app':'json','labels':{'stage':'final'}");
  }

  private Event.Snapshot readBeside(String ofLaggard, String ofMajority) {
    var read = session.readAtLeast("east", 0);
    while (!read.isDone()) {
      Request request = world.next();
      request.answer(request.text().contains("atLeast") ? ofLaggard : ofMajority);
    }
    return read.join();
  }

  private Request nextRead(String answer) {
    var read = session.readAtLeast("east", 0);
    Request request = world.next();
    request.answer(answer);
    assertThat(read).isDone();
    return request;
  }

  private void serve(CompletableFuture<?> result, String answer) {
    while (!result.isDone()) {
      world.next().answer(answer);
    }
    assertThat(result).isCompleted();
  }
}
