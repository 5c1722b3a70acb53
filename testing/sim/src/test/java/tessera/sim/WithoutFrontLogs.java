package tessera.sim;

import static java.lang.annotation.ElementType.METHOD;
import static java.lang.annotation.ElementType.TYPE;
import static java.lang.annotation.RetentionPolicy.RUNTIME;

import java.lang.annotation.Retention;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import tessera.sim.world.ScenarioSeed;

/** Marks a scenario that arranges the writes of a lane's own log, so it never has a front log. */
@Retention(RUNTIME)
@Target({TYPE, METHOD})
@ExtendWith(WithoutFrontLogs.Switch.class)
public @interface WithoutFrontLogs {
  /** What a front log would spoil. */
  String value();

  /** Acts on the worlds that the test's own thread makes. */
  final class Switch implements BeforeEachCallback, AfterEachCallback {
    @Override
    public void beforeEach(ExtensionContext test) {
      ScenarioSeed.allowFrontLogs(false);
    }

    @Override
    public void afterEach(ExtensionContext test) {
      ScenarioSeed.allowFrontLogs(true);
    }
  }
}
