package tessera.server.audit;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import tessera.api.Reply;
import tessera.base.ServerId;
import tessera.group.GroupNode;
import tessera.io.FileGuard;
import tessera.io.FileSync;
import tessera.liveness.Liveness.Verdict;
import tessera.node.Lane;

/** Opens the audit log in a server's data folder. */
public final class AuditDisk {
  private final JournalFiles files;

  /** Guards the files from now on, since the server's log may take long to recover. */
  public AuditDisk(Path folder, int writeUnitBytes, FileSync sync) {
    this.files = new JournalFiles(folder, folder.resolve("audit.reserve"), writeUnitBytes, sync);
    var unused = FileGuard.start("audit-guard", files::putBack);
  }

  /** Must be called on the protocol thread. */
  public AuditLog open(Lane node, Executor protocolThread) {
    GroupNode stack = node.stack();
    ServerId name = node.self().server();
    Executor fileThread =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("audit", true));
    var store = new JournalStore(files, fileThread, protocolThread, stack.clock());
    var fleet =
        new JournalReplicator.Fleet(
            () -> CopyPlacement.among(node.directory().positions(), name),
            server -> isDown(stack.liveness().verdict(server)),
            () -> node.directory().roster().servers().equals(List.of(name)),
            () ->
                !node.directory().positions().stream().allMatch(it -> it.hasRoom() || it.isDown()),
            () ->
                Stream.ofNullable(node.directory().position(name))
                    .anyMatch(it -> it.isActive() && it.isDown()),
            stack.liveness()::monitor,
            stack.liveness()::release);
    var log = new ReplicatedAuditLog(node.self(), store, fleet, stack.links(), stack.clock());
    node.useAuditCopies(log.copies());
    node.useActionLog(
        (action, target, ended, proceed) ->
            log.record(
                new AdminAction(AdminAction.SERVER, action, target, ""),
                reply -> ended.accept(reply.answer()),
                finish -> proceed.accept(answer -> finish.accept(new Reply(answer, null)))));
    return log;
  }

  private static boolean isDown(Verdict verdict) {
    return verdict == Verdict.SUSPECTED || verdict == Verdict.GONE;
  }
}
