package tessera.board.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.group.api.GroupId;

/**
 * The histories that have outlived their replicas. The other members had these edits when this
 * server was taken off the roster, but it may have been away for long since, and they may have lost
 * them. So one is erased only with its group, or when its board has {@linkplain #release said that
 * it has them}.
 */
public final class ParkedHistories {
  /** What this server knows of the groups that it has no replica of. */
  public interface Groups {
    /** Whether this server has a record of having left the group. */
    boolean hasLeft(GroupId group);

    /** Whether the group was purged or abandoned, or has no history of users' edits. */
    boolean isOver(GroupId group);

    /** Is called when a history has been parked. */
    default void onParked() {}
  }

  private final Map<GroupId, ParkedHistory> parked = new LinkedHashMap<>();
  private @Nullable Groups groups;

  /** No history is parked without this. */
  public void useGroups(Groups groups) {
    this.groups = groups;
  }

  public List<GroupId> groups() {
    return List.copyOf(parked.keySet());
  }

  /** Erases the histories of groups that have ended here. */
  public void review() {
    groups().forEach(this::review);
  }

  private void review(GroupId group) {
    ParkedHistory history = parked.get(group);
    if (history != null && !(history.hasLeft ? mayPark(group) : mayRecover(group))) {
      release(group, history);
    }
  }

  public @Nullable ParkedHistory get(GroupId group) {
    return parked.get(group);
  }

  /** Erases the history, unless a replica has taken it over meanwhile. */
  public void release(GroupId group, ParkedHistory history) {
    if (parked.remove(group, history)) {
      history.erase();
    }
  }

  /** Answers a member of a group that has no replica on this lane. */
  public void lend(Command.RecallEdits wish, Consumer<Answer> answer) {
    var group = new GroupId(wish.group());
    review(group);
    ParkedHistory history = parked.get(group);
    if (history == null) {
      answer.accept(new Answer.Lacking(Long.MAX_VALUE, Answer.Lacking.Why.MISSING));
    } else {
      history.lend(wish, answer);
    }
  }

  public int size() {
    return parked.size();
  }

  boolean hasLeft(GroupId group) {
    return groups != null && groups.hasLeft(group);
  }

  /** A group that is dissolved or disowned leaves no record of this server's leaving. */
  boolean mayPark(GroupId group) {
    return hasLeft(group) && mayRecover(group);
  }

  boolean mayRecover(GroupId group) {
    return groups != null && !groups.isOver(group);
  }

  void add(GroupId group, ParkedHistory history) {
    parked.put(group, history);
    if (groups != null) {
      groups.onParked();
    }
  }

  @Nullable ParkedHistory take(GroupId group) {
    review(group);
    return parked.remove(group);
  }
}
