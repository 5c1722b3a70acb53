package tessera.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.http.HttpClient;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The HTTP connections of all of a client's sessions. The JDK cannot drop them one by one. */
final class HttpPool {
  /** An abandoned JDK client keeps its thread until it is collected. */
  private static final long RENEWAL_GAP_NANOS = SECONDS.toNanos(30);

  private final HttpClient.Builder builder =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
  private @Nullable HttpClient client;
  private @Nullable Long droppedNanos;

  HttpPool(@Nullable SSLContext trust) {
    if (trust != null) {
      builder.sslContext(trust);
    }
    client = builder.build();
  }

  synchronized HttpClient client() {
    if (client == null) {
      client = builder.build();
    }
    return client;
  }

  /** Has later requests use new connections. Those that are under way go on. */
  synchronized void drop(long nowNanos) {
    if (droppedNanos == null || nowNanos - droppedNanos >= RENEWAL_GAP_NANOS) {
      droppedNanos = nowNanos;
      client = null;
    }
  }
}
