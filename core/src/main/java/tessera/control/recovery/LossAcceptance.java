package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.control.fleet.AppVersions;
import tessera.control.survey.FleetDiagnosis;
import tessera.control.survey.StalledBoard;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.group.api.Roster;
import tessera.runtime.Clock;

/**
 * Carries out one {@code accept-loss}. It surveys the fleet, has the directory issue the eras of a
 * {@link LossPlan}, and reports success once they have all begun. Without a board's name, it first
 * has {@link DirectoryRescue} recover the directory if that is stalled too.
 */
public final class LossAcceptance {
  /** In less time than this, a server that is only late cannot be told from a lost one. */
  private static final long MIN_SURVEY_NANOS = MILLISECONDS.toNanos(900);

  /** A survey is acted on only for this long, because the silent servers may return. */
  private static final long MAX_SURVEY_AGE_NANOS = SECONDS.toNanos(2);

  private static final String NEEDS_DIRECTORY =
      "this server does not reach a majority of the directory, so it cannot tell that a board is"
          + " lost: ask another server, or recover the directory first, as `accept-loss` does if you"
          + " name no board";

  private static final String WOULD_BE_REFUSED =
      " For now it would be refused: " + NEEDS_DIRECTORY + ".";
  private static final String HALF_MOVES =
      " `tessera board show BOARD` lists the moves that the loss has left half applied.";

  private final Command.AcceptLoss loss;
  private final OpenCommand command;
  private final FleetDiagnosis diagnosis;
  private final DirectoryMirror mirror;
  private final AppVersions versions;
  private final DirectoryClient directory;
  private final DirectoryRescue directoryRescue;
  private final Clock clock;

  /** What this command has done to the directory, or would do. */
  private Report.@Nullable Rescue ofDirectory;

  public LossAcceptance(
      Command.AcceptLoss loss,
      OpenCommand command,
      FleetDiagnosis diagnosis,
      DirectoryMirror mirror,
      AppVersions versions,
      DirectoryClient directory,
      DirectoryRescue directoryRescue,
      Clock clock) {
    this.loss = loss;
    this.command = command;
    this.diagnosis = diagnosis;
    this.mirror = mirror;
    this.versions = versions;
    this.directory = directory;
    this.directoryRescue = directoryRescue;
    this.clock = clock;
  }

  /**
   * Begins with the survey.
   *
   * @param named the board that the command names, if it names one
   */
  public void begin(@Nullable BoardEntry named) {
    List<ServerId> unknown = SurveyAnalysis.unknownAmong(loss.lost(), mirror.directory());
    // The directory's lost edits may include the registrations of those servers.
    if (!unknown.isEmpty() && named != null && !named.isDirectory()) {
      command.refuseUnknown(unknown);
    } else if (!hasTimeForSurvey()) {
      command.refuse("it takes a timeout of at least a second to tell that a server is lost");
    } else {
      diagnosis.diagnoseLoss(
          loss.lost(),
          unused -> true,
          first -> named != null ? List.of(named) : first.suspectsOn(loss.lost()),
          survey -> onSurvey(survey, unknown));
    }
  }

  private boolean hasTimeForSurvey() {
    return command.deadlineNanos() - clock.nanos() >= MIN_SURVEY_NANOS;
  }

  private void onSurvey(SurveyAnalysis survey, List<ServerId> unknown) {
    Optional<StalledBoard> stalledDirectory =
        survey.stalls().stream()
            .filter(stall -> stall.board().isDirectory() && stall.awaitsLossOf(loss.lost()))
            .findAny();
    if (stalledDirectory.isPresent()) {
      Predicate<BoardEntry> hasWorked = survey.clearedBoards();
      directoryRescue.acceptLoss(
          loss,
          survey,
          stalledDirectory.get(),
          command.deadlineNanos(),
          answer -> onDirectoryRescue(answer, survey, hasWorked));
    } else if (!unknown.isEmpty()) {
      command.refuseUnknown(unknown);
    } else {
      recoverBoards(survey);
    }
  }

  private void onDirectoryRescue(
      Answer answer, SurveyAnalysis before, Predicate<BoardEntry> hasWorked) {
    if (answer instanceof Report.Rescue && loss.isConfirmed()) {
      reportDown(before);
    }
    if (!(answer instanceof Report.Rescue rescue) || loss.board().equals(DirectoryApp.NAME)) {
      command.finish(answer);
      return;
    }
    ofDirectory = rescue;
    if (loss.isConfirmed()) {
      command.onTimeoutSay(halfDone("the time ran out"));
      long untilNanos = clock.nanos() + MILLISECONDS.toNanos(diagnosis.surveyMillis(1, 3));
      awaitOffers(List.copyOf(before.answered()), untilNanos, () -> surveyAgain(before, hasWorked));
    } else {
      recoverBoards(before);
    }
  }

  /**
   * No report of the lost servers could reach the directory. It would try to grow onto them, and so
   * keep one member, which they would outrank if they returned.
   */
  private void reportDown(SurveyAnalysis survey) {
    for (ServerId server : loss.lost()) {
      FleetPosition position = mirror.directory().position(server);
      if (position != null && !position.isDown() && !survey.answered().contains(server)) {
        directory.submit(
            new DirectoryChange.Testify(position.server().member(), true), unused -> {});
      }
    }
  }

  private static String halfDone(String why) {
    return "the directory is recovered, but not the boards, since %s: run the command again"
        .formatted(why);
  }

  private void whenMirrored(Runnable then) {
    directory.catchUp(
        command.deadlineNanos(), then, unused -> command.retry(() -> whenMirrored(then)));
  }

