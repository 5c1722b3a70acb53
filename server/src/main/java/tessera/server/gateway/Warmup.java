package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.StallDetector;
import tessera.server.audit.AuditEntry;
import tessera.server.auth.Rights;
import tessera.server.auth.Tokens;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.http.HttpResponses;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestJsonReader;

/**
 * Processes a token, two requests, an audit entry and an answer before the port opens, without
 * submitting anything. The first of each loads a library, which on an event loop would delay all of
 * its connections.
 */
final class Warmup {
  private static final long TOKEN_MILLIS = 3_600_000;
  private static final String EDIT = "{\"client\":\"c\",\"n\":1,\"boards\":{\"b\":[{}]}}";
  private static final String CREATE = "{\"app\":\"a\",\"init\":{\"k\":[1.5]}}";

  private Warmup() {}

  static void run(Tokens tokens) {
    long nowMillis = System.currentTimeMillis();
    var rights = new Rights("rehearsal", true, List.of(), List.of(), nowMillis + TOKEN_MILLIS);
    RequestValidator bearer = RequestValidator.of(tokens, tokens.issue(rights));
    var stalls = new StallDetector(Long.MAX_VALUE, System.nanoTime(), nowMillis);
    bearer.edit(RequestJsonReader.readBody(EDIT.getBytes(UTF_8)), nowMillis, stalls.newStamper());
    ClientRequest create = RequestJsonReader.readBody(CREATE.getBytes(UTF_8));
    create.board = "b";
    bearer.create(create);
    new AuditEntry("", nowMillis, "", "", "", "", "", "", null).toJson();
    HttpResponses.of(new Reply(new Answer.Confirmed(Map.of("b", 1L)), null)).release();
  }
}
