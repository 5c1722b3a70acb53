package tessera.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.base.ServerId;
import tessera.directory.ServerEntry;
import tessera.io.FileSync;
import tessera.link.TestNetwork;
import tessera.link.TestServer;
import tools.jackson.databind.json.JsonMapper;

/** Audit logs on real files and links, in simulated time. A server's zone is its first letter. */
final class AuditCluster {
  final TestNetwork network = new TestNetwork(1);

  /** The servers that the directory lists, whether they run or not. */
  final Map<String, Server> servers = new TreeMap<>();

  private final Path root;
  private int disks;

  final class Server {
    final TestServer process;
    final Path folder;
    final ReplicatedAuditLog log;
    private final JournalFiles files;

    /** The targets of the actions that the audit log has let start. */
    final List<String> started = new ArrayList<>();

    /** It suspects the servers that are in both lists. */
    final List<ServerId> monitored = new ArrayList<>();

    final List<ServerId> unreachable = new ArrayList<>();

    final List<Answer> answers = new ArrayList<>();

    /** What the server was told to stop for. */
    final List<String> stops = new ArrayList<>();

    /** The next sync of a journal or of the reserve fails with this message. */
    @Nullable String syncError;

    private Server(String name, Path folder) {
      this.process = network.start(name);
      this.folder = folder;
      Executor later = task -> process.clock.timer(task).setAfter(MILLISECONDS.toNanos(1));
      this.files =
          new JournalFiles(folder, reserve(), 4_096, new FileSync(this::force, stops::add));
      var store = new JournalStore(files, later, later, process.clock);
      var fleet =
          new JournalReplicator.Fleet(
              () -> placementFor(name),
              server -> monitored.contains(server) && unreachable.contains(server),
              () -> false,
              () -> false,
              () -> false,
              monitored::add,
              monitored::remove);
      this.log = new ReplicatedAuditLog(process.member, store, fleet, process.links, process.clock);
    }

    private void force(FileChannel file, boolean withMetadata) throws IOException {
      String error = syncError;
      if (error != null && !isUnitCopy(file)) {
        syncError = null;
        throw new IOException(error);
      }
      file.force(withMetadata);
    }

    private boolean isUnitCopy(FileChannel file) throws IOException {
      return file.size() == Path.of(reserve() + ".unit").toFile().length();
    }

    /** It is outside the folder, so that deleting the folder has the effect of a full disk. */
    Path reserve() {
      return Path.of(folder + ".reserve");
    }

    /** Makes every write fail, even to the reserve. */
    void failDisk() throws IOException {
      Files.delete(folder);
      Files.delete(reserve());
    }

    /** Makes all reads of an author's journal fail here, since an interrupt closes its file. */
    void failReadsOf(Server author) {
      Thread.currentThread().interrupt();
      try {
        assertThatIOException()
            .isThrownBy(() -> files.read(author.process.member.incarnation(), 0, 1));
      } finally {
        boolean unused = Thread.interrupted();
      }
    }

    void delete(String board, Answer answer) {
      ask(new AdminAction("ines", "delete", board, ""), answer);
    }

    void ask(AdminAction request, Answer answer) {
      Consumer<Consumer<Reply>> action =
          reply -> {
            started.add(request.target());
            reply.accept(new Reply(answer, null));
          };
      log.record(request, it -> answers.add(it.answer()), action);
    }

    List<AuditEntry> entries() {
      var entries = new ArrayList<AuditEntry>();
      for (AuditLog.Cursor from = AuditLog.Cursor.START; from != null; ) {
        var pages = new ArrayList<AuditLog.Page>();
        log.read(from, pages::add);
        network.runUntil(() -> !pages.isEmpty(), 100);
        for (byte[] json : pages.get(0).entries()) {
          entries.add(JsonMapper.shared().readValue(json, AuditEntry.class));
        }
        from = pages.get(0).next();
      }
      return entries;
    }

    List<String> requestedTargets() {
      return entries().stream()
          .filter(entry -> entry.status().equals(AuditEntry.REQUESTED))
          .map(AuditEntry::target)
          .toList();
    }
  }

  AuditCluster(Path root) {
    this.root = root;
  }

  /** Starts a server on an empty disk, in place of any of that name. */
  Server startEmpty(String name) {
    try {
      return start(name, Files.createDirectory(root.resolve("disk" + disks++)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Server start(String name, Path folder) {
    var server = new Server(name, folder);
    servers.put(name, server);
    return server;
  }

  List<String> holdersOf(String target) {
    return servers.values().stream()
        .filter(server -> server.requestedTargets().contains(target))
        .map(server -> server.process.id.name())
        .toList();
  }

  private CopyPlacement placementFor(String self) {
    return new CopyPlacement(
        self.substring(0, 1),
        servers.values().stream()
            .map(server -> server.process)
            .filter(other -> !other.id.name().equals(self))
            .map(
                other ->
                    new ServerEntry(other.member, other.address, other.id.name().substring(0, 1)))
            .toList(),
        true);
  }
}
