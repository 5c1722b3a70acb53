/**
 * Virtually synchronous process groups with totally ordered, durable multicast. Nothing here knows
 * what a message means.
 *
 * <p>A group has one order of {@link tessera.group.message.LogEntry entries}: messages, views and
 * passes of the token. An entry is delivered only once a majority of the roster has synced it, so
 * all members deliver the same messages in the same views, and no delivery is ever taken back.
 *
 * <p>{@link tessera.group.replica.ReplicaManager} holds a server's replicas, and {@code
 * GroupReplica} joins the parts of one:
 *
 * <ul>
 *   <li><b>What it keeps:</b> {@code GroupLog}, {@code HardState}, {@code Outbox}.
 *   <li><b>Within a view:</b> {@code OrderedMulticast} joins {@code Sender}, {@code Sequencer},
 *       {@code HoldBackQueue}, {@code StabilityTracker}, {@code GapRepair} and {@code
 *       ReadIndexRounds}.
 *   <li><b>Between views:</b> {@code MembershipProtocol} moves through the {@code
 *       MembershipPhase}s, and {@code QuorumRule} says whose word is enough. Its messages travel in
 *       {@code MembershipBatcher}, and {@code StepPriority} says how soon.
 *   <li><b>Between rosters:</b> {@code Reconfiguration} follows the chain of {@link
 *       tessera.group.api.Roster rosters}, and a replica that is left out becomes a {@code
 *       Tombstone}.
 *   <li><b>State transfer:</b> {@code StateTransferReceiver} asks and {@code StateTransferDonor}
 *       gives.
 *   <li><b>To the application:</b> {@code SafeDelivery}, watched by {@code DivergenceDetector}.
 *       {@code Checkpointer} lets its state out only when a second member has vouched for it.
 * </ul>
 *
 * <p>Handlers only record what they are told. A replica then takes one <em>step</em>, in which each
 * part does whatever the state calls for, and the links pull what is owed when they have room. So
 * work batches by itself, nothing is queued for a slow peer, and an idle replica has no timer.
 *
 * <p>The server's one thread owns everything here. Nothing reads a clock, socket or disk.
 */
@NullMarked
package tessera.group;

import org.jspecify.annotations.NullMarked;
