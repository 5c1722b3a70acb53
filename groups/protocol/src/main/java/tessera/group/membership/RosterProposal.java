package tessera.group.membership;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.group.api.Roster;
import tessera.group.message.LogEntry;
import tessera.group.message.Viewstamp;
import tessera.group.store.GroupLog;

/**
 * Remembers the roster change that this incarnation has proposed, so that it can withdraw one that
 * too few servers are left to finish.
 *
 * <p>Any other coordinator must carry on a change that it finds in the cut, because someone may
 * have delivered it. But only its own coordinator installs a view that changes the roster. If that
 * has left the view without doing so, nobody has delivered the view or anything after it. A cut may
 * then end before the change, unless it shows that another coordinator has carried it on.
 *
 * <p>This is not logged, because a restarted process does not know what it had told the others.
 */
final class RosterProposal {
  private final GroupLog groupLog;

  /** The end of the log before the view that first named the change. */
  private @Nullable Viewstamp before;

  /** The last of an unbroken run of this incarnation's views that name the change. */
  private long lastView;

  private @Nullable Roster roster;
  private boolean isRepeated;

  RosterProposal(GroupLog groupLog) {
    this.groupLog = groupLog;
  }

  /** Is called before this replica logs a view of its own that changes the roster. */
  void onProposed(LogEntry.ViewStart start, boolean isCarriedOn) {
    before = isCarriedOn ? cutWithoutIt().orElse(null) : start.previous();
    lastView = start.viewNumber();
    if (!isCarriedOn) {
      Roster proposed = start.view().roster();
      isRepeated =
          roster != null
              && roster.epoch() == proposed.epoch()
              && roster.servers().equals(proposed.servers());
      roster = proposed;
    }
  }

  /** Returns whether this replica's last proposal was of the same roster as the one before. */
  boolean isRepeated() {
    return isRepeated;
  }

  /** Returns where to cut the log so as to withdraw the change that it ends in, if that may be. */
  Optional<Viewstamp> cutWithoutIt() {
    return Optional.ofNullable(before)
        .filter(point -> groupLog.lastView() == lastView && !groupLog.isSafe(point.position() + 1));
  }
}
