package tessera.group.schedule;

import java.util.random.RandomGenerator;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.group.api.GroupSettings;
import tessera.group.api.ScrubLimiter;
import tessera.log.Lineage;
import tessera.log.Log;

/**
 * The resources that all replicas on one server share.
 *
 * @param lineage see {@link tessera.log.Lineage}
 * @param donations limits the memory of the responses to other servers' fetches
 * @param checkpoints limits the memory of the checkpoints that are under way
 * @param catchUps limits the state transfers of joiners
 * @param optionalChanges limits the view changes that admit a joiner or change a roster
 * @param strainingChanges limits instead the additions and evictions that need a late member
 * @param evictions limits the view changes that only evict a silent member
 * @param tokenReturns limits the return of tokens to the first servers of their rosters
 * @param scratch a reusable encoder; a caller must finish with its content before the next use
 */
public record GroupResources(
    Member self,
    Lineage lineage,
    HeirRegister heirs,
    Log log,
    GroupSettings settings,
    RandomGenerator random,
    GroupCounters counters,
    MemoryBudget memory,
    DonationQueue donations,
    CheckpointBudget checkpoints,
    CatchUpLimiter catchUps,
    BurstLimiter optionalChanges,
    BurstLimiter strainingChanges,
    BurstLimiter evictions,
    BurstLimiter tokenReturns,
    RejoinTracker rejoinTracker,
    ScrubLimiter scrubLimiter,
    ScrubLimiter earlyCheckpoints,
    SequencerBalancer balancer,
    HedgePolicy hedgePolicy,
    DeferredDeliveries deferredDeliveries,
    DeliveryPacer deliveryPacer,
    Encoder scratch) {}
