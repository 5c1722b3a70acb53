import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.*;

/** Uses the generated Java client. Its arguments are a server's URL and an admin's token. */
public final class Walkthrough {
  private static final String BOARD = "from-java";
  private static final long BEYOND_32_BITS = 1L << 40;

  public static void main(String[] args) throws Exception {
    var client = new ApiClient().setBasePath(args[0]);
    client.setBearerToken(args[1]);
    var api = new DefaultApi(client);
    useABoard(api);
    lookInside(api);
    manage(api);
    // OkHttp's idle threads would keep the process alive for a minute.
    System.exit(0);
  }

  private static void useABoard(DefaultApi api) throws Exception {
    var settings = new BoardSettings().app("json").init(Map.of("ship", "Aurora"));
    insist(() -> api.createBoard(BOARD, settings, null));

    Edit edit = removal(BEYOND_32_BITS);
    Long seq = insist(() -> api.edit(edit)).getSeqs().get(BOARD);
    expect(seq, 1L);
    expect(insist(() -> api.readBoard(BOARD, seq, null, null, null, null, null, null)).getSeq(), seq);
    expect(insist(() -> api.readBoard(BOARD, null, null, null, null, 0L, null, null)).getSeq(), 0L);
    var sides = new DiffSides().from(new DiffSide().board(BOARD));
    expect(insist(() -> api.diff(sides.to(new DiffSide().board(BOARD).seq(0L)), null)).getFromSeq(), seq);
    var boards = new ReadBoardsRequest().boards(List.of(BOARD));
    expect(insist(() -> api.readBoards(boards)).getBoards().get(BOARD).getState(), Map.of());
    EditEvent event = insist(() -> api.readHistory(BOARD, 0L, null, 10L, null, null, null, null, null)).getEvents().get(0);
    expect(event.getN(), BEYOND_32_BITS);
    expect(event.getOps(), edit.getBoards().get(BOARD));

    try {
      insist(() -> api.edit(removal(BEYOND_32_BITS + 1)));
      throw new AssertionError("the second removal was confirmed");
    } catch (ApiException e) {
      expect(Rejected.fromJson(e.getResponseBody()).getSeq(), seq);
    }
  }

  private static void lookInside(DefaultApi api) throws Exception {
    expect(api.checkHealth().getStatus(), Ok.StatusEnum.OK);
    expect(insist(api::listServers).getServers().size(), 5);
    expect(insist(api::listRosters).getBoards().get(BOARD).size(), 3);
    expect(insist(() -> api.getStatus(null)).getServers().get(0).getName(), "s1");
    expect(insist(() -> api.describeBoard(BOARD, null)).getEntry().getApp(), "json");
    expect(insist(() -> api.listBoards(null, null, null, null, null, null)).getBoards().isEmpty(), false);
    expect(insist(() -> api.listBoards(BOARD, null, null, null, null, null)).getBoards().size(), 1);
    var feed = new ChangesRequest().boards(BOARD);
    expect(insist(() -> api.readChanges(feed, null)).getEvents().get(0).getBoard(), BOARD);
    expect(insist(() -> api.search("No such ship", null, null, null)).getMatches().size(), 0);
    expect(insist(() -> api.listReplicas(null, null)).getReplicas().isEmpty(), false);
    expect(insist(() -> api.readAuditLog(null, null, null)).getEntries().isEmpty(), false);
    expect(api.listSecrets().getAccepts().size(), 1);
    expect(insist(api::readMetrics).contains("tessera_peers"), true);
  }

  private static void manage(DefaultApi api) throws Exception {
    expect(insist(() -> api.foundCluster(null)).getCreated(), false);
    insist(() -> api.resizeBoard(BOARD, new ResizeBoardRequest().replicas(3L), null, null));
    insist(() -> api.undrainServer("s1", null, null));
    expect(insist(() -> api.labelBoard(BOARD, Map.of("port", "rtm"), null, null)).getLabels(), Map.of("port", "rtm"));
    expect(insist(() -> api.deleteBoard(BOARD, null, null, null)).getMessage(), BOARD + " is deleted");
    expect(insist(() -> api.undeleteBoard(BOARD, null, null)).getMessage(), BOARD + " is back");
  }

  private static Edit removal(long n) {
    List<Object> ops = List.of(Map.of("op", "remove", "path", "/ship"));
    return new Edit().client("java").n(n).at(System.currentTimeMillis()).boards(Map.of(BOARD, ops));
  }

  /** Repeats a request that was refused or has no outcome, as any client must. */
  private static <T> T insist(Callable<T> request) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.call();
      } catch (ApiException e) {
        if (e.getCode() < 503 || attempt == 100) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }

  private static void expect(Object actual, Object expected) {
    if (!Objects.equals(actual, expected)) {
      throw new AssertionError("expected " + expected + ", but got " + actual);
    }
  }
}
