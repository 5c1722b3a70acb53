package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;

/** This build with {@code release/next-build.patch}, which gives it a later format. */
final class NextBuild {
  private NextBuild() {}

  /** Compiles it in the folder, and returns its launcher. */
  static Path compileIn(Path dir) throws Exception {
    Path root = LaunchedProcess.LAUNCHER.resolveSibling("");
    LaunchedProcess classPath = LaunchedProcess.in(dir, "--class-path");
    assertThat(classPath.exitCode()).as(classPath.err()).isZero();
    Path folder = dir.resolve("next-build");
    Process compiler =
        new ProcessBuilder(
                root.resolve("testing/compile-patch").toString(),
                root.resolve("release/next-build.patch").toString(),
                classPath.out().strip(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    assertThat(compiler.waitFor()).as("bring the patch up to date:%n%s", output).isZero();
    Path launcher =
        Files.writeString(
            folder.resolve("tessera"),
            "#!/bin/sh\nTESSERA_PATCHED_CLASSES='%s' exec '%s' \"$@\"\n"
                .formatted(folder.resolve("classes"), LaunchedProcess.LAUNCHER));
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
    return launcher;
  }
}
