package tessera.server.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.base.Metrics;
import tessera.server.gateway.connection.Tls;

/**
 * Reports when the server's certificate expires, and logs hourly once it has. The server keeps
 * running, because its replicas do not need the certificate.
 */
final class CertificateMonitor {
  private static final Duration REPEAT_AFTER = Duration.ofHours(1);
  private static final int POLL_SECONDS = 5;

  private Instant toldExpiry = Instant.MIN;
  private Instant quietUntil = Instant.MIN;

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the process ends.
  static void start(@Nullable Tls tls, Metrics metrics) {
    metrics.gauge(
        "certificate_expiry_time_seconds",
        "When the TLS certificate or its chain expires, in Unix time; 0 without TLS.",
        Metrics.Merge.MAX,
        () -> tls == null ? 0 : tls.expiry().getEpochSecond());
    if (tls != null) {
      var monitor = new CertificateMonitor();
      Runnable check =
          () ->
              monitor
                  .complaint(tls.expiry(), Instant.now())
                  .ifPresent(LoggerFactory.getLogger("Server")::error);
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("expiry", true))
          .scheduleWithFixedDelay(check, 0, POLL_SECONDS, SECONDS);
    }
  }

  Optional<String> complaint(Instant expiry, Instant now) {
    if (!now.isAfter(expiry) || (expiry.equals(toldExpiry) && now.isBefore(quietUntil))) {
      return Optional.empty();
    }
    toldExpiry = expiry;
    quietUntil = now.plus(REPEAT_AFTER);
    return Optional.of(
        "The TLS certificate expired at %s, so clients will refuse this server; replace the files of --tls-cert and --tls-key"
            .formatted(expiry));
  }
}
