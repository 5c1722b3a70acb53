package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import tessera.testing.BrokenPromise;

/** Tests a subject whose edits each take a tenth of a second to parse as they are admitted. */
final class CostlyEditsTest {
  @Test
  void theyDoNotHoldUpALaneForSeconds() {
    var fixture = new AdmissionFixture(100);
    fixture.clock.setStopwatch(() -> MILLISECONDS.toNanos(100L * fixture.started.size()));
    AdmissionFixture.Subject writer = fixture.subject("omar", "north");
    writer.bytes = 240_000;

    writer.send(60); // All arrive in one turn, and no other board is served until that ends.

    Duration turn = Duration.ofNanos(fixture.clock.stopwatchNanos());
    BrokenPromise.require(turn.toMillis() <= 500, "one user cannot delay the rest", turn);
  }
}
