package tessera.torture.load;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.node.ObjectNode;

/** A consumer of the feed, which throws some pages away, as if it had crashed before storing. */
public final class FeedConsumer {
  private static final int CRASH_PERCENT = 15;
  private static final long PATIENCE = 60 * Time.SECOND;
  private static final int REST_MS = 200;

  private final AdditionsClient client;
  private final AtomicLong pages;
  private final int part;
  private final int parts;
  private String cursor = "";
  private long storedPage;

  public FeedConsumer(AdditionsClient client) {
    this(client, new AtomicLong(), 0, 1);
  }

  private FeedConsumer(AdditionsClient client, AtomicLong pages, int part, int parts) {
    this.client = client;
    this.pages = pages;
    this.part = part;
    this.parts = parts;
  }

  /** Returns two consumers that each go on with half of this one's boards. */
  public synchronized List<FeedConsumer> split() {
    var halves =
        List.of(
            new FeedConsumer(client, pages, part, 2 * parts),
            new FeedConsumer(client, pages, part + parts, 2 * parts));
    for (var half : halves) {
      half.cursor = cursor;
      half.storedPage = storedPage;
    }
    return halves;
  }

  public void start() {
    client.start(REST_MS, this::readPage);
  }

  /** Reads until the feed says that there is nothing more. */
  public void finish() throws InterruptedException {
    long deadline = client.now() + PATIENCE;
    while (!readPage()) {
      if (client.now() > deadline) {
        client.reportStuck("the feed to end");
        return;
      }
      Thread.sleep(REST_MS);
    }
  }

  /** Returns whether the page was empty, and no board unavailable. */
  private synchronized boolean readPage() {
    ObjectNode body = Json.object().put("boards", AdditionsClient.PREFIX + "*");
    body.put("waitMs", client.random.nextInt(2) * 500).putArray("part").add(part).add(parts);
    long page = pages.incrementAndGet();
    var request = body.deepCopy().put("page", page).put("after", storedPage);
    var exchange =
        client.send("POST", "/v1/changes", cursor.isEmpty() ? body : body.put("cursor", cursor));
    client.record(Ask.CHANGES, "", request, exchange);
    var answer = exchange.answer();
    if (exchange.is("ok") && client.random.nextInt(100) >= CRASH_PERCENT) {
      cursor = Json.text(answer, "cursor");
      storedPage = page;
    }
    return exchange.is("ok")
        && answer.path("events").isEmpty()
        && answer.path("unavailable").isEmpty();
  }
}
