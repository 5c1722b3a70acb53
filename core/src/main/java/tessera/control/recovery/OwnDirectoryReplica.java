package tessera.control.recovery;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.control.survey.LocalStatusReporter;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.discovery.Adoption;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.routing.RoutingRefusals;

/**
 * Forces or rebuilds this server's replica of the directory, on an operator's word. The server
 * takes the new cluster id first, so that no server of the old cluster ever hears of the new era.
 */
public final class OwnDirectoryReplica {
  private static final Logger LOG = LoggerFactory.getLogger(OwnDirectoryReplica.class);
  private static final String ID_USED =
      " has begun a directory with that id before: restart it, and ask again";
  private static final String CHANGED =
      "the directory has changed since the survey: look at the status";
  private static final String SUPPLANTED =
      "the directory waits for %s, whose data folder is from before a wipe: empty it again";

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final Adoption adoption;

  public OwnDirectoryReplica(
      ServerId self,
      DirectoryMirror mirror,
      ReplicaManager groups,
      BoardTable boards,
      Adoption adoption) {
    this.self = self;
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.adoption = adoption;
  }

  /** A replica that has resumed work or changed its roster since the survey is left alone. */
  void force(Command.ForceDirectory order, Consumer<Answer> done) {
    Board replica = boards.get(DirectoryApp.GROUP);
    if (!adoption.cluster().equals(order.cluster())) {
      if (adoption.hasLeft(order.cluster())) {
        done.accept(refusal(self + ID_USED));
        return;
      } else if (replica == null
          || LocalStatusReporter.isWorking(replica)
          || replica.group().roster().epoch() > order.epoch()
          || !order.cluster().descendsFrom(adoption.cluster())) {
        done.accept(refusal(CHANGED));
        return;
      }
      adoption.join(order.cluster());
      beginEra(order.survivors());
      LOG.info("{} goes on with the directory on {}", self, order.survivors());
    }
    done.accept(new Report.Accepted("done"));
  }

  /** Names the seeds whose old disks keep the directory from working, which needs no mirror. */
  Optional<Answer.Refused> waitForOldDisks() {
    return Optional.ofNullable(boards.get(DirectoryApp.GROUP))
        .map(replica -> replica.group().supplanted())
        .filter(supplanted -> !supplanted.isEmpty())
        .map(supplanted -> RoutingRefusals.catchingUp(SUPPLANTED.formatted(supplanted)));
  }

  /** Returns why this server cannot rebuild the directory, if there is a reason. */
  Optional<Answer> obstacleToRebuilding() {
    Board replica = boards.get(DirectoryApp.GROUP);
    return mirror.needsSnapshot() || (replica != null && replica.isCreated())
        ? Optional.of(
            refusal(
                "the directory cannot be rebuilt from the copy on "
                    + self
                    + ": ask another server"))
        : Optional.empty();
  }

  /**
   * Makes this server the sole survivor of a directory that has no replica left, with its mirror as
   * the state. A mirror that was further on offers the rest, as after any loss.
   *
   * @return why that was not done, if it was not
   */
  Optional<Answer> rebuild(ClusterId cluster) {
    if (adoption.hasLeft(cluster)) {
      return Optional.of(refusal(self + ID_USED));
    }
    Optional<Answer> obstacle =
        cluster.descendsFrom(adoption.cluster())
            ? obstacleToRebuilding()
            : Optional.of(refusal(CHANGED));
    if (obstacle.isPresent()) {
      return obstacle;
    }
    adoption.join(cluster);
    if (!mirror.isWhole()) {
      mirror.widenFor(self);
    }
    byte[] json = mirror.directory().toJson();
    groups.rebuild(
        DirectoryApp.GROUP,
        mirror.directory().roster(),
        () -> ownDirectory().loadCopy(DirectoryApp.NAME, DirectoryApp.NAME, mirror.seq(), json));
    beginEra(List.of(self));
    LOG.info("{} rebuilds the directory from its mirror, at seq {}", self, mirror.seq());
    return Optional.empty();
  }

  /**
   * The directory's era is the generation of its id. With any lower epoch, the group would take the
   * order for a repeat of one whose era never began, and would keep that era.
   */
  private void beginEra(List<ServerId> survivors) {
    long before = Roster.firstEpochOf(adoption.cluster().generation()) - 1;
    ownDirectory().group().acceptLoss(survivors, before);
  }

  private static Answer refusal(String why) {
    return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why);
  }

  private Board ownDirectory() {
    return requireNonNull(boards.get(DirectoryApp.GROUP));
  }
}
