/**
 * The limit program, which does only the unavoidable work of Harborline's peak, and so shows what a
 * machine allows. It shares no code with Tessera. {@code README.md} says what it leaves out.
 *
 * <p>{@link tessera.limit.Limit} starts nine processes and loads them with {@link
 * tessera.limit.Generator} threads. Each {@link tessera.limit.Server} has three threads: the {@link
 * tessera.limit.Gateway} owns the connections, {@link tessera.limit.Replication} owns the boards,
 * and the {@link tessera.limit.Log} syncs. Any failure, even a lost datagram, ends the run.
 */
package tessera.limit;
