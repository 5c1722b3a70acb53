package tessera.group.schedule;

import java.util.random.RandomGenerator;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.group.api.GroupSettings;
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
public record GroupResources(
    Member self,
    Log log,
    GroupSettings settings,
    RandomGenerator random,
    GroupCounters counters,
    MemoryBudget memory,
    CatchUpLimiter catchUps,
    BurstLimiter optionalChanges,
    BurstLimiter dismissals,
    BurstLimiter homecomings,
    RejoinTracker rejoinTracker,
    ScrubLimiter scrubLimiter,
    SequencerBalancer balancer,
    Encoder scratch) {}
