package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * The period since the directory last lost edits through {@code accept-loss}. Each era has its own
 * range of group numbers, so the directory never reuses a number even if it has lost the record of
 * it.
 *
 * @param keptSeq the last edit before this era that was not lost
 * @param isRecovering whether servers are still being given time to report lost entries
 * @param completeBelow for each earlier era, the group number below which no entry was lost
 * @param awaited the servers that have not reported in that time, and during it those that only the
 *     operator knows of. It is left out if there are none, so that older data keeps its hash
 */
record Era(
    int number,
    long keptSeq,
    boolean isRecovering,
    List<Integer> completeBelow,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ServerId> awaited) {
  static final Era FIRST = new Era(0, 0, false, List.of(), null);

  /**
   * Stands among the awaited servers for all that a recovered directory may not know of. The
   * operator removes it like any other server.
   */
  static final ServerId UNLISTED = new ServerId("unlisted-servers");

  /**
   * An era has four group numbers for each board that a cluster may create, to allow for failed
   * foundings.
   */
  static final int GROUP_BITS = 22;

  /** Each era of the directory has this many for each board, above those of the era before. */
  static final int BOARD_ERAS = 64;

  /** From this era on there are no numbers left, and no board can be made. */
  static final int EXHAUSTED = Integer.MAX_VALUE >> GROUP_BITS;

  Era {
    if (completeBelow.size() != Math.min(number, EXHAUSTED)) {
      throw new IllegalArgumentException("each earlier era is accounted for");
    }
    completeBelow = List.copyOf(completeBelow);
  }

  static int of(GroupId group) {
    return group.number() >>> GROUP_BITS;
  }

  int firstGroup() {
    return firstGroupOf(number);
  }

  boolean mayIssue(int group) {
    return number < EXHAUSTED && of(new GroupId(group)) == number;
  }

  /** Whether the group may have been given to a board by an edit that was lost. */
  boolean mayHaveForgotten(GroupId group) {
    return of(group) < completeBelow.size() && group.number() >= completeBelow.get(of(group));
  }

  /** Returns a later era, given the group number below which this era's record is complete. */
  Era succeededBy(int later, long kept, int complete) {
    var bounds = new ArrayList<>(completeBelow);
    while (bounds.size() < Math.min(later, EXHAUSTED)) {
      bounds.add(bounds.size() == number ? complete : firstGroupOf(bounds.size()));
    }
    return new Era(later, kept, true, bounds, null);
  }

  /** Returns this era as one who has only an excerpt knows it: any entry may be missing. */
  Era asExcerpted() {
    var bounds = IntStream.range(0, completeBelow.size()).mapToObj(Era::firstGroupOf).toList();
    return new Era(number, keptSeq, false, bounds, List.of(UNLISTED));
  }

  Era recovered() {
    return new Era(number, keptSeq, false, completeBelow, null);
  }

  Era awaiting(List<ServerId> servers) {
    return new Era(number, keptSeq, false, completeBelow, List.copyOf(servers));
  }

  /** Changes who is awaited, without ending the time that servers are given. */
  Era withAwaited(List<ServerId> servers) {
    List<ServerId> left = servers.isEmpty() ? null : List.copyOf(servers);
    return new Era(number, keptSeq, isRecovering, completeBelow, left);
  }

  private static int firstGroupOf(int era) {
    return Math.min(era, EXHAUSTED) << GROUP_BITS;
  }
}
