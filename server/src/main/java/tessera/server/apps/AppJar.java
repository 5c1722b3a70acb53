package tessera.server.apps;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.guard.GuardedApp;
import tessera.server.runtime.StartupException;

/**
 * A user's jar, read entirely into memory. A loader that read classes lazily would mix two versions
 * if the file were replaced while the server is running.
 */
public final class AppJar {
  private static final String SERVICES = "META-INF/services/" + App.class.getName();
  private static final int VERSION_BYTES = 8;

  private final Path file;
  private final SortedMap<String, byte[]> entries = new TreeMap<>();
  private final boolean mayHaveUndeclaredVersions;

  public AppJar(Path file) {
    this.file = file;
    try (var zip = new ZipFile(file.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (!entry.isDirectory() && !isBuildMetadata(entry.getName())) {
          entries.put(entry.getName(), zip.getInputStream(entry).readAllBytes());
        }
      }
    } catch (IOException e) {
      throw new StartupException("cannot read the jar " + file + ": " + e);
    }
    mayHaveUndeclaredVersions = SeqUse.isUndeclaredIn(entries);
  }

  /**
   * Returns the version, which is a digest of the content so that nobody can forget to change it.
   */
  public String version() {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      entries.forEach(
          (name, bytes) -> {
            digest.update((name + '\0' + bytes.length + '\0').getBytes(UTF_8));
            digest.update(bytes);
          });
      return HexFormat.of().formatHex(digest.digest(), 0, VERSION_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  boolean mayHaveUndeclaredVersions() {
    return mayHaveUndeclaredVersions;
  }

  Path file() {
    return file;
  }

  /**
   * Returns the jar's apps in each version that a board can have, with that of new boards last.
   * Only the calling thread may run them.
   *
   * <p>Boards from before format 12 ran on a loader that found no resource by its URL. They keep
   * that loader, because their logs could give other states if it found any.
   */
  List<GuardedApp> loadVersions() {
    if (entries.keySet().stream().allMatch(it -> it.endsWith(".class") || it.equals(SERVICES))) {
      return load(new Loader(), version());
    }
    List<GuardedApp> newest = load(new ResourceLoader(), version() + GuardedApp.WITH_RESOURCES);
    try {
      return Stream.concat(load(new Loader(), version()).stream(), newest.stream()).toList();
    } catch (StartupException needsResourcesToStart) {
      return newest; // No server ever started with this jar on the former loader.
    }
  }

  private List<GuardedApp> load(Loader loader, String version) {
    List<String> classes =
        new String(entries.getOrDefault(SERVICES, new byte[0]), UTF_8)
            .lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .toList();
    if (classes.isEmpty()) {
      throw new StartupException(file + " names no app; put its class's name in " + SERVICES);
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Thread owner = Thread.currentThread();
    return classes.stream()
        .map(
            name ->
                new GuardedApp(
                    instantiate(name, loader),
                    version,
                    threads::getCurrentThreadAllocatedBytes,
                    () -> requireThread(owner),
                    mayHaveUndeclaredVersions))
        .toList();
  }

  /** The guard around an app takes any throw for the app's own, so the handler is told first. */
  private static void requireThread(Thread owner) {
    Thread caller = Thread.currentThread();
    if (!caller.equals(owner)) {
      var bug =
          new AssertionError("broken invariant: an app runs only on the thread that loaded it");
      caller.getUncaughtExceptionHandler().uncaughtException(caller, bug);
      throw bug;
    }
  }

  private App instantiate(String name, Loader loader) {
    try {
      return loader.make(name);
    } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw new StartupException(
          "cannot load %s from %s, as a public App with a constructor of no arguments: %s"
              .formatted(name, file, e.getCause() != null ? e.getCause() : e));
    }
  }

  /** Matches the entries that, like timestamps, differ between two builds of the same code. */
  private static boolean isBuildMetadata(String name) {
    return name.equals("META-INF/MANIFEST.MF") || name.startsWith("META-INF/maven/");
  }

  /**
   * A child-first class loader. It prefers the jar's classes to the server's, except for the app
   * API that the two share.
   */
  private class Loader extends ClassLoader {
    Loader() {
      super(App.class.getClassLoader());
    }

    App make(String className) throws ReflectiveOperationException {
      return loadClass(className).asSubclass(App.class).getConstructor().newInstance();
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      byte[] code = entries.get(name.replace('.', '/') + ".class");
      if (code == null || name.startsWith(App.class.getPackageName() + ".")) {
        return super.loadClass(name, resolve);
      }
      synchronized (getClassLoadingLock(name)) {
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : defineClass(name, code, 0, code.length);
      }
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
      byte[] bytes = entries.get(name);
      return bytes != null ? new ByteArrayInputStream(bytes) : super.getResourceAsStream(name);
    }
  }

  /**
   * Also gives URLs of the entries, which {@code ResourceBundle} and {@code ServiceLoader} need.
   */
  private final class ResourceLoader extends Loader {
    @Override
    App make(String className) throws ReflectiveOperationException {
      return new LoaderContext(this).make(() -> super.make(className));
    }

    @Override
    public @Nullable URL getResource(String name) {
      URL own = findResource(name);
      return own != null ? own : super.getResource(name);
    }

    @Override
    protected Enumeration<URL> findResources(String name) {
      return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
    }

    @Override
    protected @Nullable URL findResource(String name) {
      if (!entries.containsKey(name)) {
        return null;
      }
      try {
        return new URL(null, new URI("app", null, "/" + name, null).toString(), new EntryHandler());
      } catch (URISyntaxException | MalformedURLException e) {
        throw new IllegalArgumentException(name, e);
      }
    }
  }

  private final class EntryHandler extends URLStreamHandler {
    @Override
    protected URLConnection openConnection(URL entry) throws IOException {
      byte[] bytes = entries.get(URI.create(entry.toString()).getPath().substring(1));
      if (bytes == null) {
        throw new FileNotFoundException(entry.toString());
      }
      return new URLConnection(entry) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() {
          return new ByteArrayInputStream(bytes);
        }
      };
    }
  }
}
