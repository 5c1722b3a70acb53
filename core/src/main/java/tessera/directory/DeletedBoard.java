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
 */
public record DeletedBoard(
    String name,
    GroupId group,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BoardEntry writtenOff,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<OwedCommit> owed) {
  public DeletedBoard(String name, GroupId group) {
    this(name, group, null, null);
  }
}
