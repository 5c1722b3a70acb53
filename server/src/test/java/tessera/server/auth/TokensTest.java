package tessera.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.KeptCopyName;
import tessera.api.RecoveredName;
import tessera.base.ServerId;
import tessera.server.testing.Await;

final class TokensTest {
  private static final Rights INES =
      new Rights("ines", false, List.of("south"), List.of("north*"), 2_000_000);

  private final Tokens tokens = new Tokens(new Secret("a".repeat(32).getBytes(UTF_8)));

  @Test
  void aTokenCarriesItsRightsUntilItExpiresThoughItIsCached() throws Exception {
    String token = tokens.issue(INES);

    assertThat(tokens.verify(token, 1_999_999)).isEqualTo(INES);
    assertThatThrownBy(() -> tokens.verify(token, 2_000_000)).hasMessageContaining("expired");
  }

  @Test
  void forgeriesProveNothing() {
    String[] genuine = tokens.issue(INES).split("\\.", -1);
    String admin = encoded("{\"sub\":\"ines\",\"exp\":2000,\"admin\":true}");
    List<String> forgeries =
        List.of(
            new Tokens(new Secret("b".repeat(32).getBytes(UTF_8))).issue(INES),
            genuine[0] + "." + admin + "." + genuine[2],
            encoded("{\"alg\":\"none\"}") + "." + admin + ".",
            encoded("null") + "." + admin + "." + genuine[2],
            genuine[0] + "." + genuine[1] + "." + genuine[2] + "=".repeat(40_000),
            "..",
            "");

    for (String forgery : forgeries) {
      assertThatThrownBy(() -> tokens.verify(forgery, 0)).isInstanceOf(BadTokenException.class);
    }
  }

  @Test
  void aTokenCannotBePadded() throws Exception {
    String token = tokens.issue(INES);

    for (String padding : List.of("=".repeat(30_000), "\u0100 =", "!", "\n=")) {
      assertThatThrownBy(() -> tokens.verify(token + padding, 0))
          .isInstanceOf(BadTokenException.class);
    }
    assertThat(tokens.verify(token + "=\n", 0)).isEqualTo(INES);
  }

  @Test
  void endlessLongTokensDoNotStayInMemory() throws Exception {
    IntFunction<String> longToken =
        n -> tokens.issue(new Rights("ines" + n, false, List.of("x".repeat(23_000)), List.of(), 1));
    String token = longToken.apply(0);
    assertThat(tokens.verify(token, 0).subject()).isEqualTo("ines0");
    var first = new WeakReference<>(token);

    for (int i = 1; i < 1_000; i++) {
      token = longToken.apply(i);
      tokens.verify(token, 0);
    }
    // The JVM ignores a request to collect while another thread is in a JNI critical section.
    Await.until(
        "the first is collected",
        () -> {
          System.gc();
          return first.refersTo(null);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "*, north, true",
    "north, north, true",
    "north, north2, false",
    "north*, north, true",
    "*-quay, north-quay, true",
    "*-quay, north-quay2, false",
    "a*b*c, abxbcbc, true",
    "a.c, abc, false",
    "*a*a*a*a*a*a*a*a*a*a*a*a*a*a*a*b, aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa, false"
  })
  void onlyAStarIsSpecialInAGlob(String glob, String board, boolean matches) {
    var reader = new Rights("ines", false, List.of(glob), List.of(), 0);

    assertThat(reader.mayRead(board)).isEqualTo(matches);
    assertThat(reader.mayWrite(board)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "north, north, true",
    "nor*, north, true",
    "*, north, true",
    "south, north, false",
    "recovered-*, north, false",
    "*.north, north, false",
    "port-*, port-of-rotterdam-maasvlakte-terminal-2, true",
    "port-of-rotterdam-maasvlakte-termin, port-of-rotterdam-maasvlakte-terminal-2, false",
    "*-termin, port-of-rotterdam-maasvlakte-terminal-2, false",
    "port-of-rotterdam-maasvlakte-terminal-1*, port-of-rotterdam-maasvlakte-terminal-2, false",
    "*, '', true",
    "r*, '', false"
  })
  void aKeptCopyIsReadOnlyByThoseWhoMayReadItsOriginal(String glob, String original, boolean may) {
    String copy = KeptCopyName.of(new ServerId("s1"), "1", original);

    assertThat(new Rights("ines", false, List.of(glob), List.of(), 0).mayRead(copy)).isEqualTo(may);
    assertThat(new Rights("ines", false, List.of(), List.of(glob), 0).mayRead(copy)).isEqualTo(may);
    assertThat(
            new Rights("ines", false, List.of(glob), List.of(), 0)
                .mayRead(RecoveredName.restored(copy)))
        .isEqualTo(may);
  }

  @ParameterizedTest
  @CsvSource({
    "r*,    recovered-1.north,             false",
    "north, recovered-1.north,             true",
    "r*,    recovered-2.recovered-1.north, false",
    "1*,    recovered-1.1.north,           false",
    "r*,    recovered-cargo,               true"
  })
  void aBoardThatHasLostItsNameKeepsTheRightsOfThatName(String glob, String board, boolean may) {
    assertThat(new Rights("ines", false, List.of(glob), List.of(), 0).mayRead(board))
        .isEqualTo(may);
    assertThat(new Rights("ines", false, List.of(), List.of(glob), 0).mayRead(board))
        .isEqualTo(may);
  }

  private static String encoded(String json) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
  }
}
