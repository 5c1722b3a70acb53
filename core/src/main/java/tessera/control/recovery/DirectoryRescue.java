package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Survey.RollCall;
import tessera.api.Report;
import tessera.base.ClusterId;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.control.survey.FleetSurvey;
import tessera.control.survey.StalledBoard;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.discovery.Adoption;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Roster;
import tessera.routing.TimeoutQueue;

/**
 * The part of {@code accept-loss} that recovers the directory. It forces the best surviving
 * replica, or rebuilds the directory from this server's mirror if no replica is left.
 *
 * <p>The recovered directory takes a new cluster id. Every server that answers first {@link
 * Adoption#promise promises} on its disk to take that id. Then the server with the chosen copy
 * takes it, and each of the others follows at its first contact with one that has. A crash before
 * that step changes nothing, and after it the adoptions need no further order.
 */
public final class DirectoryRescue {
  private static final String STRANGERS =
      " Servers may have joined without the survivors' knowledge, so no board is made or called"
          + " missing until you run `tessera server remove unlisted-servers`. Do that once `tessera status` lists every server that is left.";

  private static final String REBUILD_WARNING =
      "No replica of the directory is left but on %s, so it is rebuilt from this server's mirror,"
          + " and from what the other servers remember. Make sure that those servers are not merely"
          + " cut off, and cannot come back with their disks.";

  private static final long MAX_ROLL_CALL_MILLIS = 2_000;
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  private final Member self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final FleetSurvey fleetSurvey;
  private final OwnDirectoryReplica ownReplica;
  private final RebuildClaims claims;
  private final DirectoryRecovery recovery;
  private final Adoption adoption;
  private final TimeoutQueue deadlines;

