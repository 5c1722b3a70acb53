package tessera.board;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.app.App;

/** The kinds of board that this server can hold. */
final class Apps {
  private final Map<String, App> byName = new HashMap<>();

  Apps(List<App> apps) {
    apps.forEach(app -> byName.put(app.name(), app));
  }

  /** A replica that went on without its app would checkpoint an empty board over a real one. */
  App named(String name) {
    App app = byName.get(name);
    if (app == null) {
      throw new IllegalStateException("this server lacks the app '" + name + "' of a board");
    }
    return app;
  }
}
