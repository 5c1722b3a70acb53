package tessera.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tessera.group.api.GroupId;

/**
 * A board that was deleted.
 *
 * @param writtenOff the board's last entry if it was given up for lack of a copy, and so may come
 *     back. It is otherwise left out, so that older data keeps its hash
 */
public record DeletedBoard(
    String name,
    GroupId group,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BoardEntry writtenOff) {
  public DeletedBoard(String name, GroupId group) {
    this(name, group, null);
  }
}