  public DirectoryRescue(
      Member self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      FleetSurvey fleetSurvey,
      OwnDirectoryReplica ownReplica,
      RebuildClaims claims,
      DirectoryRecovery recovery,
      Adoption adoption,
      TimeoutQueue deadlines) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.fleetSurvey = fleetSurvey;
    this.ownReplica = ownReplica;
    this.claims = claims;
    this.recovery = recovery;
    this.adoption = adoption;
    this.deadlines = deadlines;
  }

  public Optional<Answer.Refused> waitForOldDisks() {
    return ownReplica.waitForOldDisks();
  }

  /** Serves the part of a recovery that another server has passed on. */
  public void serve(Command command, Consumer<Answer> answer) {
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
      Command.AcceptLoss order,
      SurveyAnalysis survey,
      StalledBoard stall,
      long deadlineNanos,
      Consumer<Answer> answer) {
    Command.AcceptLoss loss = withThoseBehind(order, survey.silentPossibleHolders(stall));
    Optional<String> obstacle = survey.obstacleTo(stall, loss.lost());
    Optional<Report.Replica> best = stall.bestCopy();
    if (obstacle.isPresent()) {
      answer.accept(refusal(obstacle.get()));
    } else if (eraAfter(stall) > Directory.LAST_ERA) {
      answer.accept(refusal(" has been recovered too often: restore a backup into a new cluster"));
    } else if (best.isPresent()) {
      new Attempt(loss, survey, stall, deadlineNanos, answer).force(best.get());
    } else if (loss.board().equals(DirectoryApp.NAME) && loss.lost().containsAll(stall.roster())) {
      new Attempt(loss, survey, stall, deadlineNanos, answer).rebuild();
    } else {
      answer.accept(
          refusal(
              " has no copy left: to rebuild it from a mirror, name it, and all of %s as lost"
                  .formatted(stall.roster())));
    }
  }

  /**
   * A server with an ancestor's id has at most a copy that was given up already, and cannot be
   * adopted until the directory works. The operator need not name it.
   */
  private Command.AcceptLoss withThoseBehind(Command.AcceptLoss order, List<ServerId> silent) {
    Stream<ServerId> behind = silent.stream().filter(adoption::hasStayedBehind);
    List<ServerId> lost = Stream.concat(order.lost().stream(), behind).distinct().toList();
    return new Command.AcceptLoss(lost, order.board(), order.isConfirmed());
  }

  /** An id whose era never began has used up its generation too. */
  private int eraAfter(StalledBoard stall) {
    return Math.max(Roster.eraOf(stall.epoch()), adoption.cluster().generation()) + 1;
  }

  /** The directory's lost edits may include the registrations of these servers. */
  private List<ServerId> strangersAmong(List<ServerId> lost) {
    Directory copy = mirror.directory();
    return lost.stream()
        .filter(server -> copy.position(server) == null && !copy.roster().contains(server))
        .toList();
  }

  private static Answer refusal(String predicate) {
    return new Answer.Invalid(
        Answer.Invalid.Reason.NOT_POSSIBLE, "board " + DirectoryApp.NAME + predicate);
  }

  /** One command's way from its survey to a directory that works under its new id. */
  private final class Attempt {
    private final Command.AcceptLoss loss;
    private final SurveyAnalysis survey;
    private final StalledBoard stall;
    private final long deadlineNanos;
    private final Consumer<Answer> answer;

    Attempt(
        Command.AcceptLoss loss,
        SurveyAnalysis survey,
        StalledBoard stall,
        long deadlineNanos,
        Consumer<Answer> answer) {
      this.loss = loss;
      this.survey = survey;
      this.stall = stall;
      this.deadlineNanos = deadlineNanos;
      this.answer = answer;
    }

    void force(Report.Replica best) {
      List<ServerId> survivors = stall.survivors(loss.lost(), best);
      String warning =
          LossPlan.lossWarning(loss.lost())
              + LossPlan.survivorsNote(survivors, best)
              + (stall.hasEveryEdit() ? "" : STRANGERS);
      if (!loss.isConfirmed()) {
        answer.accept(report(warning));
        return;
      }
      ClusterId next = idFor(survey.incarnationOf(best.server()), best.seq());
      gatherPromises(
          survey.answered(),
          next,
          survivors,
          promised ->
              fleetSurvey.call(
                  List.of(best.server()),
                  new Command.ForceDirectory(stall.epoch(), survivors, next),
                  deadlineNanos,
                  given -> {
                    // The order may have been carried out although no answer came.
                    if (given instanceof Answer.Invalid refused) {
                      answer.accept(new Answer.Unknown(refused.message()));
                    } else {
                      awaitDirectory(next, survivors, promised, warning);
                    }
                  }));
    }

    /** Two commands that overlap would each make their own server a directory. */
    void rebuild() {
      String warning = REBUILD_WARNING.formatted(loss.lost()) + STRANGERS;
      if (!loss.isConfirmed()) {
        answer.accept(report(warning));
        return;
      }
      ClusterId next = idFor(self.incarnation(), mirror.seq());
      List<ServerId> alone = List.of(self.server());
      Consumer<List<ServerId>> rebuild =
          promised ->
              ownReplica
                  .rebuild(next)
                  .ifPresentOrElse(answer, () -> awaitDirectory(next, alone, promised, warning));
      Consumer<RebuildClaims.Attempt> granted =
          claim ->
              gatherPromises(
                  claim.reached(),
                  next,
                  alone,
                  promised -> claim.use(() -> rebuild.accept(promised)));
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
                      granted,
                      answer));
    }

    /**
     * An incarnation is random, and two commands that overlap and choose the same copy must agree
     * on the id. One process begins two recoveries of a directory if it is adopted back in between,
     * and that adoption is an edit of the directory.
     */
    private ClusterId idFor(long starter, long seq) {
      int era = eraAfter(stall);
      long entropy = Hashing.xxh3_64().hashLongLongLongToLong(starter, seq, era);
      return adoption.cluster().descendant(era, entropy);
    }

    /** Any server but a survivor may fail to promise, and then joins as a late one does. */
    private void gatherPromises(
        Set<ServerId> servers,
        ClusterId next,
        List<ServerId> survivors,
        Consumer<List<ServerId>> then) {
      var rollCall = new RollCall(next.generation(), survivors, next, strangers());
      Consumer<List<ServerId>> check =
          promised -> {
            if (promised.containsAll(survivors) && leftMillis() > 0) {
              then.accept(promised);
            } else {
              answer.accept(
                  new Answer.Unknown("not all of " + survivors + " took the order: ask again"));
            }
          };
      recovery.expect(
          strangers(),
          () -> fleetSurvey.callRoll(List.copyOf(servers), rollCall, rollCallMillis(), check));
    }

    /** The survivors' disks are the same whether or not the lost edits had taken on servers. */
    private List<ServerId> strangers() {
      Stream<ServerId> unnamed =
          stall.hasEveryEdit() ? Stream.empty() : Stream.of(Directory.UNLISTED);
      return Stream.concat(strangersAmong(loss.lost()).stream(), unnamed).toList();
    }

    private void awaitDirectory(
        ClusterId next, List<ServerId> survivors, List<ServerId> promised, String warning) {
      // The operator must find the strangers awaited, to be able to remove them.
      if (mirror.directory().clusterId().equals(next)
          && (recovery.hasToldOfStrangers() || leftMillis() < MAX_ROLL_CALL_MILLIS)) {
        // The call adopts any server that has met no other.
        var rollCall = new RollCall(next.generation(), survivors, null);
        fleetSurvey.callRoll(
            promised, rollCall, rollCallMillis(), unused -> answer.accept(report(warning)));
      } else if (leftMillis() > 0) {
        if (mirror.directory().eraNumber() < next.generation()) {
          directory.onMovedTo(survivors);
        }
        deadlines.after(POLL_NANOS, () -> awaitDirectory(next, survivors, promised, warning));
      } else {
        answer.accept(new Answer.Unknown("the directory has not resumed: look at the status"));
      }
    }

    private long rollCallMillis() {
      return Math.min(MAX_ROLL_CALL_MILLIS, leftMillis() / 3);
    }

    private long leftMillis() {
      return NANOSECONDS.toMillis(deadlineNanos - deadlines.nanos());
    }

    private Report.Rescue report(String warning) {
      return new Report.Rescue(loss.isConfirmed(), List.of(DirectoryApp.NAME), warning);
    }
  }
}
