package tessera.board.machine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.PrefetchingApp;
import tessera.app.State;

/** The apps that this server has loaded, by name. */
public final class AppRegistry {
  private final Map<String, App> byName = new HashMap<>();
  private final PrefetchingApp[] prefetching;

  public AppRegistry(List<App> apps) {
    apps.forEach(app -> byName.put(app.name(), app));
    prefetching =
        apps.stream().filter(PrefetchingApp.class::isInstance).toArray(PrefetchingApp[]::new);
  }

  int prefetch(@Nullable State[] states, byte[][] messages) {
    int sum = 0;
    for (PrefetchingApp app : prefetching) {
      sum += app.prefetch(states, messages);
    }
    return sum;
  }

  /**
   * Returns the app, or throws if it is missing. A replica that continued without its app would
   * checkpoint an empty board over a real one.
   */
  public App named(String name) {
    App app = byName.get(name);
    if (app == null) {
      throw new MissingAppException(name);
    }
    return app;
  }

  /** Returns an error if the operations are malformed for this app, and otherwise null. */
  public @Nullable Answer validate(String app, byte[] opsJson) {
    App named = named(app);
    try {
      named.validate(opsJson);
      return null;
    } catch (BadInputException e) {
      return malformed(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      return malformed("the application could not read the operations: " + e);
    }
  }

  /** Returns 0 for operations that the app cannot read, which {@link #validate} reports. */
  public long latestVersionNamedIn(String app, byte[] opsJson) {
    App named = named(app);
    try {
      return named.latestVersionNamedIn(opsJson);
    } catch (RuntimeException e) {
      return 0;
    }
  }

  private static Answer malformed(String message) {
    return new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, message);
  }
}
