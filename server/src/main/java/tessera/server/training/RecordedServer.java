package tessera.server.training;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import tessera.server.Main;

/**
 * A server that first loads all of Tessera's classes, so that the trained cache has them. A class
 * that was first loaded in a failure would discard the code that relied on its absence.
 */
public final class RecordedServer {
  private static final String CLASS = ".class";

  private RecordedServer() {}

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (Path.of(jar).getFileName().toString().matches("tessera-(?!client).*")) {
        loadClassesOf(jar);
      }
    }
    Main.main(args);
  }

  private static void loadClassesOf(String jar) throws IOException, ClassNotFoundException {
    try (var zip = new ZipFile(jar)) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (ClassList.isClass(entry)) {
          String path = entry.getName();
          String name = path.substring(0, path.length() - CLASS.length()).replace('/', '.');
          Class.forName(name, false, RecordedServer.class.getClassLoader());
        }
      }
    }
  }
}
