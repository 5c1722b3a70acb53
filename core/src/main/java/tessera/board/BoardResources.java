package tessera.board;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.base.ActiveFormat;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.board.history.BoardCounters;
import tessera.board.history.HistoryStore;
import tessera.board.machine.AppRegistry;
import tessera.board.multiboard.StepSender;
import tessera.liveness.Liveness;
import tessera.log.Log;
import tessera.runtime.Clock;

/** The services that all boards on one server share. */
record BoardResources(
    ServerId self,
    AppRegistry apps,
    ActiveFormat format,
    Log log,
    Clock clock,
    Liveness liveness,
    MajorityClock majorityClock,
    StepSender stepSender,
    BoardCounters counters,
    BoardMemory memory,
    HistoryStore histories,
    SlowReads slowReads,
    Consumer<Board> historyListener,
    SnapshotPacer snapshots,
    BooleanSupplier isRestoring,
    Encoder scratch) {}
