package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.IVersionProvider;
import tessera.base.Build;
import tessera.base.Formats;

/**
 * Reports the version of this build. A release archive records it in a file beside the launcher.
 */
public final class ReleaseInfo implements IVersionProvider {
  /** The launcher names a build's folder by the hash of its sources. */
  private static final Pattern SOURCES_HASH = Pattern.compile("launcher/server-([0-9a-f]{8})");

  static Build build() {
    return Build.named(name());
  }

  static String describe() {
    var written = new Formats.Range(Formats.OLDEST_WRITTEN, Formats.DISK.newest());
    return "Tessera %s (speaks wire %s; reads disk %s; writes disk %s)"
        .formatted(name(), Formats.WIRE, Formats.readableVersions(), written);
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
      Matcher hash = SOURCES_HASH.matcher(System.getProperty("java.class.path"));
      return hash.find() ? "from source " + hash.group(1) : "from source";
    }
  }
}
