package tessera.control;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.replica.ReplicaManager;

/**
 * Forces or rebuilds this server's replica of the directory, on an operator's word. It answers only
 * after a sync, so that a crash cannot undo what was reported as done.
 */
public final class OwnDirectoryReplica {
  private static final Logger LOG = LoggerFactory.getLogger(OwnDirectoryReplica.class);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final Consumer<Runnable> afterSync;

  public OwnDirectoryReplica(
      ServerId self,
      DirectoryMirror mirror,
      ReplicaManager groups,
      BoardTable boards,
      Consumer<Runnable> afterSync) {
    this.self = self;
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.afterSync = afterSync;
  }

  /** A replica that has resumed work or changed its roster since the survey is left alone. */
  void force(Command.ForceDirectory order, Consumer<Answer> done) {
    Board replica = boards.get(DirectoryApp.GROUP);
    if (replica == null
        || LocalStatusReporter.isWorking(replica)
        || replica.group().roster().epoch() > order.epoch()) {
      done.accept(new Answer.Unknown("the directory has changed since the survey"));
      return;
    }
    replica.group().acceptLoss(order.survivors(), order.epoch());
    LOG.info("{} goes on with the directory on {}", self, order.survivors());
    afterSync.accept(() -> done.accept(new Report.Accepted("done")));
  }

  /** Returns why this server cannot rebuild the directory, if there is a reason. */
  Optional<Answer> obstacleToRebuilding() {
    Board replica = boards.get(DirectoryApp.GROUP);
    return mirror.needsSnapshot() || (replica != null && replica.isCreated())
        ? Optional.of(
            new Answer.Invalid(
                Answer.Invalid.Reason.NOT_POSSIBLE,
                "the directory cannot be rebuilt from the copy on "
                    + self
                    + ": ask another server"))
        : Optional.empty();
  }

  /**
   * Makes this server the sole survivor of a directory that has no replica left, with its mirror as
   * the state. A mirror that was further on offers the rest, as after any loss.
   */
  void rebuildDirectory(long knownEpoch, Runnable done, Consumer<Answer> failed) {
    Optional<Answer> obstacle = obstacleToRebuilding();
    if (obstacle.isPresent()) {
      failed.accept(obstacle.get());
      return;
    }
    if (!mirror.isWhole()) {
      mirror.widenFor(self);
    }
    byte[] json = mirror.directory().toJson();
    groups.rebuild(
        DirectoryApp.GROUP,
        mirror.directory().roster(),
        () -> ownDirectory().loadCopy(DirectoryApp.NAME, DirectoryApp.NAME, mirror.seq(), json));
    ownDirectory().group().acceptLoss(List.of(self), knownEpoch);
    LOG.info("{} rebuilds the directory from its mirror, at seq {}", self, mirror.seq());
    afterSync.accept(done);
  }

  private Board ownDirectory() {
    return requireNonNull(boards.get(DirectoryApp.GROUP));
  }
}
