package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.client.ScriptedEnvironment.Request;

/** The requests that are not plain edits have the guards that edits have. */
final class OtherRequestsTest {
  private static final String FORMAT_13 = "'past','ifSeq','undelete','listing'";
  private static final String FORMAT_14 = FORMAT_13 + ",'revisions'";
  private static final String RESTORED = "0.2-00000000000000aa";

  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;
  private String features = FORMAT_14;

  @Test
  void everyAttemptAtAChangeNamesTheRevisionFromBeforeTheFirst() {
    List<Function<Session, CompletableFuture<?>>> changes =
        List.of(
            it -> it.label("east", Map.of("stage", "draft")),
            it -> it.delete("east"),
            it -> it.undelete("east"),
            it -> it.retain("east", 1),
            it -> it.purge("east"));
    for (var change : changes) {
      CompletableFuture<?> done = change.apply(session);
      Request question = next();
      assertThat(question.text()).contains("/revision");
      question.answer("'revision':41");

      for (int attempt = 0; attempt < 2; attempt++) {
        Request copy = next();
        assertThat(copy.text()).contains("revision=41");
        copy.answer(attempt == 0 ? "'status':'unknown','reason':'late'" : "'status':'ok'");
      }
      assertThat(done).isCompleted();
    }
  }

  @Test
  void aServerWithoutRevisionsIsNotSentOne() {
    var done = session.undelete("east");
    next().fail("invalid", "no_such_route");

    Request request = next();
    request.answer("'status':'ok'");

    assertThat(request.text()).contains("/undelete").doesNotContain("revision");
    assertThat(done).isCompleted();
  }

  @Test
  void nothingIsSentThatAnEarlierReleaseWouldMisread() {
    features = "";
    List<CompletableFuture<?>> calls =
        List.of(
            session.delete("east"),
            session.readAt("east", 1),
            session.readCsv("east"),
            session.history("east", HistoryFilter.ALL.subject("ines")),
            session.boards(BoardFilter.matching("*")));
    var plain = session.edit(Edit.on("east", "[]"));
    var guarded = session.edit(Edit.on("east", "[]").ifSeq(1));

    for (int turn = 0; turn < 1_000; turn++, world.pass(1)) {
      for (Request request; (request = world.requests.poll()) != null; ) {
        assertThat(request.text()).doesNotContain("ifSeq", "?");
        request.answer(request.is("edit") ? "'status':'confirmed','seqs':{'east':1}" : "'x':0");
      }
    }

    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(plain.getNow(null)).isInstanceOf(Outcome.Confirmed.class);
    assertThat(guarded.getNow(null))
        .isInstanceOfSatisfying(
            Outcome.Failed.class, no -> assertThat(no.reason()).isEqualTo("not_possible"));
  }

  @Test
  void thePastDoesNotSetTheSessionsClock() {
    var past = session.readAt("east", 1);
    next().answer("'era':'0'");
    next().answer("'board':'east','seq':1,'time':1000");
    assertThat(past).isCompleted();

    var unused = session.edit(Edit.on("east", "[]"));

    assertThat(next().number("at")).isGreaterThan(ScriptedEnvironment.SERVER_EPOCH_MILLIS);
  }

  @Test
  void aRevertThatMayHaveBeenAppliedIsNeverFailed() {
    var outcome = session.revert("east", 1, 2, false);
    next().fail("unknown", "late");

    while (!outcome.isDone()) {
      next().fail("invalid", "forbidden");
    }

    assertThat(outcome.join()).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aRevertTakesItsTurnAmongTheEditsAndIsTriedAgainIfHeld() {
    var earlier = session.edit(Edit.on("east", "[]"));
    var revert = session.revert("east", 0, 1, false);
    var later = session.edit(Edit.on("east", "[]"));

    Request first = next();
    world.pass(20);
    assertThat(world.requests).isEmpty();
    first.confirm("east", 1);
    next().fail("rejected", "held");
    Request again = next();
    assertThat(again.text()).contains("/revert", "\"n\":3", "\"era\":\"0@1\"");
    assertThat(world.requests).isEmpty();
    again.confirm("east", 2);
    next().confirm("east", 3);

    assertThat(List.of(earlier, revert, later))
        .allMatch(it -> it.getNow(null) instanceof Outcome.Confirmed);
  }

  @Test
  void aRevertForAServerOfFormat13HasOnlyTheFieldsThatThatTakes() {
    features = FORMAT_13;
    var unused = session.revert("east", 0, 1, false);

    assertThat(next().text()).contains("toSeq").doesNotContain("settled", "era", "sentIn");
  }

  @Test
  void aVersionKeepsItsEraBesideAWatchUntilTheUserHasLookedAgain() {
    session.watch("east", event -> {});
    Request watch = next();
    watch.answer("'status':'ok'");
    watch.socket().say("'type':'snapshot','board':'east','seq':3,'era':'0'");
    watch.socket().say("'type':'snapshot','board':'east','seq':4,'era':'" + RESTORED + "'");

    assertThat(eraSentWith(2)).isEqualTo("0@3");
    assertThat(eraSentWith(2)).isEqualTo(RESTORED + "@4");
    assertThat(eraSentWith(4)).isEqualTo(RESTORED + "@4");
    var read = session.read("east");
    next().answer("'board':'east','seq':4,'era':'" + RESTORED + "'");
    assertThat(read.join().era()).isEqualTo(RESTORED);
    assertThat(eraSentWith(3)).isEqualTo(RESTORED + "@4");
  }

  @Test
  void aConfirmedSeqIsNotTakenForOneOfALaterEra() {
    var unused = session.edit(Edit.on("east", "[]"));
    next().confirm("east", 20);
    unused = session.edit(Edit.on("east", "[]"));
    next()
        .answer("'status':'invalid','reason':'expired','beforeLoss':true,'era':'" + RESTORED + "'");
    next().confirm("east", 2);

    assertThat(eraSentWith(20)).isEqualTo("0@20");
    assertThat(eraSentWith(2)).isEqualTo(RESTORED + "@2");
    var read = session.readAtLeast("east", 0);
    assertThat(next().number("atLeast")).isEqualTo(2);
    assertThat(read).isNotDone();
  }

  @Test
  @ExpectedToFail(
      value = "the same version in the same text may come from either read",
      withExceptions = AssertionError.class)
  void aVersionFromBeforeALaterReadKeepsItsEra() {
    for (String era : List.of("0", RESTORED)) {
      var unused = session.read("east");
      next().answer("'board':'east','seq':3,'era':'" + era + "'");
    }

    assertThat(eraSentWith(2)).isEqualTo("0@3");
  }

  @Test
  void aStoredVersionIsSentWithTheEraThatItsUserNames() {
    var unused = session.edit(Edit.on("east", "[{\"ifVersion\":2}]").seenIn("east", "0"));

    assertThat(next().text()).contains("\"era\":\"0@");
  }

  /** Has the edit rejected as {@code changed}. */
  private String eraSentWith(long version) {
    var unused = session.edit(Edit.on("east", "[{\"ifVersion\":" + version + "}]"));
    Request edit = next();
    edit.answer("'status':'rejected','board':'east','reason':'changed'");
    return edit.text().replaceFirst(".*\"era\":\"([^\"]*)\".*", "$1");
  }

  /** Returns the next request that does not ask for the features. */
  private Request next() {
    Request request = world.next();
    for (; request.is("cluster"); request = world.next()) {
      request.answer("'features':[" + features + "]");
    }
    return request;
  }
}
