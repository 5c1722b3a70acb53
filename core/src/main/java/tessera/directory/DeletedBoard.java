package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.OwedCommit;
import tessera.group.api.GroupId;

/**
 * A board that was deleted.
 *
 * @param writtenOff the board's last entry if it was given up for lack of a copy, and so may come
 *     back. It is otherwise left out, so that older data keeps its hash
 * @param owed the commits that it could not tell their voters. It is left out if there are none
 * @param sealedEra the era whose majority closed the board. It is left out if none did, and before
 *     format 12. A replica of any other era may have edits that the deletion did not follow
 */
public record DeletedBoard(
    String name,
    GroupId group,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BoardEntry writtenOff,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<OwedCommit> owed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer sealedEra) {
  public DeletedBoard(String name, GroupId group) {
    this(name, group, null, null, null);
  }

  /** Returns the record of a deletion as one directory tells another of it. */
  static DeletedBoard offered(String name, GroupId group, @Nullable Integer sealedEra) {
    return new DeletedBoard(name, group, null, null, sealedEra);
  }

  DeletedBoard owing(@Nullable List<OwedCommit> commits) {
    return new DeletedBoard(name, group, writtenOff, commits, sealedEra);
  }

  /** Whether this deletion has closed the era that the entry lists. */
  boolean ends(BoardEntry board) {
    return sealedEra != null && sealedEra == board.roster().era();
  }
}
