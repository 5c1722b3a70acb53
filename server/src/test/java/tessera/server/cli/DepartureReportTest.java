package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class DepartureReportTest {
  private final DepartureReport report = new DepartureReport("s4");

  @Test
  void aServerThatTheStatusDoesNotMentionIsNotCleared() {
    String status = "{'servers': [], 'cleared': []}";

    assertThat(awaitedIn(status)).isPresent();
    assertThat(Stream.generate(() -> awaitedIn(status)).limit(20)).contains(Optional.empty());

    assertThat(report.isCleared()).isFalse();
    assertThat(report.conclusion()).contains("did not answer").doesNotContain("may be stopped");
  }

  @Test
  void aCopyOfAHistoryIsAwaitedForAsLongAsItTakes() {
    String status = "{'servers': [], 'cleared': [], 'copying': [{'board': 'north'}]}";

    assertThat(Stream.generate(() -> awaitedIn(status)).limit(20)).allMatch(Optional::isPresent);

    assertThat(awaitedIn("{'servers': [], 'cleared': ['s4']}")).isEmpty();
    assertThat(report.conclusion()).endsWith("may be stopped");
  }

  @Test
  void aKeptCopyThatDoesNotMoveEndsTheWaitWithAWarning() {
    String status =
        "{'servers': [{'name': 's4', 'health': 'up', 'vitals': {'lostCopies': 1}}], 'cleared': [],"
            + " 'keptCopies': [{'server': 's1', 'alsoOn': ['s4'], 'setAsideAt': 1}]}";

    assertThat(Stream.generate(() -> awaitedIn(status)).limit(20)).allMatch(Optional::isPresent);
    assertThat(Stream.generate(() -> awaitedIn(status)).limit(200)).contains(Optional.empty());

    assertThat(report.isCleared()).isFalse();
    assertThat(report.conclusion()).contains("Do not wipe it").doesNotContain("may be stopped");
  }

  @Test
  void aDeadServerIsReplacedOnlyOnceItsKeptCopiesHaveTheirServersAgain() {
    String status = withCopyOn("'s1', 's2'");

    assertThat(Stream.generate(() -> awaitedIn(status)).limit(100)).allMatch(Optional::isPresent);

    assertThat(awaitedIn(withCopyOn("'s1', 's2', 's3'"))).isEmpty();
    assertThat(report.isReplaced()).isTrue();
  }

  @Test
  void aDeadServersCopyThatStaysShortOfServersEndsTheWaitWithAWarning() {
    String status = withCopyOn("'s1'");

    assertThat(Stream.generate(() -> awaitedIn(status)).limit(200)).contains(Optional.empty());

    assertThat(report.isReplaced()).isFalse();
    assertThat(report.conclusion()).contains("short of servers");
  }

  @Test
  void aCopyThatNoRunningServerHasDoesNotHoldUpARemoval() {
    String status = withCopyOn("'s5'");

    assertThat(Stream.generate(() -> awaitedIn(status)).limit(20)).contains(Optional.empty());

    assertThat(report.isReplaced()).isTrue();
  }

  /** Only s1 to s3 are running. */
  private static String withCopyOn(String others) {
    String servers =
        Stream.of("s1", "s2", "s3")
            .map("{'name': '%s', 'state': 'active', 'health': 'up'}"::formatted)
            .toList()
            .toString();
    return "{'servers': %s, 'cleared': [], 'keptCopies': [{'server': 's4', 'alsoOn': [%s]}]}"
        .formatted(servers, others);
  }

  private Optional<String> awaitedIn(String status) {
    return report.awaitedIn(JsonMapper.shared().readTree(status.replace('\'', '"')));
  }
}
