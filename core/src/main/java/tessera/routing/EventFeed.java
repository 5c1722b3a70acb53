package tessera.routing;

import tessera.api.Event;

/**
 * Receives the events of one replica, on this server or another. No event arrives before {@link
 * #onOpened}, except {@link Event.Deleted}.
 */
interface EventFeed {
  /** Comes before {@link #onOpened}, if the feed will begin with missed edits up to this one. */
  void onBehind(long seq);

  /** See {@link RpcMessage.Delayed}. Only a feed from another server can be delayed. */
  default void onDelayed(long seq) {}

  void onOpened(boolean stalled);

  void onEvent(Event event);

  /**
   * The last call. It means that the replica cannot serve, has stalled, is unreachable, or is too
   * far ahead of this server.
   */
  void onClosed();
}
