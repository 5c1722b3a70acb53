package tessera.torture.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A small file system in memory under a server's data folder, which another program can fill. */
final class SmallDisk implements AutoCloseable {
  private final Path folder;
  private final Path ballast;

  SmallDisk(Server server) throws IOException, InterruptedException {
    folder = Files.createDirectories(server.data);
    ballast = folder.resolve("ballast");
    Shell.run("mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", folder.toString());
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  void fill() throws IOException, InterruptedException {
    Shell.run("sh", "-c", "cat /dev/zero >> \"$0\" || true", ballast.toString());
  }

  void free() throws IOException {
    Files.deleteIfExists(ballast);
  }

  @Override
  public void close() {
    try {
      Shell.run("sh", "-c", "! mountpoint -q \"$0\" || umount -l \"$0\"", folder.toString());
    } catch (IOException | InterruptedException e) {
      System.err.println("Please run `umount " + folder + "`: " + e.getMessage());
    }
  }
}
