package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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

  private final Path folder;

  /** Takes the id of a cluster. Its records stay together across recoveries, which change that. */
  RescueRecords(String clusterId, Map<String, String> environment) {
    String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
    String state = environment.getOrDefault("XDG_STATE_HOME", "");
    long id = clusterId.matches("[0-9a-f]{1,16}") ? Long.parseUnsignedLong(clusterId, 16) : 0;
    this.folder =
        (state.isBlank() ? Path.of(home, ".local", "state") : Path.of(state))
            .resolve(Path.of("tessera", "audit", Integer.toHexString(ClusterId.lineageOf(id))));
  }

  /** Syncs a record, and returns its id. A failure only warns, since the rescue is more urgent. */
  String add(String action, String target, String details) {
    String id = UUID.randomUUID().toString();
    var entry =
        new AuditEntry(
            id,
            System.currentTimeMillis(),
            HERE,
            TokenCommand.operatorName(),
            action,
            target,
            details,
            AuditEntry.REQUESTED,
            id);
    try {
      Files.createDirectories(folder);
      try (var file = FileChannel.open(folder.resolve(id + ".json"), CREATE_NEW, WRITE);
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
    return id;
  }

  List<AuditEntry> all() {
    var entries = new ArrayList<AuditEntry>();
    try (var files = Files.newDirectoryStream(folder, "*.json")) {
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
