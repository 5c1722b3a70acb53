package tessera.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ParseCacheTest {
  private int parses;
  private final ParseCache<String> cache =
      new ParseCache<>(this::parse, parsed -> !parsed.equals("heavy"));

  @Test
  void anEditIsParsedOnceUntilItsLastUse() {
    cache.get(bytes("edit"));
    cache.get(bytes("edit"));
    assertThat(cache.take(bytes("edit"))).isEqualTo("edit");
    assertThat(parses).isEqualTo(1);

    cache.take(bytes("edit"));
    assertThat(parses).isEqualTo(2);
  }

  @Test
  void editsThatShareASlotAreNotMistakenForEachOther() {
    for (int i = 0; i < 10_000; i++) {
      assertThat(cache.get(bytes("edit " + i))).isEqualTo("edit " + i);
    }
  }

  @Test
  void anArrayThatItsOwnerHasReusedIsParsedAgain() {
    byte[] json = bytes("a");
    for (char letter = 'a'; letter <= 'z'; letter++) {
      json[0] = (byte) letter;
      assertThat(cache.get(json)).isEqualTo(String.valueOf(letter));
    }
  }

  @Test
  void longAndHeavyEditsAreNotKept() {
    for (int i = 0; i < 2; i++) {
      cache.get(bytes("heavy"));
      cache.get(new byte[1_000]);
    }
    assertThat(parses).isEqualTo(4);
  }

  private String parse(byte[] json) {
    parses++;
    return new String(json, UTF_8);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
