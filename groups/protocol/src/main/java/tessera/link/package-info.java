/**
 * One encrypted link to each peer, shared by all of a server's groups.
 *
 * <p>A <em>session</em> joins two incarnations and lasts as long as both do. Within it each stream
 * is reliable and in order, and streams do not wait for each other. An idle one lies {@code
 * IdleSession}, as a few numbers.
 *
 * <p>{@code HandshakeProtocol} begins sessions. On the way out, {@code DeficitRoundRobin} picks a
 * channel, {@code Outbox} cuts its message into frames, and {@code LinkSession} seals them into a
 * datagram while the {@code CongestionWindow} has room; {@code Recovery} finds the lost ones. On
 * the way in, {@code ReplayWindow} refuses replays and makes the acks, and {@code ReceiveBuffer}
 * puts each stream in order.
 *
 * <p>The server's one thread owns everything here.
 */
@NullMarked
package tessera.link;

import org.jspecify.annotations.NullMarked;
