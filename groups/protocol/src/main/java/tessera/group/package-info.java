/**
 * Virtually synchronous process groups with totally ordered, durable multicast. This layer treats
 * messages as opaque bytes.
 *
 * <p>The entry point is {@link tessera.group.GroupNode}, the protocol stack of one server process.
 * A program creates one, drives it from an event loop, and supplies an {@link
 * tessera.group.api.Application} for each group.
 *
 * <p>A group has a single order of {@link tessera.group.message.LogEntry entries}: messages, views
 * and passes of the ordering token. An entry is delivered only after a majority of the roster has
 * synced it to disk. All members therefore deliver the same messages in the same views, and no
 * delivery is ever undone.
 *
 * <p>There are nine subpackages:
 *
 * <ul>
 *   <li>{@link tessera.group.api} has the types that a program uses: {@code Application}, {@code
 *       Group}, {@code View} and {@code Roster}.
 *   <li>{@link tessera.group.replica} assembles the other packages into one replica ({@code
 *       GroupReplica}), and holds all of a server's replicas ({@code ReplicaManager}).
 *   <li>{@link tessera.group.order} orders messages within one view, decides when they are safe,
 *       and makes reads linearizable. Start at {@code OrderedMulticast}.
 *   <li>{@link tessera.group.membership} changes views and rosters, and decides where the ordering
 *       token goes. Start at {@code MembershipProtocol}.
 *   <li>{@link tessera.group.state} delivers safe entries to the application, compares state
 *       hashes, writes checkpoints, and transfers state to members that are behind. A state is
 *       written or sent only after a second member has confirmed its hash.
 *   <li>{@link tessera.group.store} keeps a replica's log, its promise and roster, its undelivered
 *       multicasts, and the tombstone that remains after it is removed.
 *   <li>{@link tessera.group.peer} tracks what a replica knows about the group's other servers and
 *       has yet to send them, and batches the messages of many groups.
 *   <li>{@link tessera.group.schedule} decides when each replica runs, and limits the work and
 *       memory of all groups together.
 *   <li>{@link tessera.group.message} defines the messages and log entries, their encodings, and
 *       the quorum rules for a view change.
 * </ul>
 *
 * <p>A message handler mostly just records what it received. The replica then runs one
 * <em>step</em>, in which each component does whatever the current state requires, and the links
 * pull pending messages when they have capacity. As a result, work is batched automatically, no
 * queue of multicasts builds up for a slow peer, and an idle replica needs no timer.
 *
 * <p>The thread of the event loop owns everything here. No class reads the system clock, or uses a
 * socket or a file directly.
 */
@NullMarked
package tessera.group;

import org.jspecify.annotations.NullMarked;
