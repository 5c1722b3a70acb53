package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.base.ClusterId;
import tessera.server.audit.AuditEntry;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The records that the commands keep on their own machine. A rescue must work when a server has no
 * peer to copy its audit record to, so this is the second disk. Each record is a file of its own,
 * and no write can tear another.
 */
final class RescueRecords {
  /** Stands in place of the server's name. */
  private static final String HERE = "(this machine)";

  /** A record that has been written, and what notes that the token was not allowed the action. */
  record Kept(String id, Runnable onForbidden) {}

  private final int lineage;
  private final Map<String, String> environment;

  /** Takes the id of a cluster. Its records stay together across recoveries, which change that. */
  RescueRecords(String clusterId, Map<String, String> environment) {
    long id = clusterId.matches("[0-9a-f]{1,16}") ? Long.parseUnsignedLong(clusterId, 16) : 0;
    this.lineage = ClusterId.lineageOf(id);
    this.environment = environment;
  }

  /** A relative path would leave records wherever a command happens to run. */
  private Path folder() throws IOException {
    String state =
        Stream.of(
                environment.getOrDefault("XDG_STATE_HOME", ""),
                stateIn(environment.getOrDefault("HOME", "")),
                stateIn(System.getProperty("user.home", "")))
            .filter(path -> path.startsWith("/"))
            .findFirst()
            .orElseThrow(() -> new NoSuchFileException("this user has no home folder"));
    try {
      return Path.of(state, "tessera", "audit", Integer.toHexString(lineage));
    } catch (InvalidPathException e) {
      throw new IOException("the locale cannot spell " + state, e);
    }
  }

  private static String stateIn(String home) {
    return home.isEmpty() ? "" : home + "/.local/state";
  }

  /** Syncs a record. A failure only warns, since the rescue is more urgent. */
  Kept add(String subject, String action, String target, String details) {
    String id = UUID.randomUUID().toString();
    Consumer<String> note =
        status ->
            write(
                new AuditEntry(
                    id,
                    System.currentTimeMillis(),
                    HERE,
                    subject,
                    action,
                    target,
                    details,
                    status,
                    id));
    note.accept(AuditEntry.REQUESTED);
    return new Kept(id, () -> note.accept("forbidden"));
  }

  private void write(AuditEntry entry) {
    try {
      Path folder = folder();
      Files.createDirectories(folder);
      try (var file =
              FileChannel.open(
                  folder.resolve(entry.id() + "-" + entry.status() + ".json"), CREATE_NEW, WRITE);
          var names = FileChannel.open(folder)) {
        for (var rest = ByteBuffer.wrap(entry.toJson()); rest.hasRemaining(); ) {
          file.write(rest);
        }
        file.force(true);
        names.force(true);
      }
    } catch (IOException e) {
      System.err.println("Note this action yourself: it cannot be recorded on this machine: " + e);
    }
  }

  List<AuditEntry> all() {
    var entries = new ArrayList<AuditEntry>();
    try (var files = Files.newDirectoryStream(folder(), "*.json")) {
      for (Path file : files) {
        try {
          entries.add(
              JsonMapper.shared().readValue(Files.readString(file, UTF_8), AuditEntry.class));
        } catch (IOException | JacksonException e) {
          System.err.println("The record " + file + " cannot be read.");
        }
      }
    } catch (NoSuchFileException none) {
      return entries;
    } catch (IOException e) {
      System.err.println("The records of this machine cannot be read: " + e);
    }
    return entries;
  }
}
