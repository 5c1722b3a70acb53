/**
 * The WebSocket API: frames, watches and presence. The event loop of a connection owns its
 * handlers.
 *
 * <p>An event goes from a {@code ServiceWatch} into a {@code BoardFeed}, which all of a loop's
 * level watchers share. Each has a {@code FeedReader} in it, from which its {@code
 * WebSocketWriteBuffer} copies when the {@code WriteFlusher} says so. Between snapshots a reader
 * skips nothing.
 */
@NullMarked
package tessera.server.gateway.websocket;

import org.jspecify.annotations.NullMarked;
