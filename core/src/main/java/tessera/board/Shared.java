package tessera.board;

import tessera.log.Log;
import tessera.runtime.Clock;
import tessera.runtime.Workers;

/** What all the boards on one server share. */
record Shared(
    Apps apps,
    Log log,
    Clock clock,
    FloorClock floorClock,
    Courier courier,
    Workers workers,
    Counters counters,
    LastShown lastShown) {}
