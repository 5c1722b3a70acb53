package tessera.server.apps;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.app.App;
import tessera.berthplan.BerthPlanApp;
import tessera.directory.DirectoryApp;
import tessera.guard.GuardedApp;
import tessera.jsondoc.JsonApp;
import tessera.server.gateway.json.NameSyntax;
import tessera.server.runtime.StartupException;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** Loads all the apps of one server. */
public final class AppLoader {
  private static final Logger LOG = LoggerFactory.getLogger(AppLoader.class);

  private final List<AppJar> jars;

  /** Reads the jars, so that all threads get the same code. */
  public AppLoader(List<Path> files) {
    jars = files.stream().map(AppJar::new).toList();
    jars.stream().filter(AppJar::mayHaveUndeclaredVersions).forEach(AppLoader::warnOfVersions);
  }

  /** Loads the apps of a command that runs them on the calling thread alone. */
  public static List<App> with(List<Path> jars) {
    return new AppLoader(jars).load();
  }

  private static void warnOfVersions(AppJar jar) {
    LOG.warn(
        "{} reads seq in a state that is no VersionedState, so accept-loss will refuse its boards"
            + " without --unsafe-versions",
        jar.file());
  }

  /**
   * Returns the built-in apps, followed by each jar's apps in the order given. The jars' classes
   * are loaded anew, and only for the calling thread, so an app's static fields need not be safe
   * for several threads.
   */
  public List<App> load() {
    List<App> apps = new ArrayList<>(List.of(new BerthPlanApp(), new JsonApp()));
    List<String> taken = new ArrayList<>(apps.stream().map(App::name).toList());
    taken.add(new DirectoryApp().name());
    if (!jars.isEmpty()) {
      makeSharedMapperDeterministic();
    }
    for (AppJar jar : jars) {
      for (GuardedApp app : jar.loadVersions()) {
        String name = app.ownName();
        if (!NameSyntax.isValid(name) || taken.contains(name)) {
          throw new StartupException(
              "%s calls an app '%s'; a name matches %s, and is none of %s"
                  .formatted(jar.file(), name, NameSyntax.PATTERN, taken));
        }
        apps.add(app);
      }
    }
    return apps;
  }

  /**
   * Stops {@link JsonMapper#shared} from throwing when names collide in its table, which depends on
   * what else this server has parsed. Apps use that mapper, and a board keeps its app's version for
   * good, so it cannot be left to them. Jackson offers no way to configure it.
   */
  private static void makeSharedMapperDeterministic() {
    try {
      Field features = TokenStreamFactory.class.getDeclaredField("_factoryFeatures");
      features.setAccessible(true);
      JsonFactory shared = JsonMapper.shared().tokenStreamFactory();
      int overflow = TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW.getMask();
      features.setInt(shared, features.getInt(shared) & ~overflow);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the Jackson that the server was built with", e);
    }
  }
}
