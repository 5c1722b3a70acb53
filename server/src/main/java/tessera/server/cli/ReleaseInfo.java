package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.IVersionProvider;
import tessera.base.Formats;

/**
 * Reports the version of this build. A release archive records it in a file beside the launcher.
 */
public final class ReleaseInfo implements IVersionProvider {
  static String describe() {
    return "Tessera %s (speaks wire %s; reads disk %s; writes disk %d)"
        .formatted(name(), Formats.WIRE, Formats.readableVersions(), Formats.DISK_WRITTEN);
  }

  @Override
  public String[] getVersion() {
    return new String[] {describe()};
  }

  private static String name() {
    Path launcher = Path.of(System.getProperty("tessera.launcher", "tessera"));
    try {
      return Files.readString(launcher.resolveSibling("VERSION")).strip();
    } catch (IOException none) {
      return "from source";
    }
  }
}
