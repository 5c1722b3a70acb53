package tessera.group;

import java.util.random.RandomGenerator;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.log.Log;

/**
 * What all the replicas on one server share.
 *
 * @param catchUps paces the state transfers of joiners
 * @param optionalChanges paces the view changes that admit a joiner or change a roster
 * @param dismissals paces those that only drop a silent member
 * @param homecomings paces the tokens that go back to their rosters' first servers
 * @param scratch for whoever writes a message and is done with it before the next call
 */
record Site(
    Member self,
    Log log,
    GroupSettings settings,
    RandomGenerator random,
    GroupCounters counters,
    MemoryBudget memory,
    Permits catchUps,
    Pace optionalChanges,
    Pace dismissals,
    Pace homecomings,
    Absences absences,
    Scrubbing scrubbing,
    Balancer balancer,
    Encoder scratch) {}
