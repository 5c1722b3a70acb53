package tessera.routing;

import tessera.api.Event;

/** Takes the events of one replica, on this server or another. No call comes before it is open. */
interface EventFeed {
  void onOpened(boolean stalled);

  void onEvent(Event event);

  /** The last call: the replica cannot serve, is out of reach, or this server fell behind it. */
  void onClosed();
}
