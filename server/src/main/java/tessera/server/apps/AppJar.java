package tessera.server.apps;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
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

  Path file() {
    return file;
  }

  List<App> load() {
    List<String> classes =
        new String(entries.getOrDefault(SERVICES, new byte[0]), UTF_8)
            .lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .toList();
    if (classes.isEmpty()) {
      throw new StartupException(file + " names no app; put its class's name in " + SERVICES);
    }
    var loader = new Loader();
    return classes.stream().map(name -> instantiate(name, loader)).toList();
  }

  private App instantiate(String name, ClassLoader loader) {
    try {
      return loader.loadClass(name).asSubclass(App.class).getConstructor().newInstance();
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
  private final class Loader extends ClassLoader {
    Loader() {
      super(App.class.getClassLoader());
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
}
