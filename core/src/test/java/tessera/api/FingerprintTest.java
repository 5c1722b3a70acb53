package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  @Test
  void spellingDoesNotCount() {
    assertSame(
        "[{'a':1,'b':{'c':[true,null],'d':''}}]",
        " [ {'b': {'d':'', 'c':[true ,\nnull]},\t'\\u0061':1} ]");
    assertSame(
        "'/\\b\\f\\n\\r\\t\\'\\\\'", "'\\/\\u0008\\u000c\\u000A\\u000d\\u0009\\u0022\\u005c'");
    assertSame("[100]", "[100.0]", "[1e2]", "[1E+2]", "[0.1e3]", "[1000e-1]");
    assertSame("[-0.025]", "[-2.5e-2]", "[-25.00E-3]");
    assertSame("[0]", "[-0]", "[0.0]", "[0e7]");
  }

  @Test
  void anyCharacterMayBeEscapedAtAnyPlace() {
    var random = new Random(1);
    int[] alphabet = "ab ,:]}é€😀\u007f\u0080\u07ff\u0800\uffff".codePoints().toArray();
    for (int round = 0; round < 5_000; round++) {
      var plain = new StringBuilder();
      var escaped = new StringBuilder();
      for (int left = random.nextInt(30); left > 0; left--) {
        String next = Character.toString(alphabet[random.nextInt(alphabet.length)]);
        plain.append(next);
        if (random.nextInt(6) == 0) {
          next.chars().forEach(unit -> escaped.append("\\u%04x".formatted(unit)));
        } else {
          escaped.append(next);
        }
      }
      assertSame("['" + plain + "']", "['" + escaped + "']", "['" + plain + "'        ]");
    }
  }

  @Test
  void differentValuesDiffer() {
    var values =
        List.of(
            "[]",
            "{}",
            "[[]]",
            "[{}]",
            "[[],[]]",
            "[[[]]]",
            "[1,2]",
            "[2,1]",
            "[12]",
            "[[1],2]",
            "[1,[2]]",
            "[[1,2]]",
            "['1']",
            "[1]",
            "[-1]",
            "[10]",
            "[0.1]",
            "[101]",
            "[11]",
            "[0]",
            "[true]",
            "[false]",
            "[null]",
            "['true']",
            "['']",
            "[' ']",
            "['\\u0000']",
            "['a','b']",
            "['ab']",
            "['a,b']",
            "['\\ud83d']",
            "['\\ude00']",
            "{'a':'b'}",
            "{'b':'a'}",
            "{'a':1,'b':2}",
            "{'a':2,'b':1}",
            "{'a':{'b':1},'c':{}}",
            "{'a':{},'c':{'b':1}}",
            "[9007199254740992]",
            "[9007199254740993]",
            "[18446744073709551617]",
            "[1" + "1".repeat(80) + "]",
            "[2" + "1".repeat(80) + "]");

    assertThat(values.stream().map(FingerprintTest::of)).doesNotHaveDuplicates();
  }

  @Test
  void similarEditsDoNotCollide() {
    var seen = new HashSet<Long>();
    for (int i = 0; i < 500; i++) {
      for (int j = 0; j < 500; j++) {
        seen.add(of("[{'id':'c" + i + "','start':" + j + "}]"));
      }
    }

    assertThat(seen).hasSize(250_000);
  }

  @Test
  void theBoardOfAPartCountsAndTheOrderOfPartsDoesNot() {
    long move = ofEdit(part("east", "[1]"), part("west", "[2]"));

    assertThat(ofEdit(part("west", "[2]"), part("east", "[1]"))).isEqualTo(move);
    assertThat(ofEdit(part("east", "[2]"), part("west", "[1]"))).isNotEqualTo(move);
    assertThat(ofEdit(part("east", "[1]"), part("north", "[2]"))).isNotEqualTo(move);
    assertThat(ofEdit(part("east", "[1]"))).isNotEqualTo(move);
  }

  @Test
  void anyBytesHaveOne() {
    var random = new Random(2);
    byte[] alphabet = "[]{}\"\\ud83:,-.e0t \u00e9".getBytes(UTF_8);
    for (int round = 0; round < 50_000; round++) {
      byte[] noise = new byte[random.nextInt(24)];
      for (int i = 0; i < noise.length; i++) {
        noise[i] = alphabet[random.nextInt(alphabet.length)];
      }
      assertThat(Fingerprint.ofPart("north", noise)).isNotEqualTo(Fingerprint.NONE);
    }
    assertThat(of("[".repeat(1 << 18))).isNotEqualTo(Fingerprint.NONE);
  }

  /** Logs store it, so a resend after an upgrade must have the same one. */
  @Test
  void itNeverChanges() {
    assertThat(of("[{'op':'add','path':'/a long name é','value':[-1.5,true,null]}]"))
        .isEqualTo(1992406764313900033L);
  }

  private static void assertSame(String json, String... others) {
    assertThat(Stream.of(others).map(FingerprintTest::of)).as(json).containsOnly(of(json));
  }

  private static long of(String json) {
    return part("north", json).fingerprint();
  }

  private static long ofEdit(Request.Part... parts) {
    return new Request.Edit("s", "c", 1, 0, 0, List.of(parts)).fingerprint();
  }

  private static Request.Part part(String board, String json) {
    return new Request.Part(board, json.replace('\'', '"').getBytes(UTF_8));
  }
}
