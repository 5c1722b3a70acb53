/**
 * Assembles the other group packages into a working replica. {@code GroupReplica} connects the
 * components of one replica and runs their steps. {@link tessera.group.replica.ReplicaManager}
 * holds all of a server's replicas and routes messages to them. The ordering and membership
 * decisions are made in the other packages.
 *
 * <p>The thread of the event loop owns everything here.
 */
@NullMarked
package tessera.group.replica;

import org.jspecify.annotations.NullMarked;
