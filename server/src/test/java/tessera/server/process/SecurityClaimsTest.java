package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A claim in testing/security.md must not outlive the test that attacks it. */
final class SecurityClaimsTest {
  private static final Path ROOT = Path.of("..");

  @Test
  void everyTestThatIsNamedExists() throws IOException {
    List<MatchResult> named =
        Pattern.compile("`(\\w+Test)\\.(\\w+)`")
            .matcher(Files.readString(ROOT.resolve("testing/security.md")))
            .results()
            .toList();
    List<Path> sources = new ArrayList<>();
    for (String module :
        List.of("groups/protocol", "groups/io", "core", "server", "client", "testing/sim")) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(module + "/src/test/java"))) {
        files.forEach(sources::add);
      }
    }

    assertThat(named).isNotEmpty();
    for (MatchResult test : named) {
      assertThat(sources)
          .as(test.group())
          .filteredOn(file -> file.endsWith(test.group(1) + ".java"))
          .anySatisfy(file -> assertThat(file).content().contains("void " + test.group(2) + "("));
    }
  }
}
