package tessera.server.gateway.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.RequestJsonReader;

/**
 * HTTP/1.1 lets no answer overtake another. So when the timeout of a pipelined request ends, those
 * of the requests before it end too.
 */
final class PipelineTimeouts {
  private static final String REASON = "a later request on this connection has run out of time";

  private PipelineTimeouts() {}

  /** Returns the timeout of a request that has yet to be served, or the default if it is bad. */
  static long millisOf(HttpRequest head, byte[] body) {
    try {
      ClientRequest message =
          body.length == 0 ? new ClientRequest() : RequestJsonReader.readBody(body);
      List<String> inUrl = new QueryStringDecoder(head.uri()).parameters().get("timeoutMs");
      if (message.timeoutMillis == ClientRequest.ABSENT && inUrl != null) {
        message.timeoutMillis = Long.parseLong(inUrl.get(0));
      }
      return RequestValidator.timeoutMillis(message);
    } catch (RequestDeniedException | IllegalArgumentException malformed) {
      return RequestValidator.timeoutMillis(new ClientRequest());
    }
  }

  /** Returns the answer to a request that is cut short while it is being served. */
  static Reply replyTo(HttpRequest head) {
    boolean onlyReads =
        head.method().equals(HttpMethod.GET)
            || head.method().equals(HttpMethod.HEAD)
            || new QueryStringDecoder(head.uri()).rawPath().equals(HttpRoutes.CUT_PATH);
    return onlyReads
        ? ServiceBridge.refusal(Answer.Refused.Reason.OVERLOADED, REASON)
        : new Reply(new Answer.Unknown(REASON + ": send this one again"), null);
  }
}
