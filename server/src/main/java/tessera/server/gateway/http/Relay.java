package tessera.server.gateway.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.RequestDeniedException;

/**
 * Asks another server of the cluster a question for an operator who reaches it only through a
 * proxy. It passes on the operator's own token, and so lends no right.
 */
final class Relay {
  /** The questions whose answers differ from server to server. None of them changes anything. */
  private static final Pattern PATH =
      Pattern.compile(
          "/v1/(secrets|policy|audit|edit-times|replicas(/[\\w.-]+)?|boards/[\\w.-]+/history)"
              + "(\\?[\\w.:=&-]*)?");

  private static final int THREADS = 16;
  private static final int MAX_WAITING = 64;
  private static final int CONNECT_MILLIS = 2_000;

  /** A command waits for ten seconds. */
  private static final int READ_MILLIS = 7_000;

  private static final int MAX_BYTES =
      (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / (8 * THREADS));

  private static final ThreadPoolExecutor ASKERS =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          10,
          SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          new DefaultThreadFactory("relay", true));

  static {
    ASKERS.allowCoreThreadTimeOut(true);
  }

  private Relay() {}

  /** Checks the values of the parameter {@code path}. */
  static String pathIn(@Nullable List<String> values) {
    if (values == null || values.size() != 1 || !PATH.matcher(values.get(0)).matches()) {
      throw RequestDeniedException.malformed(
          "\"path\" must be that of a server's secrets, policy, audit, edit-times or replicas, or of a history");
    }
    return values.get(0);
  }

  /** The callback runs on any thread. */
  static void ask(String url, String authorization, Consumer<FullHttpResponse> done) {
    try {
      ASKERS.execute(() -> done.accept(get(url, authorization)));
    } catch (RejectedExecutionException e) {
      done.accept(
          refusal(Answer.Refused.Reason.OVERLOADED, "this server relays too many requests"));
    }
  }

  private static FullHttpResponse get(String url, String authorization) {
    try {
      var http = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
      http.setInstanceFollowRedirects(false);
      http.setRequestProperty("Authorization", authorization);
      http.setConnectTimeout(CONNECT_MILLIS);
      http.setReadTimeout(READ_MILLIS);
      int status = http.getResponseCode();
      try (InputStream in = status < 400 ? http.getInputStream() : http.getErrorStream()) {
        byte[] body = in == null ? new byte[0] : in.readNBytes(MAX_BYTES + 1);
        return body.length > MAX_BYTES
            ? refusal(Answer.Refused.Reason.OVERLOADED, "the answer is too large to relay")
            : HttpResponses.response(
                HttpResponseStatus.valueOf(status),
                "application/json",
                Unpooled.wrappedBuffer(body));
      }
    } catch (IOException | IllegalArgumentException e) {
      String why = "no answer from %s (%s)".formatted(url, e.getClass().getSimpleName());
      return refusal(Answer.Refused.Reason.CATCHING_UP, why);
    }
  }

  private static FullHttpResponse refusal(Answer.Refused.Reason reason, String why) {
    return HttpResponses.of(ServiceBridge.refusal(reason, why));
  }
}
