package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateDigestTest {
  /** The example of docs/hashes.md, which sha256sum computed. */
  @Test
  void itIsTheSha256OfTheCanonicalForm() {
    assertThat(StateDigest.of("{\"b\": [true], \"a\": 1.0}".getBytes(UTF_8)))
        .isEqualTo("90eddf64b875cb5fa184bb12503cc7309b6ce21b175521a80bd8d83082bae604");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "-0, 0",
    "-0.0e7, 0",
    "4.50, 4.5",
    "1.0E2, 100",
    "-2e-3, -0.002",
    "0.000001, 0.000001",
    "0.0000001, 1e-7",
    "1e20, 100000000000000000000",
    "1000000000000000000000, 1e+21",
    "-12.5E+300, -1.25e+301",
    "9007199254740993, 9007199254740993",
    "0.10000000000000000001, 0.10000000000000000001",
    "10e-99999999999, 1e-99999999998",
  })
  void aNumberHasOneFormAndKeepsEveryDigit(String written, String canonical) {
    assertThat(canonical("[" + written + "]")).isEqualTo("[" + canonical + "]");
  }

  @Test
  void membersAreSortedByUtf16AtEveryDepthAndElementsAreNot() {
    assertThat(canonical("{'\uFB33':1, '🚢':[3,{'b':null,'a':{}},[]], '9':false, '10':'', '':2}"))
        .isEqualTo("{'':2,'10':'','9':false,'🚢':[3,{'a':{},'b':null},[]],'\uFB33':1}");
  }

  @Test
  void aStringHasOnlyTheEscapesThatItNeeds() {
    assertThat(canonical("'\\u00e9\\/\\u000A\\u001F\\t\\\\\\'\\ud83d\\udea2\\uD83D!\\uDEA2'"))
        .isEqualTo("'é/\\n\\u001f\\t\\\\\\'🚢\\ud83d!\\udea2'");
  }

  @Test
  void aNameMayBeAsLongAsAnEditAllows() {
    String name = "n".repeat(200_000);

    assertThat(canonical("{ '" + name + "': 1}")).isEqualTo("{'" + name + "':1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1 2", "[1, ", "{'a': 1} x", "\0[1]"})
  void whatIsNotOneValueIsTakenAsItIs(String bytes) {
    assertThat(canonical(bytes)).isEqualTo(bytes);
  }

  private static String canonical(String singleQuoted) {
    byte[] json = singleQuoted.replace('\'', '"').getBytes(UTF_8);
    return UTF_8.decode(CanonicalJson.of(json)).toString().replace('"', '\'');
  }
}
