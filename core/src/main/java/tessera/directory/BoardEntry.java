package tessera.directory;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.GroupId;
import tessera.group.Roster;

/**
 * A board, and the group that holds it.
 *
 * @param founding null once the board is founded. Until then the board takes no edits, so its group
 *     may be given up for another; from then on the group is the board's for good
 */
public record BoardEntry(
    String name,
    BoardSettings settings,
    GroupId group,
    Roster roster,
    @Nullable Founding founding) {
  /**
   * What it takes to found the group.
   *
   * @param founders the only incarnations that may log its first view. A server that lost its disk
   *     is another incarnation, and so cannot found it a second time
   */
  public record Founding(List<Member> founders, String initJson) {}
}
