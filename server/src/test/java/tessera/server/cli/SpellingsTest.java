package tessera.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tessera.server.auth.Secret;
import tessera.server.auth.Tokens;
import tessera.server.backup.ApiUrls;
import tools.jackson.databind.json.JsonMapper;

/** Tests the forms of files and URLs that editors, containers and proxies produce. */
final class SpellingsTest {
  @Test
  void settingsMayComeFromAWindowsEditor(@TempDir Path folder) throws IOException {
    String text = "# Göteborg\r\nname = s1\r\n";
    for (byte[] bytes :
        List.of(
            ("\uFEFF" + text).getBytes(UTF_8),
            ("\uFEFF" + text).getBytes(UTF_16LE),
            text.getBytes(ISO_8859_1))) {
      assertThat(flagsIn(folder, bytes)).containsExactly("--name=s1");
    }
    assertThatThrownBy(() -> flagsIn(folder, "zone = Göteborg".getBytes(ISO_8859_1)))
        .hasMessageContainingAll("line 1", "UTF-8");
  }

  private static List<String> flagsIn(Path folder, byte[] bytes) throws IOException {
    Path file = Files.write(folder.resolve("tessera.conf"), bytes);
    var spec = new CommandLine(new ServerCommand()).getCommandSpec();
    return new OptionDefaults(spec, List.of("--config=" + file), Map.of()).asFlags();
  }

  @Test
  void aUrlMayHaveCapitalsAndUnderscores() {
    URI url = ApiUrls.checked(URI.create("HTTP://tessera_s1_1:7400/"));

    assertThat(ApiUrls.of(url, "/v1/cluster")).hasToString("http://tessera_s1_1:7400/v1/cluster");
    assertThat(ApiUrls.portOf(url)).isEqualTo(7400);
    assertThatThrownBy(() -> ApiUrls.checked(URI.create("localhost:7400")))
        .hasMessageContaining("must begin with http://");
  }

  @Test
  void aTokenForTlsIsRelayedToServersThatSpeakPlainHttp() {
    var cluster =
        JsonMapper.shared()
            .readTree("{\"servers\": [{\"name\": \"s1\", \"url\": \"http://s1:1\"}]}");

    var urls = new ServerUrls(URI.create("https://proxy/tessera"), cluster);

    assertThat(urls.shortcuts()).isEmpty();
    assertThat(ApiUrls.of(urls.forQuestions().values().iterator().next(), "/v1/audit?from=1"))
        .hasToString("https://proxy/tessera/v1/servers/s1/relay?path=%2Fv1%2Faudit%3Ffrom%3D1");
  }

  @Test
  void aSecretThatDiffersByItsFinalNewlineIsNamed() {
    String phrase = "x".repeat(40);
    for (List<String> endings : List.of(List.of("", "\n"), List.of("\r\n", ""))) {
      var server = new Tokens(new Secret((phrase + endings.get(0)).getBytes(UTF_8)));
      var other = new Secret((phrase + endings.get(1)).getBytes(UTF_8));
      String token = TokenCommand.adminToken(other, "ines", Duration.ofDays(1));

      assertThatThrownBy(() -> server.verify(token, 0)).hasMessageContaining("final newline");
    }
  }
}
