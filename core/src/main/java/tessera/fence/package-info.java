/**
 * Decides what a server does when it meets one that follows another directory of its cluster, as
 * after a loss of the directory or a restore. Of the directories that have met, at most one serves
 * clients, and nothing on any disk changes until a server is adopted.
 *
 * <p>{@code RivalSearch} and foreign hellos lead to {@code Meetings}, in which two servers exchange
 * their standings and each reaches a {@code Verdict}. A server that is outranked raises its {@code
 * Fence}, and {@code FenceRecorder} passes that on to the directory, or else to the other servers.
 * {@code Adoptee} is a server's part in being adopted, on an operator's order or by itself.
 *
 * <p>Everything in this package runs on the server's event loop.
 */
@NullMarked
package tessera.fence;

import org.jspecify.annotations.NullMarked;
