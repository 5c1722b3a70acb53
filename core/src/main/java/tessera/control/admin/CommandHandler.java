package tessera.control.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Survey.Subject;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.RevisionAges;
import tessera.api.Revisions;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.control.fleet.AppVersions;
import tessera.control.fleet.CreateBoardHandler;
import tessera.control.fleet.DownReporter;
import tessera.control.recovery.DirectoryRescue;
import tessera.control.recovery.FenceLifting;
import tessera.control.recovery.LossAcceptance;
import tessera.control.recovery.ServerAdoption;
import tessera.control.recovery.Vouching;
import tessera.control.survey.CopyLister;
import tessera.control.survey.FleetDiagnosis;
import tessera.control.survey.FleetSurvey;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.BoardEntry;
import tessera.directory.ChangeRejection;
import tessera.directory.Directory;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** Executes operators' {@link Command}s. It runs only on a server whose mirror is whole. */
public final class CommandHandler {
  /** Beyond this many open commands, new ones are refused. */
  private static final int MAX_OPEN = 4_096;

  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final AppVersions versions;
  private final DirectoryClient directory;
  private final DownReporter downReporter;
  private final FleetSurvey fleetSurvey;
  private final DirectoryRescue directoryRescue;
  private final CopyLister copyLister;
  private final StopClaims stopClaims;
  private final ServerAdoption adoption;
  private final FenceLifting fenceLifting;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final RevisionAges ages;
  private int open;

