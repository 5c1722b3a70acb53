/**
 * Reliable, encrypted transport over datagrams, with one link to each peer that all of a server's
 * groups share.
 *
 * <p>A <em>session</em> connects two incarnations and lasts as long as both do. Within it each
 * stream is reliable and ordered, and streams do not block each other. An idle session is reduced
 * to a few numbers in an {@code IdleSession}.
 *
 * <p>{@code HandshakeProtocol} begins sessions. To send, {@code DeficitRoundRobin} picks a channel,
 * {@code SendBuffer} splits its message into frames, {@code SendWindow} keeps them until they are
 * acknowledged, and {@code LinkSession} encrypts them into a datagram while the {@code
 * CongestionWindow} has room. {@code LossDetector} finds the lost ones. On receipt, {@code
 * ReplayWindow} rejects replays and builds the acks, and {@code ReceiveBuffer} puts each stream in
 * order.
 *
 * <p>Servers of different clusters have no session, and can only make {@code SessionlessCalls}.
 *
 * <p>The buffers for messages and datagrams are reused, so their bytes are valid only during the
 * call that passes them. Everything here runs on the server's event loop.
 */
@NullMarked
package tessera.link;

import org.jspecify.annotations.NullMarked;
