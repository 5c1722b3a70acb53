package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

final class CertificateMonitorTest {
  private static final Instant EXPIRY = Instant.parse("2030-01-01T00:00:00Z");

  @Test
  void complainsOnceAnHourAfterTheExpiryAndAtOnceOfAnotherExpiredCertificate() {
    var monitor = new CertificateMonitor();

    assertThat(monitor.complaint(EXPIRY, EXPIRY.minusSeconds(1))).isEmpty();
    assertThat(monitor.complaint(EXPIRY, EXPIRY.plusSeconds(1))).get().asString().contains("2030");
    assertThat(monitor.complaint(EXPIRY, EXPIRY.plusSeconds(3_599))).isEmpty();
    assertThat(monitor.complaint(EXPIRY, EXPIRY.plusSeconds(3_601))).isPresent();
    assertThat(monitor.complaint(Instant.EPOCH, EXPIRY.plusSeconds(3_602))).isPresent();
  }
}
