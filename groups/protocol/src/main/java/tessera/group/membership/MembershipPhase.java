package tessera.group.membership;

import java.util.List;
import tessera.group.api.Roster;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.message.ViewChangeMessage;
import tessera.group.peer.GroupPeer;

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
sealed interface MembershipPhase
    permits SeekingPhase, CoordinatingPhase, WedgedPhase, FlushingPhase, WorkingPhase {
  /** Makes the phase that comes next. */
  interface Next {
    MembershipPhase seek();

    /** Proposes a view to these servers, this one among them. */
    MembershipPhase coordinate(List<GroupPeer> invited);

    /** As {@link #coordinate}, and brings in the next roster if its servers take part. */
    MembershipPhase reconfigure(List<GroupPeer> invited, Roster next);

    MembershipPhase flush(LogEntry.ViewStart start);

    /** Begins work in a view that this replica has logged. */
    MembershipPhase work(LogEntry.ViewStart start);
  }

  /** Does what is due, and gives the next phase, or this one. */
  MembershipPhase step(Next next);

  MemberStatus.Activity activity();

  /** Takes a message about the view that this replica has promised. */
  default void onChangeMessage(GroupPeer from, ViewChangeMessage message) {}

  default void close() {}
}
