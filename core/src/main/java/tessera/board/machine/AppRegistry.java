package tessera.board.machine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.app.App;
import tessera.app.BadInputException;

/** The kinds of board that this server can hold. */
public final class AppRegistry {
  private final Map<String, App> byName = new HashMap<>();

  public AppRegistry(List<App> apps) {
    apps.forEach(app -> byName.put(app.name(), app));
  }

  /** A replica that went on without its app would checkpoint an empty board over a real one. */
  public App named(String name) {
    App app = byName.get(name);
    if (app == null) {
      throw new MissingAppException(name);
    }
    return app;
  }

  /** Why no board of this kind could make sense of the operations, or null if one could. */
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

  private static Answer malformed(String message) {
    return new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, message);
  }
}
