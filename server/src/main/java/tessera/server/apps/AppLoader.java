package tessera.server.apps;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.app.App;
import tessera.berthplan.BerthPlanApp;
import tessera.directory.DirectoryApp;
import tessera.guard.GuardedApp;
import tessera.jsondoc.JsonApp;
import tessera.server.gateway.json.NameSyntax;
import tessera.server.runtime.StartupException;

/** Loads all the apps of one server. */
public final class AppLoader {
  private AppLoader() {}

  /** Returns the built-in apps, followed by each jar's apps in the order given. */
  public static List<App> with(List<Path> jars) {
    List<App> apps = new ArrayList<>(List.of(new BerthPlanApp(), new JsonApp()));
    List<String> taken = new ArrayList<>(apps.stream().map(App::name).toList());
    taken.add(new DirectoryApp().name());
    for (Path file : jars) {
      var jar = new AppJar(file);
      for (App app : jar.load()) {
        if (!NameSyntax.isValid(app.name()) || taken.contains(app.name())) {
          throw new StartupException(
              "%s calls an app '%s'; a name matches %s, and is none of %s"
                  .formatted(file, app.name(), NameSyntax.PATTERN, taken));
        }
        apps.add(new GuardedApp(app, jar.version()));
      }
    }
    return apps;
  }
}
