package tessera.board.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class RelativeVersionsTest {
  @Test
  void eachOperationGetsTheSeqOfTheEditThatItNames() {
    byte[] ops = json("[{'ifVersion':-7,'id':'a\\\\'},{'set':{'a':['}']},'ifVersion':-12}]");

    assertThat(RelativeVersions.resolve(ops, n -> 1_000 + n))
        .isEqualTo(json("[{'ifVersion':1007,'id':'a\\\\'},{'set':{'a':['}']},'ifVersion':1012}]"));
    assertThat(RelativeVersions.resolve(ops, n -> n == 7 ? 1 : 0)).isNull();
  }

  @Test
  void whatOnlyLooksLikeARelativeVersionIsLeftAlone() {
    for (String text :
        List.of(
            "[{'ifVersion':7}]",
            "[{'value':{'ifVersion':-7}}]",
            "[[{'ifVersion':-7}]]",
            "[{'x\\'ifVersion':-7}]",
            "[{'ifVersion':-7.5}]",
            "[{'ifVersion':-7e1}]",
            "[{'ifVersion':-99999999999999999999}]",
            "[{'ifVersion':-7",
            "[{'ifVer\\")) {
      byte[] ops = json(text);
      assertThat(RelativeVersions.resolve(ops, n -> 1)).as(text).isSameAs(ops);
    }
  }

  private static byte[] json(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }
}
