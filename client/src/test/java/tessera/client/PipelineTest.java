package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

final class PipelineTest {
  private final ScriptedEnvironment world = new ScriptedEnvironment();
  private final Session session = world.session;

  /** Edit 1 opens the connection. */
  @BeforeEach
  void connect() {
    world.servers.forEach(server -> server.helloAnswer = "'status':'ok','follows':true");
    var unused = session.edit(edit(-1));
    world.next().confirm("east", 1);
  }

  @Test
  void editsAreInFlightTogetherAndReportTheirOwnOutcomesInOrder() {
    var outcomes = submit(3);
    List<Request> sent = sent();
    assertThat(chain(sent)).containsExactly("2<", "3<2", "4<3");

    sent.get(2).confirm("east", 3);
    sent.get(1).fail("rejected", "overlap");
    assertThat(outcomes).noneMatch(CompletableFuture::isDone);
    sent.get(0).confirm("east", 2);

    assertThat(kinds(outcomes)).containsExactly("Confirmed", "Rejected", "Confirmed");
    assertThat(sent()).isEmpty();
  }

  @Test
  void theSuccessorsOfAHeldEditAreResentAfterItUnderTheirOwnNames() {
    var unused = submit(3);
    List<Request> sent = sent();
    sent.get(0).fail("rejected", "held");

    Request again = world.next();
    assertThat(chain(List.of(again))).containsExactly("5<");
    assertThat(sent()).isEmpty();
    again.confirm("east", 2);

    assertThat(chain(sent())).containsExactly("3<", "4<3");
  }

  @Test
  void anEditThatCameTooEarlyIsResentAtOnceToTheSameServer() {
    var unused = submit(3);
    List<Request> sent = sent();
    sent.get(1).fail("refused", "out_of_order");
    sent.get(0).confirm("east", 2);

    List<Request> again = sent();
    assertThat(chain(again)).containsExactly("3<", "4<3");
    assertThat(again).map(Request::server).containsOnly("s1");
  }

  @Test
  void closingTellsTheEditsThatMayBeAppliedFromThoseThatCannot() {
    var outcomes = submit(3);
    sent().get(2).fail("refused", "overloaded");

    session.close();

    assertThat(kinds(outcomes)).containsExactly("Unknown", "Unknown", "Failed");
  }

  @Test
  void aMoveNeitherFollowsNorIsFollowed() {
    var unused = session.edit(edit(0));
    unused = session.edit(edit(1).and("north", "[]"));
    unused = session.edit(edit(2));

    for (int n = 2; n <= 4; n++) {
      List<Request> sent = sent();
      assertThat(chain(sent)).containsExactly(n + "<");
      sent.get(0).confirm("east", n);
    }
  }

  @Test
  void aNegativeVersionIsNeverMadeRelative() {
    var unused = session.edit(edit(0));
    unused = session.edit(Edit.on("east", "[{\"ifVersion\" : -2}]"));

    assertThat(sent()).hasSize(1);
  }

  @Test
  void aSteadyFeedMovesToTheServerThatItIsPointedTo() {
    var unused = session.edit(edit(0));
    Request last = world.next();
    for (int i = 1; last.server().equals("s1"); i++) {
      assertThat(world.millis).isLessThan(3_000);
      unused = session.edit(edit(i));
      last.answer("'status':'confirmed','seqs':{'east':2},'try':'s3'");
      world.pass(10);
      last = world.next();
    }

    assertThat(last.server()).isEqualTo("s3");
    assertThat(last.field("follows")).isEmpty();
  }

  @Test
  void editsDoNotWaitForAConnectionWhileAnotherWorks() {
    world.server("s3").roundTripMillis = 50;
    var unused = submit(1);
    world.next().answer("'status':'confirmed','seqs':{'east':2},'try':'s3'");

    unused = submit(2);

    assertThat(sent()).map(Request::server).containsExactly("s1", "s1");
  }

  @Test
  void editsThatExpiredTogetherReadOtherClientsHistoryOnce() {
    var outcomes = submit(3);
    sent().get(0).fail("unknown", "no_outcome");
    var searches = new ArrayList<String>();
    String others = "{'seq':2,'client':'x','n':1},";
    String own = "{'seq':3,'client':'me','n':3},";

    for (String events : List.of(others + own, own, "")) {
      world.next().fail("invalid", "expired");
      List<Request> sent = sent();
      sent.get(sent.size() - 1).answer("'board':'east','seq':4");
      Request page = world.next();
      searches.add(page.text().replaceAll(".*(after=\\d+).*", "$1"));
      page.answer("'events':[" + events + "{'seq':4,'client':'x','n':2}]");
    }

    assertThat(searches).containsExactly("after=1", "after=2", "after=3");
    assertThat(kinds(outcomes)).containsExactly("Failed", "Confirmed", "Failed");
  }

  @Test
  void onlyAnEditThatWasNeverSentIsReplaced() {
    var outcomes = new ArrayList<CompletableFuture<Outcome>>();
    outcomes.add(session.editLatest("ship", edit(0)));
    outcomes.add(session.editLatest("ship", edit(1)));
    sent().get(0).fail("unknown", "no_outcome");
    outcomes.add(session.editLatest("ship", edit(2)));
    outcomes.add(session.editLatest("other", edit(3)));
    outcomes.add(session.editLatest("ship", edit(4)));

    for (int value : new int[] {0, 1, 3, 4}) {
      Request request = world.next();
      assertThat(request.text()).contains("[" + value + "]");
      request.confirm("east", 2 + value);
    }

    assertThat(kinds(outcomes))
        .containsExactly("Confirmed", "Confirmed", "Failed", "Confirmed", "Confirmed");
  }

  @Test
  void aBoardThatHoldsEveryTenthEditCausesALinearNumberOfResends() {
    var outcomes = submit(5_000);
    var board = new ModelBoard();
    int requests = 0;

    while (!outcomes.get(outcomes.size() - 1).isDone()) {
      Request request = world.next();
      request.answer(board.judge(request, request.is("edit") && request.number("n") % 10 == 0));
      requests++;
    }

    assertThat(requests).isLessThan(3 * outcomes.size());
  }

  @Test
  void aQueueIsNotSentAgainAndAgainToAServerThatShedsSomeOfIt() {
    var outcomes = submit(100);
    var board = new ModelBoard();
    int requests = 0;

    while (!outcomes.get(outcomes.size() - 1).isDone()) {
      Request request = world.next();
      if (++requests % 8 == 0) {
        request.fail("refused", "overloaded");
      } else {
        request.answer(board.judge(request, false));
      }
    }

    assertThat(requests).isLessThan(4 * outcomes.size());
  }

  private List<CompletableFuture<Outcome>> submit(int count) {
    return IntStream.range(0, count).mapToObj(i -> session.edit(edit(i))).toList();
  }

  private List<Request> sent() {
    List<Request> all = List.copyOf(world.requests);
    world.requests.clear();
    return all;
  }

  private static Edit edit(int value) {
    return ModelBoard.edit(value);
  }

  private static List<String> chain(List<Request> requests) {
    return requests.stream().map(it -> it.field("n") + "<" + it.field("follows")).toList();
  }

  private static List<String> kinds(List<CompletableFuture<Outcome>> outcomes) {
    assertThat(outcomes).allMatch(CompletableFuture::isDone);
    return outcomes.stream().map(it -> it.join().getClass().getSimpleName()).toList();
  }
}
