package tessera.torture.fault;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;

/**
 * Documents of up to 12 MB, which fill an experiment's heaps and disks. Their requests are too
 * large for the record, so all that is asked of them is to keep their confirmed {@code seq}s.
 */
final class LargeBoards {
  private static final int PARTS = 60;
  private static final String PART = "x".repeat(200_000);

  final List<String> names;
  private final SideCluster side;
  private final Map<String, Long> seqs = new ConcurrentHashMap<>();
  private final AtomicLong lastN = new AtomicLong();

  LargeBoards(SideCluster side, int count, RandomChoices choices) throws InterruptedException {
    this.side = side;
    names = IntStream.range(0, count).mapToObj(i -> "large-" + i).toList();
    for (String board : names) {
      var settings = Json.object().put("app", "json").put("replicas", 3);
      settings.set("servers", Json.array(Faults.names(choices.some(3)))).putObject("init");
      side.require(
          "the making of " + board,
          () ->
              side.client.request("s1", "PUT", "/v1/boards/" + board, settings.toString()).join());
      seqs.put(board, 0L);
    }
  }

  /** Sends 200 KB to every board at once, each through another server, so many times. */
  void write(int rounds) {
    for (int round = 0; round < rounds; round++) {
      seqs.keySet().stream().map(this::write).toList().forEach(CompletableFuture::join);
    }
  }

  private CompletableFuture<Void> write(String board) {
    long n = lastN.incrementAndGet();
    var edit = Json.object().put("client", "filler").put("n", n).put("timeoutMs", 1_000);
    var add = edit.putObject("boards").putArray(board).addObject().put("op", "add");
    add.put("path", "/" + seqs.getOrDefault(board, 0L) % PARTS).put("value", PART);
    String server = side.names.get((int) (n % side.names.size()));
    return side.client
        .request(server, "POST", "/v1/edits", edit.toString())
        .thenAccept(
            answer ->
                seqs.merge(board, Json.number(answer.answer().path("seqs"), board), Math::max));
  }

  void requireKept() throws InterruptedException {
    for (var board : seqs.entrySet()) {
      String path = "/v1/boards/%s?atLeast=%d".formatted(board.getKey(), board.getValue());
      if (!side.require("a read of " + path, () -> side.client.get("s1", path))) {
        return;
      }
    }
  }

  /** Asks at once for the deletion of these boards, which may take until a fault is over. */
  void delete(List<String> some) {
    some.forEach(seqs::remove);
    some.stream().map(this::delete).toList().forEach(CompletableFuture::join);
  }

  private CompletableFuture<Exchange> delete(String board) {
    return side.client.request("s1", "DELETE", "/v1/boards/" + board + "?purge=true", "");
  }

  void deleteAll() throws InterruptedException {
    delete(names);
    for (String board : names) {
      if (!side.require(
          "the deletion of " + board,
          () -> delete(board).join(),
          answer -> answer.is("ok") || answer.http() == 404)) {
        return;
      }
    }
  }
}
