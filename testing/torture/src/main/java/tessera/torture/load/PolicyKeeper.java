package tessera.torture.load;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/**
 * Revokes one visitor's token after another, and tries those tokens and a quota that is used up.
 */
public final class PolicyKeeper {
  /** Makes a token that may read. */
  public interface Issuer {
    String tokenFor(String subject) throws IOException, InterruptedException;
  }

  private static final String TRIAL = "trial-";
  private static final long VISIT = 8 * Time.SECOND;
  private static final int REST_MS = 100;

  private final AdditionsClient client;
  private final Path file;
  private final Issuer issuer;
  private final List<String> revoked = new ArrayList<>();
  private int trials;

  /** Writes the first policy, which the servers need for their start. */
  public PolicyKeeper(AdditionsClient client, Path file, Issuer issuer) throws IOException {
    this.client = client;
    this.file = file;
    this.issuer = issuer;
    write();
  }

  public void start() throws IOException, InterruptedException {
    client.insist(
        Ask.MAKE, TRIAL + 0, "PUT", "/v1/boards/" + TRIAL + 0, Json.object().put("app", "json"));
    client.start(0, this::revokeVisitor);
  }

  private void revokeVisitor() throws IOException, InterruptedException {
    String subject = "visitor-" + revoked.size();
    String token = issuer.tokenFor(subject);
    visit(token, subject, Json.ABSENT, VISIT / 8);
    revoked.add(subject);
    write();
    visit(token, subject, client.now(), VISIT);
    for (int i = 0; i < 3; i++) {
      String board = TRIAL + ++trials;
      var settings = Json.object().put("app", "json");
      client.record(
          Ask.EXCEED, board, settings, client.send("PUT", "/v1/boards/" + board, settings));
    }
  }

  private void visit(String token, String subject, long revokedAt, long duration)
      throws InterruptedException {
    var request = Json.object().put("subject", subject).put("revokedAt", revokedAt);
    for (long end = client.now() + duration; client.now() < end; Thread.sleep(REST_MS)) {
      var answer = client.send(token, "GET", "/v1/boards/" + TRIAL + 0, Json.object());
      client.record(Ask.VISIT, "", request, answer);
    }
  }

  private void write() throws IOException {
    var policy = Json.object();
    policy.putArray("quotas").addObject().put("boards", TRIAL + "*").put("maxBoards", 1);
    var entries = policy.putArray("revoked");
    revoked.forEach(subject -> entries.addObject().put("subject", subject));
    var draft = file.resolveSibling(file.getFileName() + ".new");
    Files.move(Files.writeString(draft, policy.toString()), file, ATOMIC_MOVE);
  }
}