  public CommandHandler(
      ServerId self,
      DirectoryMirror mirror,
      AppVersions versions,
      DirectoryClient directory,
      DownReporter downReporter,
      FleetSurvey fleetSurvey,
      DirectoryRescue directoryRescue,
      ServerAdoption adoption,
      FenceLifting fenceLifting,
      TimeoutQueue deadlines,
      Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.versions = versions;
    this.directory = directory;
    this.downReporter = downReporter;
    this.fleetSurvey = fleetSurvey;

    this.directoryRescue = directoryRescue;
    this.copyLister = new CopyLister(self, fleetSurvey, deadlines);
    this.stopClaims = new StopClaims(self, mirror, fleetSurvey, deadlines);
    this.adoption = adoption;
    this.fenceLifting = fenceLifting;
    this.deadlines = deadlines;
    this.clock = clock;
    this.ages = new RevisionAges(Directory.MAX_REVISIONS, clock.nanos());
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onAdvanced(Event event) {
            ages.note(mirror.directory().revisions(), clock.nanos());
          }
        });
  }

  /** Answers exactly once, by the deadline. */
  public void submit(Command command, long deadlineNanos, Consumer<Answer> answer) {
    if (open >= MAX_OPEN) {
      answer.accept(RoutingRefusals.overloaded("too many commands are under way on " + self));
    } else if (mirror.directory().cluster() == 0) {
      answer.accept(
          directoryRescue
              .waitForOldDisks()
              .orElse(directory.outOfReach(RoutingRefusals.catchingUp("the mirror is empty"))));
    } else {
      open++;
      new Call(command, deadlineNanos, answer).begin();
    }
  }

  private static Answer invalid(Answer.Invalid.Reason reason, String message) {
    return new Answer.Invalid(reason, message);
  }

  private static Answer deleted(String board) {
    return new Report.Accepted(board + " is deleted");
  }

  private static boolean isNotFound(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD;
  }

  /** A directory that has lost edits, or is being restored, cannot tell that a board is missing. */
  private Answer noSuchBoard(String message) {
    if (mirror.directory().isRestoring()) {
      return BoardResolver.restoring();
    }
    return mirror
        .directory()
        .whyIncomplete()
        .<Answer>map(RoutingRefusals::catchingUp)
        .orElseGet(() -> invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, message));
  }

  private final class Call implements OpenCommand {
    private final Command command;
    private final Command.@Nullable Since guarded;
    private final long deadlineNanos;
    private final Consumer<Answer> answer;
    private final TimeoutQueue.Deadline deadline;
    private final FleetDiagnosis diagnosis;
    private final boolean wasWhole = mirror.isWhole();
    private String obstacle = "the directory did not answer in time";
    private Function<Answer.Invalid, Answer> onInvalid = invalid -> invalid;
    private boolean isDone;

    Call(Command command, long deadlineNanos, Consumer<Answer> answer) {
      this.guarded = command instanceof Command.Since since ? since : null;
      this.command = guarded == null ? command : guarded.order();
      this.deadlineNanos = deadlineNanos;
      this.answer = answer;
      this.diagnosis = new FleetDiagnosis(self, mirror, fleetSurvey, deadlines, deadlineNanos);
      this.deadline = deadlines.at(deadlineNanos, () -> finish(new Answer.Unknown(obstacle)));
    }

    void begin() {
      if (command instanceof Command.Status) {
        surveyRemoved(this::status);
      } else if (command instanceof Command.ListBoards) {
        copyLister.listAll(
            mirror.directory(),
            deadlineNanos,
            copies -> finish(ReportBuilder.boards(mirror.directory(), copies)));
      } else if (command instanceof Command.Describe describe) {
        withBoard(describe.board(), this::describe);
      } else if (command instanceof Command.FindRevision find) {
        directory.catchUp(deadlineNanos, () -> tellRevision(find), this::finish);
      } else if (command instanceof Command.Drain drain) {
        assign(drain.server(), FleetPosition.Duty.DRAINED, " is being drained");
      } else if (command instanceof Command.Undrain undrain) {
        assign(undrain.server(), FleetPosition.Duty.ACTIVE, " may hold boards again");
      } else if (command instanceof Command.Remove remove) {
        fenceLifting.before(remove, this, hasLifted -> remove(remove.server(), hasLifted));
      } else if (command instanceof Command.AdoptServers adopt) {
        adoption.adopt(adopt, this);
      } else if (command instanceof Command.JoinLate join) {
        adoption.judge(join, this);
      } else if (command instanceof Command.FinalizeUpgrade) {
        var finalization = new Finalization(mirror, diagnosis, this);
        directory.catchUp(deadlineNanos, finalization::begin, this::finish);
      } else if (command instanceof Command.CheckStop check) {
        directory.catchUp(deadlineNanos, () -> checkStop(check.servers()), this::finish);
      } else if (command instanceof Command.PauseReplacement pause) {
        String state = pause.isPaused() ? "paused" : "on";
        order(
            new DirectoryChange.PauseReplacement(pause.isPaused()),
            () -> finish(new Report.Accepted("automatic replacement is " + state)));
      } else if (command instanceof Command.Resize resize) {
        resize(resize);
      } else if (command instanceof Command.Delete delete) {
        // A mirror that lacks the board may not know of the restore that has entered it.
        whenLookedUp(delete.board(), () -> delete(delete));
      } else if (command instanceof Command.Vouch vouch) {
        vouch(vouch);
      } else if (command instanceof Command.AcceptLoss loss) {
        acceptLoss(loss);
      } else {
        finish(invalid(Answer.Invalid.Reason.MALFORMED, "that is not an operator's command"));
      }
    }

    /** A removed server that runs may keep copies that were declared lost. Few of them do run. */
    private void surveyRemoved(Consumer<Report.Findings> then) {
      List<ServerId> removed = ReportBuilder.removedButNotDown(mirror.directory());
      if (removed.isEmpty()) {
        then.accept(new Report.Findings(List.of(), List.of()));
      } else {
        fleetSurvey.gather(removed, List.of(), diagnosis.surveyMillis(1, 10), then);
      }
    }

    private void status(Report.Findings removed) {
      diagnosis.diagnose(
          ReportBuilder.withUncountedReplicas(removed, mirror.directory()),
          SurveyAnalysis::suspects,
          found ->
              copyLister.list(
                  mirror.directory().keptCopies(),
                  Stream.concat(found.vitals().stream(), removed.vitals().stream()).toList(),
                  deadlineNanos,
                  copies ->
                      finish(
                          ReportBuilder.fleet(
                              self, mirror.directory(), found, removed.vitals(), copies))));
    }

    private void checkStop(List<ServerId> servers) {
      List<ServerId> unknown = SurveyAnalysis.unknownAmong(servers, mirror.directory());
      if (unknown.isEmpty()) {
        diagnosis.surveyAll(found -> stopClaims.decide(servers, found, this));
      } else {
        refuseUnknown(unknown);
      }
    }

    private void remove(ServerId server, boolean hasLiftedFence) {
      if (hasLiftedFence) {
        onInvalid = obstacle -> FenceLifting.lifted(server, obstacle);
      }
      assign(server, FleetPosition.Duty.REMOVED, " is being removed");
    }

    private void assign(ServerId server, FleetPosition.Duty duty, String predicate) {
      order(
          new DirectoryChange.Assign(server, duty, downReporter.serversDown()),
          () -> finish(new Report.Accepted(server + predicate)));
    }

    private void resize(Command.Resize resize) {
      int replicas = resize.replicas();
      if (replicas < CreateBoardHandler.MIN_REPLICAS
          || replicas > CreateBoardHandler.MAX_REPLICAS) {
        finish(invalid(Answer.Invalid.Reason.MALFORMED, "replicas must be from 3 to 9"));
        return;
      }
      order(
          new DirectoryChange.Resize(resize.board(), replicas, downReporter.serversDown()),
          () ->
              finish(
                  new Report.Accepted(resize.board() + " is to have " + replicas + " replicas")));
    }

    /**
     * Deletion needs a majority of the board. The members that this server suspects may be cut off
     * from it alone, so its suspicions count only if the board cannot prove a majority.
     */
    private void delete(Command.Delete delete) {
      if (mirror.directory().isRestoring()) {
        // Its name would be retired, and the restore could never end.
        finish(BoardResolver.restoring());
        return;
      }
      Consumer<List<ServerId>> submit =
          down -> order(new DirectoryChange.Delete(delete.board(), down), () -> awaitEnd(delete));
      BoardEntry board = mirror.directory().board(delete.board());
      List<ServerId> suspected = downReporter.serversDown();
      if (board == null || suspected.stream().noneMatch(board.roster()::contains)) {
        submit.accept(suspected);
      } else {
        fleetSurvey.checkMajority(
            board,
            diagnosis.surveyMillis(1, 3),
            hasMajority -> submit.accept(hasMajority ? List.of() : downReporter.serversDown()));
      }
    }

    private void awaitEnd(Command.Delete delete) {
      BoardEntry board = mirror.directory().board(delete.board());
      if (board == null || !board.isClosing()) {
        finish(deleted(delete.board()));
      } else {
        obstacle = delete.board() + " is being deleted, once its edits under way have ended";
        retry(() -> awaitEnd(delete));
      }
    }

    private void tellRevision(Command.FindRevision find) {
      Directory present = mirror.directory();
      finish(ages.tell(present.revisions(), present.cluster(), find.settings(), clock.nanos()));
    }

    /** Makes the change that an order stands for. */
    private void order(DirectoryChange change, Runnable then) {
      submit(
          guarded == null
              ? change
              : new DirectoryChange.Since(guarded.revision(), guarded.order().setting(), change),
          change,
          then);
    }

    @Override
    public void change(DirectoryChange change, Runnable then) {
      submit(change, change, then);
    }

    private void submit(DirectoryChange sent, DirectoryChange change, Runnable then) {
      directory.submit(
          sent,
          deadlineNanos,
          outcome -> {
            Answer failure = failureIn(outcome);
            if (failure == null) {
              directory.afterMirroring(outcome, () -> whenCaughtUp(outcome, then));
            } else if ((change instanceof DirectoryChange.Delete
                    || change instanceof DirectoryChange.Resize)
                && outcome instanceof Answer.Rejected no
                && no.reason().equals(ChangeRejection.NO_MAJORITY.name())) {
              // This rests on suspicions, which a short cut is enough to raise.
              finish(RoutingRefusals.noMajority(no.message()));
            } else if (change instanceof DirectoryChange.Delete delete && isNotFound(failure)) {
              // An earlier attempt may have deleted it.
              directory.catchUp(
                  deadlineNanos,
                  () ->
                      finish(
                          mirror.directory().wasDeleted(delete.board())
                              ? deleted(delete.board())
                              : failure),
                  this::finish);
            } else {
              finish(
                  failure instanceof Answer.Invalid invalid ? onInvalid.apply(invalid) : failure);
            }
          });
    }

    private void whenCaughtUp(Answer outcome, Runnable then) {
      if (mirror.seq() >= DirectoryClient.seqOf(outcome)) {
        then.run();
      } else {
        retry(() -> whenCaughtUp(outcome, then));
      }
    }

    private @Nullable Answer failureIn(Answer outcome) {
      if (outcome instanceof Answer.Rejected rejected) {
        String why = rejected.message();
        return switch (ChangeRejection.valueOf(rejected.reason())) {
          case STALE -> null;
          case NO_SUCH_BOARD -> noSuchBoard(why);
          case NO_SUCH_SERVER -> invalid(Answer.Invalid.Reason.NO_SUCH_SERVER, why);
          case OVERTAKEN -> invalid(Answer.Invalid.Reason.CONFLICT, why);
          case EXPIRED -> Revisions.EXPIRED;
          case BUSY, UNFOUNDED -> RoutingRefusals.overloaded(why);
          case CONFLICT, RETIRED, UNPLACEABLE, NO_MAJORITY, FULL ->
              invalid(Answer.Invalid.Reason.NOT_POSSIBLE, why);
        };
      }
      if (outcome instanceof Answer.Confirmed) {
        return null;
      }
      return outcome instanceof Answer.Unknown ? outcome : directory.outOfReach(outcome);
    }

    private void withBoard(String name, Consumer<BoardEntry> then) {
      Runnable look =
          () -> {
            BoardEntry board = mirror.directory().board(name);
            if (board != null) {
              then.accept(board);
            } else {
              finish(noSuchBoard("there is no board " + name));
            }
          };
      whenLookedUp(name, look);
    }

    /** Continues once the mirror has the board, or is up to date. */
    private void whenLookedUp(String name, Runnable look) {
      if (mirror.directory().board(name) != null) {
        look.run();
      } else {
        directory.catchUp(deadlineNanos, look, this::finish);
      }
    }

    private void describe(BoardEntry board) {
      fleetSurvey.gatherPatiently(
          ServerId.hostsOf(board.involved()),
          List.of(new Subject(board.group().number(), Long.MAX_VALUE)),
          diagnosis.surveyMillis(1, 2),
          server -> !diagnosis.isKnownDown(server),
          findings -> finish(ReportBuilder.board(board, findings)));
    }

    private void vouch(Command.Vouch vouch) {
      List<ServerId> servers = vouch.servers();
      var vouching = new Vouching(vouch, fleetSurvey, this);
      if (!SurveyAnalysis.unknownAmong(servers, mirror.directory()).isEmpty()) {
        refuseUnknown(servers);
      } else if (vouch.board().equals(Command.ALL_BOARDS)) {
        diagnosis.diagnose(servers, vouching::suspectsIn, vouching::decide);
      } else {
        withBoard(
            vouch.board(),
            board -> diagnosis.diagnose(servers, unused -> List.of(board), vouching::decide));
      }
    }

    private void acceptLoss(Command.AcceptLoss loss) {
      var acceptance =
          new LossAcceptance(
              loss, this, diagnosis, mirror, versions, directory, directoryRescue, clock);
      if (loss.board().equals(Command.ALL_BOARDS)) {
        acceptance.begin(null);
      } else {
        withBoard(loss.board(), acceptance::begin);
      }
    }

    @Override
    public long deadlineNanos() {
      return deadlineNanos;
    }

    @Override
    public void onTimeoutSay(String message) {
      obstacle = message;
    }

    @Override
    public void retry(Runnable step) {
      deadlines.after(
          POLL_NANOS,
          () -> {
            if (!isDone) {
              step.run();
            }
          });
    }

    @Override
    public void finish(Answer last) {
      if (!isDone) {
        isDone = true;
        deadline.cancel();
        open--;
        // If the mirror has become an excerpt, any conclusion drawn from a missing entry is
        // invalid.
        answer.accept(mirror.isWhole() || !wasWhole ? last : new Answer.Unknown("ask again"));
      }
    }
  }
}
