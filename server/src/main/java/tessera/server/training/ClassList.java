package tessera.server.training;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.objectweb.asm.ClassReader;

/**
 * Lists all classes and lambdas of some jars, for the launcher's class archive. A training run
 * would miss those of a failover, and the JVM would then generate them while clients wait. See
 * journal/experiments/short-failovers.md.
 */
public final class ClassList {
  private static final int CONSTANT_INVOKE_DYNAMIC = 18;

  private ClassList() {}

  /** Prints the list in the format of {@code -XX:SharedClassListFile}. */
  public static void main(String[] jars) throws IOException {
    for (String jar : jars) {
      try (var zip = new ZipFile(jar)) {
        for (ZipEntry entry : Collections.list(zip.entries())) {
          if (isClass(entry)) {
            try (InputStream in = zip.getInputStream(entry)) {
              print(new ClassReader(in));
            }
          }
        }
      }
    }
  }

  static boolean isClass(ZipEntry entry) {
    return entry.getName().endsWith(".class") && !entry.getName().endsWith("-info.class");
  }

  private static void print(ClassReader type) {
    var callSites = new StringBuilder();
    for (int index = 1; index < type.getItemCount(); index++) {
      int afterTag = type.getItem(index); // The second half of a long constant has none.
      if (afterTag > 0 && type.readByte(afterTag - 1) == CONSTANT_INVOKE_DYNAMIC) {
        callSites.append(' ').append(index);
      }
    }
    System.out.println(type.getClassName());
    if (!callSites.isEmpty()) {
      System.out.println("@cp " + type.getClassName() + callSites);
    }
  }
}
