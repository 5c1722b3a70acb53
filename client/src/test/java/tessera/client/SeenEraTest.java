package tessera.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SeenEraTest {
  @Test
  void theNinthEraFollowsTheEighthAlthoughItsIdNoLongerBeginsWithThatOne() {
    assertThat(new SeenEra(idOf(2, 9), 0).follows(idOf(1, 8))).isTrue();
    assertThat(new SeenEra(idOf(2, 9), 0).follows(SeenEra.FIRST)).isTrue();
    assertThat(new SeenEra(idOf(1, 8), 0).follows(idOf(2, 9))).isFalse();
  }

  private static String idOf(int oldest, int latest) {
    return IntStream.rangeClosed(oldest, latest)
        .mapToObj(era -> ".%d00-%016x".formatted(era, era))
        .collect(joining("", SeenEra.FIRST, ""));
  }
}
