package tessera.routing;

import tessera.api.Event;

/**
 * Receives the events of one replica, on this server or another. No event arrives before {@link
 * #onOpened}.
 */
interface EventFeed {
  void onOpened(boolean stalled);

  void onEvent(Event event);

  /**
   * The last call. It means that the replica cannot serve, has stalled, is unreachable, or is too
   * far ahead of this server.
   */
  void onClosed();
}
