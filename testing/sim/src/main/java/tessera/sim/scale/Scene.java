package tessera.sim.scale;

/** What happens to a fleet of one-core machines. All but the last two run under the peak load. */
enum Scene {
  /** There is no fault. */
  CALM,
  /** The busiest board's sequencer loses power for good. */
  KILL,
  /** The busiest board's sequencer is killed, and restarts. */
  RETURN,
  /** The busiest board's sequencer stops cleanly, as in an upgrade, and restarts. */
  UPGRADE,
  /** The busiest board's sequencer pauses for 3 s in every 6 s. */
  PAUSE,
  /** One datagram in a hundred is lost. */
  LOSS,
  /** The link of the busiest board's sequencer becomes narrow. */
  NARROW,
  /** Random pairs of servers lose contact, in one direction or in both. */
  LINKS,
  /** One zone is cut off from the others and from the clients, and then reconnected. */
  HEAL,
  /** One zone reaches only the clients. Meanwhile a server of another is killed, and restarts. */
  AWAY,
  /** All machines lose power, and then restart within 5 s of each other. */
  POWER,
  /** The load triples, and then returns to normal. */
  SURGE,
  /** For a while, there is one more move for each edit. */
  MOVES,
  /** Consumers begin to follow the feed of all boards. */
  FEED,
  /** All servers start within 5 s, and the cluster is founded 5 s later. */
  JOIN,
  /** Many clients create all the boards at once. */
  BOARDS
}
