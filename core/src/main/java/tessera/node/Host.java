package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Request;
import tessera.backup.BackupRequestHandler;
import tessera.board.BoardTable;
import tessera.control.admin.CommandHandler;
import tessera.control.fleet.CreateBoardHandler;
import tessera.control.fleet.Rebalancer;
import tessera.control.recovery.DirectoryRecovery;
import tessera.control.recovery.DirectoryRescue;
import tessera.control.recovery.DrainRecovery;
import tessera.control.recovery.FenceLifting;
import tessera.control.recovery.OwnDirectoryReplica;
import tessera.control.recovery.RebuildClaims;
import tessera.control.recovery.ServerAdoption;
import tessera.control.survey.CopyLister;
import tessera.control.survey.FleetSurvey;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.fence.RivalSearch;
import tessera.fence.SourceSearch;
import tessera.group.GroupNode;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * What a server does once, however many lanes it has: it creates and balances boards, runs
 * operators' commands, lists backups, and rescues a lost directory. No edit passes here.
 *
 * <p>It runs on the thread of the first lane, the only one that can keep the whole directory. The
 * others reach it through a {@link HostLink}.
 */
final class Host {
  private final DirectoryRescue rescue;
  private final CommandHandler commands;
  private final CreateBoardHandler creations;
  private final BackupRequestHandler backups;
  private final BoardDescriber describer;
  private final Clock clock;

  /** Is built on the parts of the first lane. */
  Host(
      NodeConfig config,
      GroupNode stack,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      FleetControl fleet,
      Fencing fencing,
      Surveys surveys,
      DirectoryRecovery recovery,
      BoardResolver resolver) {
    this.clock = stack.clock();
    BoardTable boards = boardStack.boards;
    TimeoutQueue deadlines = boardStack.deadlines;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;
    FleetSurvey fleetSurvey = surveys.fleetSurvey;

    this.rescue =
        new DirectoryRescue(
            stack.self(),
            mirror,
            directory,
            fleetSurvey,
            new OwnDirectoryReplica(
                config.name(), mirror, stack.groups(), boards, fencing.adoption),
            new RebuildClaims(
                fencing.site,
                fleetSurvey,
                surveys.statusReporter,
                directoryStack.addresses,
                fencing.adoption,
                deadlines),
            recovery,
            fencing.adoption,
            deadlines);
    this.commands =
        new CommandHandler(
            config.name(),
            mirror,
            directoryStack.versions,
            directory,
            fleet.downReporter,
            fleetSurvey,
            rescue,
            new ServerAdoption(
                fencing.site,
                mirror,
                directory,
                fleetSurvey,
                directoryStack.addresses,
                directoryStack.foreignCalls,
                fencing.fenceRecorder,
                clock),
            new FenceLifting(mirror, directoryStack.foreignCalls, clock),
            deadlines,
            clock);
    this.creations =
        new CreateBoardHandler(
            config.apps(),
            directoryStack.versions,
            mirror,
            directory,
            directoryStack.router,
            fleet.boardBootstrap,
            fleet.downReporter,
            fleetSurvey::gather,
            deadlines);
    this.backups =
        new BackupRequestHandler(
            config.apps(),
            mirror,
            directory,
            new CopyLister(config.name(), fleetSurvey, deadlines),
            fleet.downReporter::serversDown);
    this.describer = new BoardDescriber(commands, mirror, resolver, deadlines);

    mirror.addListener(new Rebalancer(config.fleet(), mirror, directory, boards, clock));
    mirror.addListener(new DrainRecovery(mirror, directory, clock));
    mirror.addListener(new RivalSearch(mirror, boards, stack.links(), clock));
    mirror.addListener(new SourceSearch(mirror, boards, fencing.meetings, clock));
  }

  /** Answers a request that needs the whole directory exactly once, by the deadline. */
  void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    if (request instanceof Request.CreateBoard create) {
      creations.submit(create, deadlineNanos, answer);
    } else if (request instanceof BackupRequest.ListBoards list) {
      backups.list(list, deadlineNanos, answer);
    } else if (request instanceof BackupRequest.Enter enter) {
      backups.enter(enter, deadlineNanos, answer);
    } else if (request instanceof BackupRequest.Succeed succeed) {
      backups.succeed(succeed, clock.wallMillis(), deadlineNanos, answer);
    } else if (request instanceof BackupRequest.Retire retire) {
      backups.retire(retire, deadlineNanos, answer);
    } else if (request instanceof Command.Describe describe) {
      describer.submit(describe, deadlineNanos, answer);
    } else if (request instanceof Command command) {
      commands.submit(command, deadlineNanos, answer);
    } else {
      answer.accept(
          new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a request to the directory"));
    }
  }

  /** Serves a step of a rescue that another server leads. */
  void serve(Command command, Consumer<Answer> answer) {
    rescue.serve(command, answer);
  }
}
