package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import org.junit.jupiter.api.Test;

final class EchoFilterTest {
  private final EchoFilter filter = new EchoFilter();

  @Test
  void onlyAnotherLanesPromptRepeatIsDropped() {
    assertThat(isLogged("s1 finds s2 GONE", "lane 0", 0)).isTrue();
    assertThat(isLogged("s1 finds s2 GONE", "lane 1", 10)).isFalse();
    assertThat(isLogged("s1 finds s3 GONE", "lane 1", 20)).isTrue();
    assertThat(isLogged("s1 finds s2 GONE", "lane 0", 30)).isTrue();
    assertThat(isLogged("s1 finds s2 GONE", "lane 1", 1_030)).isTrue();
  }

  private boolean isLogged(String line, String thread, long millis) {
    var event = new LoggingEvent();
    event.setMessage(line);
    event.setThreadName(thread);
    event.setTimeStamp(millis);
    return filter.decide(event) != FilterReply.DENY;
  }
}
