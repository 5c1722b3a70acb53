package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import io.netty.util.internal.MacAddressUtil;
import org.junit.jupiter.api.Test;

final class LoggingTest {
  @Test
  void aMachineWithoutAHardwareAddressIsNoReasonForAWarning() {
    var context = new LoggerContext();
    new Logging().configure(context);
    try {
      assertThat(context.getLogger(MacAddressUtil.class).isWarnEnabled()).isFalse();
      assertThat(context.getLogger("io.netty.channel").isWarnEnabled()).isTrue();
    } finally {
      context.stop();
    }
  }
}
