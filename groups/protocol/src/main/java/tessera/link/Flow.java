package tessera.link;

/** How well a link carries what it is given. */
public enum Flow {
  FREE,
  /** It is behind, and the path is not known to be the cause. The peer may be late or far away. */
  BEHIND,
  /** Its window is full, and the path drops a datagram now and then, as in any large transfer. */
  LIMITED,
  /** It is behind, and the path drops many. */
  STUCK
}
