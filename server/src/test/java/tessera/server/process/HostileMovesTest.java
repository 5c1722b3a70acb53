package tessera.server.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * Requests that name several boards, at their limits and beyond, through a server that has none.
 */
final class HostileMovesTest {
  private static final String SETTINGS =
      "{'app':'berth-plan','servers':['s1','s2','s3'],'init':{'berths':['B1'],'cranes':[]}}";
  private static final String BOOK = "[" + book(0, 0) + "]";

  private static ProcessCluster cluster;
  private static Http admin;

  @BeforeAll
  static void found(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 4);
    cluster.found();
    admin = cluster.server("s4").http;
    for (String board : ("a,b," + join(8, i -> "wide" + i)).split(",", -1)) {
      assertThat(admin.insist("PUT", "/v1/boards/" + board, SETTINGS).code()).isIn(200, 201);
    }
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void anEditThatIsWrongOnAnyBoardIsInvalidAndLeavesNoTrace() throws Exception {
    var ines =
        new Http(admin.port(), cluster.token("--subject=ines", "--write", "a", "--read", "b"));

    assertThat(edit(ines, "'a':%s,'b':%s".formatted(BOOK, BOOK)).code()).isEqualTo(403);
    assertThat(edit(ines, "'a':%s,'nowhere':[]".formatted(BOOK)).code()).isEqualTo(403);
    // The missing or malformed board is now the decider, and now a voter.
    for (String other : new String[] {"'0':[]", "'z':[]"}) {
      assertThat(edit(admin, "'a':" + BOOK + "," + other).code()).as(other).isEqualTo(404);
    }
    for (String boards :
        new String[] {
          "'a':%s,'b':[{'op':'sink'}]",
          "'b':%s,'a':[{'op':'sink'}]",
          "'a':%s,'b':null",
          "'a':%s,'b':''",
          "'a':%s,'b':{}",
          "'a':%s,'':[]",
          "'a':%s,'b':[],'a':[]",
          "'a':%s,'\\u0061':[]",
          "'a':%s," + join(8, i -> "'wide" + i + "':[]")
        }) {
      assertThat(edit(admin, boards.formatted(BOOK)).code()).as(boards).isEqualTo(400);
    }

    for (JsonNode board : cut(ines, "'a','b'").json().required("boards")) {
      assertThat(board.required("seq").asLong()).isZero();
      assertThat(board.required("pending")).isEmpty();
    }
  }

  @Test
  void aCutNeedsEveryBoardAndTheRightToReadIt() throws Exception {
    var omar = new Http(admin.port(), cluster.token("--subject=omar", "--read", "a"));

    assertThat(cut(omar, "'a','b'").code()).isEqualTo(403);
    assertThat(cut(omar, "'a','a'").json().required("boards")).hasSize(1);
    assertThat(cut(admin, "'a','nowhere'").code()).isEqualTo(404);
    for (String boards : new String[] {"", "'a',null", "'a',['b']", join(9, i -> "'b" + i + "'")}) {
      assertThat(cut(admin, boards).code()).as(boards).isEqualTo(400);
    }
  }

  @Test
  void eightPartsShareTheLimitOfOneEdit() throws Exception {
    IntFunction<String> eightParts =
        calls -> join(8, i -> "'wide%d':[%s]".formatted(i, join(calls, call -> book(call, 4000))));

    assertThat(edit(admin, eightParts.apply(9)).code()).isEqualTo(413);
    Http.Response answer;
    int n = 0;
    do { // On a slow machine a vote may come too late.
      answer = edit(admin, ++n, eightParts.apply(8));
    } while (n < 20 && answer.code() == 409);

    assertThat(answer.json().required("seqs")).hasSize(8);
    assertThat(cut(admin, join(8, i -> "'wide" + i + "'")).json().required("boards"))
        .hasSize(8)
        .allSatisfy(board -> assertThat(board.at("/state/calls")).hasSize(8));
  }

  private static Http.Response edit(Http client, String boards) throws Exception {
    return edit(client, 100, boards);
  }

  private static Http.Response edit(Http client, int n, String boards) throws Exception {
    return client.insist(
        "POST", "/v1/edits", "{'client':'x','n':%d,'boards':{%s}}".formatted(n, boards));
  }

  private static Http.Response cut(Http client, String boards) throws Exception {
    return client.insist("POST", "/v1/reads", "{'boards':[" + boards + "]}");
  }

  private static String book(int call, int noteBytes) {
    return "{'op':'book','call':{'id':'c%d','berth':'B1','start':%d,'end':%d,'note':'%s'}}"
        .formatted(call, call, call + 1, "x".repeat(noteBytes));
  }

  private static String join(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(","));
  }
}
