package tessera.group.membership;

import java.util.List;
import tessera.group.api.Roster;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.message.ViewChangeMessage;
import tessera.group.peer.GroupPeer;

/**
 * One state of a replica's view change state machine.
 *
 * <pre>
 *   start ──► Seeking ──► Coordinating ─────────────► Working
 *                ▲             ▲  to admit or drop      │  ▲
 *                │             └────────────────────────┘  │
 *                │        Wedged ──────► Flushing ─────────┘
 *                │           ▲
 *        from any phase,   from any phase,
 *        on failure        on a higher proposal
 * </pre>
 *
 * <p>Any phase gives way to Frozen when the replica hears of a later era.
 */
sealed interface MembershipPhase
    permits SeekingPhase, CoordinatingPhase, WedgedPhase, FlushingPhase, WorkingPhase, FrozenPhase {
  /** Creates the phase that follows the current one. */
  interface Next {
    MembershipPhase seek();

    /** Proposes a view to the invited servers, which include this one. */
    MembershipPhase coordinate(List<GroupPeer> invited);

    /**
     * Like {@link #coordinate}, but the view also installs the next roster if enough of its servers
     * take part.
     */
    MembershipPhase reconfigure(List<GroupPeer> invited, Roster next);

    MembershipPhase flush(LogEntry.ViewStart start);

    /** Starts working in a view that this replica has logged. */
    MembershipPhase work(LogEntry.ViewStart start);
  }

  /**
   * Does the work that is due. Returns the next phase, or this one if the phase does not change.
   */
  MembershipPhase step(Next next);

  MemberStatus.Activity activity();

  /** Handles a message whose view number is the one that this replica has promised. */
  default void onChangeMessage(GroupPeer from, ViewChangeMessage message) {}

  default void close() {}
}
