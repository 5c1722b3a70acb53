package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import tessera.base.Address;

@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
final class OptionDefaultsTest {
  private final CommandSpec server = new CommandLine(new ServerCommand()).getCommandSpec();

  @TempDir private Path dir;

  @Test
  void aFlagBeatsTheEnvironmentWhichBeatsTheFile() throws IOException {
    String file = write("# s0", "name = filed", "zone = filed", "", "secret-file = a b=c");
    var environment = Map.of("TESSERA_NAME", "set", "TESSERA_ZONE", "set", "TESSERA_CONFIG", file);

    assertThat(new OptionDefaults(server, List.of("--name", "flagged"), environment).asFlags())
        .containsExactlyInAnyOrder("--zone=set", "--secret-file=a b=c");
  }

  @Test
  void aListTakesCommas() throws IOException {
    assertThat(flagsIn(write("app = a.jar, b.jar"))).containsExactly("--app=a.jar", "--app=b.jar");
  }

  @Test
  void aSwitchThatIsSetToFalseIsOff() throws IOException {
    for (boolean value : new boolean[] {true, false}) {
      var command = new ServerCommand();
      String file =
          write(
              "name = s1",
              "listen = a:1",
              "seeds = a:1",
              "data = d",
              "secret-file = f",
              "allow-plaintext = " + value);
      new CommandLine(command)
          .registerConverter(Address.class, text -> new Address(text, 1))
          .parseArgs(flagsIn(file).toArray(String[]::new));
      assertThat(command.security.allowPlaintext).isEqualTo(value);
    }
  }

  @Test
  void aMistakeIsToldByItsLineAndNotRepeated() throws IOException {
    String unknown = write("name = s1", "hunter2 = 3");
    assertThatThrownBy(() -> flagsIn(unknown))
        .hasMessageStartingWith("line 2 of ")
        .hasMessageNotContaining("hunter2");

    String twice = write("app = a.jar", "app = b.jar");
    assertThatThrownBy(() -> flagsIn(twice)).hasMessageContaining("sets --app again");
  }

  @Test
  void quotesAndCommentsDoNotBecomePartOfAValue() throws IOException {
    for (String line :
        List.of("zone = a  # rack 1", "zone = \"a\"", "data = '/srv'", "zone = # a")) {
      String file = write("name = s1", line);
      assertThatThrownBy(() -> flagsIn(file)).hasMessageMatching("line 2 of .* has quotes or a .*");
    }
  }

  @Test
  void theArchivesExampleIsSound() {
    assertThat(flagsIn("../release/tessera.conf"))
        .contains("--name=s1", "--seeds=10.0.2.1:7400", "--policy=/etc/tessera/policy.json");
  }

  private List<String> flagsIn(String file) {
    return new OptionDefaults(server, List.of("--config=" + file), Map.of()).asFlags();
  }

  private String write(String... lines) throws IOException {
    return Files.write(dir.resolve("tessera.conf"), List.of(lines)).toString();
  }
}
