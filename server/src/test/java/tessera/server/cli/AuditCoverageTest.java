package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

final class AuditCoverageTest {
  private final AuditCoverage coverage = new AuditCoverage();

  @Test
  void onlyWhatNoServerCanReadIsAGap() {
    add("a", 0, 300, false);
    add("a", 0, 100, true);
    add("a", 200, 300, true);
    add("b", 100, 200, true);

    var gaps = RemoteOptions.object().putArray("damaged");
    coverage.listGapsIn(gaps);

    assertThat(gaps.toString()).isEqualTo("[{\"journal\":\"a\",\"from\":100,\"to\":200}]");
  }

  private void add(String journal, long from, long to, boolean isSound) {
    ObjectNode page = RemoteOptions.object();
    ObjectNode span = page.putArray("spans").addObject();
    span.put("journal", journal).put("from", from).put("to", to).put("sound", isSound);
    coverage.add(page);
  }
}
