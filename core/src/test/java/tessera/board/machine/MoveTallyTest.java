package tessera.board.machine;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.testing.BrokenPromise;

final class MoveTallyTest {
  @Test
  @ExpectedToFail(value = "a full tally gives up for good", withExceptions = BrokenPromise.class)
  void aBoardKnowsEachOfVeryManyPartners() {
    var tally = new MoveTally();

    for (int partner = 1; partner <= 40_000; partner++) {
      tally.meet("quay-" + partner);
    }

    int known = tally.partners().size();
    BrokenPromise.require(known == 40_000, "every partner is checked for half moves", known);
  }
}
