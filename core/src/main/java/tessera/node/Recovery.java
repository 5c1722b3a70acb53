package tessera.node;

import tessera.board.BoardTable;
import tessera.control.recovery.DirectoryRecovery;
import tessera.control.recovery.DirectoryRescue;
import tessera.control.recovery.DrainRecovery;
import tessera.control.recovery.FenceLifting;
import tessera.control.recovery.LostServerSearch;
import tessera.control.recovery.OwnDirectoryReplica;
import tessera.control.recovery.RebuildClaims;
import tessera.control.recovery.ServerAdoption;
import tessera.control.survey.FleetSurvey;
import tessera.directory.DirectoryMirror;
import tessera.discovery.Adoption;
import tessera.discovery.DirectoryClient;
import tessera.discovery.NamedStrangers;
import tessera.fence.RivalSearch;
import tessera.fence.SourceSearch;
import tessera.group.GroupNode;
import tessera.runtime.Clock;

/** What a {@link Node} does after most of a board's or the directory's servers were lost. */
final class Recovery {
  private final DirectoryRecovery recovery;
  final DirectoryRescue rescue;
  final ServerAdoption serverAdoption;
  final FenceLifting fenceLifting;

  Recovery(
      NodeConfig config,
      GroupNode stack,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      Fencing fencing,
      Surveys surveys) {
    Clock clock = stack.clock();
    BoardTable boards = boardStack.boards;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;
    Adoption adoption = fencing.adoption;
    FleetSurvey fleetSurvey = surveys.fleetSurvey;

    this.recovery =
        new DirectoryRecovery(
            mirror,
            directory,
            boards,
            fleetSurvey,
            new NamedStrangers(stack.log()),
            adoption,
            clock);
    var ownReplica =
        new OwnDirectoryReplica(config.name(), mirror, stack.groups(), boards, adoption);
    var claims =
        new RebuildClaims(
            fencing.site,
            fleetSurvey,
            surveys.statusReporter,
            directoryStack.addresses,
            adoption,
            boardStack.deadlines);
    this.rescue =
        new DirectoryRescue(
            stack.self(),
            mirror,
            directory,
            fleetSurvey,
            ownReplica,
            claims,
            recovery,
            adoption,
            boardStack.deadlines);
    this.serverAdoption =
        new ServerAdoption(
            fencing.site,
            mirror,
            directory,
            fleetSurvey,
            directoryStack.addresses,
            directoryStack.foreignCalls,
            fencing.fenceRecorder,
            clock);
    this.fenceLifting = new FenceLifting(mirror, directoryStack.foreignCalls, clock);
  }

  /** Starts to watch for what a loss has left to do. */
  void start(
      GroupNode stack, BoardStack boardStack, DirectoryStack directoryStack, Fencing fencing) {
    Clock clock = stack.clock();
    BoardTable boards = boardStack.boards;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;

    mirror.addListener(recovery);
    mirror.addListener(new DrainRecovery(mirror, directory, clock));
    mirror.addListener(new RivalSearch(mirror, boards, stack.links(), clock));
    mirror.addListener(new SourceSearch(mirror, boards, fencing.meetings, clock));
    boards.addListener(
        new LostServerSearch(boards, stack.groups(), directory, clock)::onReplicaChanged);
  }
}
