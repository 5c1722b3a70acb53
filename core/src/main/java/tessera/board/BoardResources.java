package tessera.board;

import tessera.base.ServerId;
import tessera.board.history.BoardCounters;
import tessera.board.history.HistoryBudget;
import tessera.board.machine.AppRegistry;
import tessera.board.multiboard.StepSender;
import tessera.log.Log;
import tessera.runtime.Clock;

/** The services that all boards on one server share. */
record BoardResources(
    ServerId self,
    AppRegistry apps,
    Log log,
    Clock clock,
    MajorityClock majorityClock,
    StepSender stepSender,
    BoardCounters counters,
    BoardMemory memory,
    HistoryBudget historyBudget,
    SnapshotPacer snapshots) {}
