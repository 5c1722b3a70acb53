package tessera.control;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;

/**
 * The part of {@code accept-loss} that recovers the directory. It forces the best surviving
 * replica, or rebuilds the directory from this server's mirror if no replica is left.
 */
public final class DirectoryRescue {
  private static final String STRANGERS =
      " Also name any server that has joined lately and is down, or its boards are forgotten.";

  private static final String REBUILD_WARNING =
      "No replica of the directory is left but on %s, so it is rebuilt from this server's mirror,"
          + " and from what the other servers remember. Make sure that those servers are not merely"
          + " cut off, and cannot come back with their disks.";

  private final DirectoryMirror mirror;
  private final FleetSurvey fleetSurvey;
  private final OwnDirectoryReplica ownReplica;
  private final RebuildClaims claims;
  private final DirectoryRecovery recovery;

  public DirectoryRescue(
      DirectoryMirror mirror,
      FleetSurvey fleetSurvey,
      OwnDirectoryReplica ownReplica,
      RebuildClaims claims,
      DirectoryRecovery recovery) {
    this.mirror = mirror;
    this.fleetSurvey = fleetSurvey;
    this.ownReplica = ownReplica;
    this.claims = claims;
    this.recovery = recovery;
  }

  /** Serves the part of a recovery that another server has passed on. */
  void serve(Command command, Consumer<Answer> answer) {
    if (command instanceof Command.ClaimRebuild claim) {
      answer.accept(claims.onClaim(claim));
    } else if (command instanceof Command.ForceDirectory order) {
      ownReplica.force(order, answer);
    }
  }

  /**
   * Recovers a directory of which a survey has just found no working replica. The answer is a
   * {@link Report.Rescue} if that is done, or would be in a dry run, and otherwise says why not.
   */
  void acceptLoss(
      Command.AcceptLoss loss,
      SurveyAnalysis survey,
      StalledBoard stall,
      long deadlineNanos,
      Consumer<Answer> answer) {
    Optional<String> obstacle = survey.obstacleTo(stall, loss.lost());
    Optional<Report.Replica> best = stall.bestCopy();
    if (obstacle.isPresent()) {
      answer.accept(refusal(obstacle.get()));
    } else if (best.isPresent()) {
      force(loss, stall, best.get(), deadlineNanos, answer);
    } else if (loss.board().equals(DirectoryApp.NAME) && loss.lost().containsAll(stall.roster())) {
      rebuild(loss, survey, stall, deadlineNanos, answer);
    } else {
      answer.accept(
          refusal(
              " has no copy left: to rebuild it from a mirror, name it, and all of %s as lost"
                  .formatted(stall.roster())));
    }
  }

  private void force(
      Command.AcceptLoss loss,
      StalledBoard stall,
      Report.Replica best,
      long deadlineNanos,
      Consumer<Answer> answer) {
    List<ServerId> survivors = stall.survivors(loss.lost(), best);
    Report.Rescue report =
        report(
            loss,
            LossPlan.lossWarning(loss.lost())
                + LossPlan.survivorsNote(survivors, best)
                + STRANGERS);
    if (!loss.isConfirmed()) {
      answer.accept(report);
      return;
    }
    recovery.expect(
        strangersAmong(loss.lost()),
        () ->
            fleetSurvey.call(
                List.of(best.server()),
                new Command.ForceDirectory(stall.epoch(), survivors),
                deadlineNanos,
                given ->
                    answer.accept(
                        given instanceof Report
                            ? report
                            : new Answer.Unknown(
                                "not every server took the order: look at the status"))));
  }

  /** Two commands that overlap would each make their own server a quorum, in the same era. */
  private void rebuild(
      Command.AcceptLoss loss,
      SurveyAnalysis survey,
      StalledBoard stall,
      long deadlineNanos,
      Consumer<Answer> answer) {
    Report.Rescue report = report(loss, REBUILD_WARNING.formatted(loss.lost()));
    if (!loss.isConfirmed()) {
      answer.accept(report);
      return;
    }
    List<ServerId> strangers = strangersAmong(loss.lost());
    Runnable rebuild =
        () -> ownReplica.rebuildDirectory(stall.epoch(), () -> answer.accept(report), answer);
    ownReplica
        .obstacleToRebuilding()
        .ifPresentOrElse(
            answer,
            () ->
                claims.claim(
                    stall.epoch(),
                    survey.answered(),
                    loss.lost(),
                    deadlineNanos,
                    attempt -> recovery.expect(strangers, () -> attempt.use(rebuild)),
                    answer));
  }

  /** The directory's lost edits may include the registrations of these servers. */
  private List<ServerId> strangersAmong(List<ServerId> lost) {
    Directory copy = mirror.directory();
    return lost.stream()
        .filter(server -> copy.position(server) == null && !copy.roster().contains(server))
        .toList();
  }

  private static Report.Rescue report(Command.AcceptLoss loss, String warning) {
    return new Report.Rescue(loss.isConfirmed(), List.of(DirectoryApp.NAME), warning);
  }

  private static Answer refusal(String predicate) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.NOT_POSSIBLE, "board " + DirectoryApp.NAME + predicate);
  }
}