  /** The survivor may lack some boards and their latest rosters, until the servers offer them. */
  private void awaitOffers(List<ServerId> servers, long untilNanos, Runnable then) {
    diagnosis.checkOffers(
        servers,
        areComplete -> {
          if (areComplete || clock.nanos() >= untilNanos) {
            whenMirrored(then);
          } else {
            command.retry(() -> awaitOffers(servers, untilNanos, then));
          }
        });
  }

  /**
   * The lost servers have just been waited for, so they are asked only once. A board that worked
   * before is left alone, because the directory's recovery may have paused it for a moment.
   */
  private void surveyAgain(SurveyAnalysis before, Predicate<BoardEntry> hasWorked) {
    diagnosis.diagnoseLoss(
        loss.lost(),
        before.answered()::contains,
        first ->
            first.suspectsOn(loss.lost()).stream()
                .filter(board -> !board.isDirectory() && !hasWorked.test(board))
                .toList(),
        this::recoverBoards);
  }

  private void recoverBoards(SurveyAnalysis survey) {
    var plan = new LossPlan(loss, survey, mirror.directory(), versions);
    if (plan.boards().isEmpty() && ofDirectory == null) {
      command.refuse(plan.whyEmpty());
    } else if (plan.boards().isEmpty() || !loss.isConfirmed()) {
      boolean isBlocked = ofDirectory == null && !survey.directoryWorks();
      command.finish(report(plan, isBlocked ? WOULD_BE_REFUSED : ""));
    } else if (!survey.directoryWorks()) {
      onDirectoryOutOfReach();
    } else {
      submitIfInReach(plan, plan.changes(), this::onDirectoryOutOfReach);
    }
  }

  /**
   * A change that was sent behind a partition would wait for the heal, and then supersede a board
   * that had worked all along.
   */
  private void submitIfInReach(LossPlan plan, List<DirectoryChange> changes, Runnable otherwise) {
    directory.catchUp(
        Math.min(command.deadlineNanos() - 1, clock.nanos() + MAX_SURVEY_AGE_NANOS),
        () -> submit(plan, changes),
        unused -> otherwise.run());
  }

  private void onDirectoryOutOfReach() {
    if (ofDirectory == null) {
      command.refuse(NEEDS_DIRECTORY);
    } else {
      command.finish(new Answer.Unknown(halfDone("it has yet to settle")));
    }
  }

  private void submit(LossPlan plan, List<DirectoryChange> changes) {
    if (changes.isEmpty()) {
      awaitEras(plan);
    } else {
      command.change(changes.get(0), () -> submit(plan, changes.subList(1, changes.size())));
    }
  }

  /** An era has begun once its members have reported an ordinary roster. */
  private void awaitEras(LossPlan plan) {
    List<String> changed = new ArrayList<>();
    List<String> pending = new ArrayList<>();
    List<BoardEntry> orphaned = new ArrayList<>();
    for (BoardEntry surveyed : plan.boards()) {
      BoardEntry board = mirror.directory().boardOf(surveyed.group());
      if (board != null && board.roster().era() <= surveyed.roster().era()) {
        changed.add(board.name());
      } else if (board != null && board.roster().isDecreed()) {
        pending.add(board.name());
        if (hasLostStarter(board.roster()) && hasTimeForSurvey()) {
          orphaned.add(board);
        }
      }
    }
    if (!pending.isEmpty()) {
      command.onTimeoutSay(
          "the new era of %s has not begun yet: if `status` goes on saying so, run the command again.%s"
              .formatted(LossPlan.inBrief(pending), plan.noteOfUnsure()));
      command.retry(orphaned.isEmpty() ? () -> awaitEras(plan) : () -> issueAgain(plan, orphaned));
    } else if (changed.isEmpty()) {
      command.finish(report(plan, HALF_MOVES));
    } else {
      String why = LossPlan.inBrief(changed) + " changed since the survey: look at the status";
      if (changed.size() == plan.boards().size() && ofDirectory == null) {
        command.refuse("nothing was done, because " + why);
      } else {
        command.finish(new Answer.Unknown("not every board was recovered, because " + why));
      }
    }
  }

  private boolean hasLostStarter(Roster issued) {
    return issued.servers().stream()
        .map(mirror.directory()::position)
        .noneMatch(it -> it == null || issued.isStartedBy(it.server().member().incarnation()));
  }

  /** Only the chosen process may begin an era, so its successor needs a survey and an era anew. */
  private void issueAgain(LossPlan plan, List<BoardEntry> boards) {
    diagnosis.diagnoseLoss(
        loss.lost(),
        unused -> true,
        unused -> boards,
        survey -> {
          // A survivor that has come back empty is no reason to write the board off.
          List<DirectoryChange> eras =
              new LossPlan(loss, survey, mirror.directory(), versions)
                  .changes().stream().filter(DirectoryChange.IssueEras.class::isInstance).toList();
          submitIfInReach(plan, eras, () -> awaitEras(plan));
        });
  }

  private Report.Rescue report(LossPlan plan, String note) {
    Stream<String> boards = plan.boards().stream().map(BoardEntry::name);
    return ofDirectory == null
        ? new Report.Rescue(
            loss.isConfirmed(), boards.toList(), plan.warning() + note, plan.unsure())
        : new Report.Rescue(
            loss.isConfirmed(),
            Stream.concat(ofDirectory.boards().stream(), boards).toList(),
            ofDirectory.warning() + plan.notes() + note,
            plan.unsure());
  }
}
