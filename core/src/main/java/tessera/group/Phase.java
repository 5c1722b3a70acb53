package tessera.group;

import java.util.List;

/**
 * Where a replica is in the life of its group's views.
 *
 * <pre>
 *   start ──► Seeking ──► Coordinating ─────────────► Working
 *                ▲             ▲  to admit or drop      │  ▲
 *                │             └────────────────────────┘  │
 *                │        Wedged ──────► Flushing ─────────┘
 *                │           ▲
 *        from any phase,   from any phase,
 *        on a dead end     on a higher proposal
 * </pre>
 */
sealed interface Phase permits Seeking, Coordinating, Wedged, Flushing, Working {
  /** Makes the phase that comes next. */
  interface Next {
    Phase seek();

    /** Proposes a view to these servers, this one among them. */
    Phase coordinate(List<Peer> invited);

    /** As {@link #coordinate}, and brings in the next roster if its servers take part. */
    Phase reconfigure(List<Peer> invited, Roster next);

    Phase flush(Entry.ViewStart start);

    /** Begins work in a view that this replica has logged. */
    Phase work(Entry.ViewStart start);
  }

  /** Does what is due, and gives the next phase, or this one. */
  Phase step(Next next);

  Standing.Mood mood();

  /** Takes a message about the view that this replica has promised. */
  default void onChangeMessage(Peer from, ChangeMessage message) {}

  default void close() {}
}
