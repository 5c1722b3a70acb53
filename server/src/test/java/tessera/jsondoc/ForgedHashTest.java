package tessera.jsondoc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ForgedHashTest {
  @Test
  @ExpectedToFail(value = "an object's hash is a sum", withExceptions = AssertionError.class)
  void objectsThatAreMadeToCollideHaveDifferentHashes() {
    var app = new JsonApp();

    assertThat(app.create(Forgery.FOUND.forged()).hash())
        .isNotEqualTo(app.create(Forgery.FOUND.genuine()).hash());
  }
}
