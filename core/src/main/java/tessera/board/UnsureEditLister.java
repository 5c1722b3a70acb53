package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.api.EditId;
import tessera.api.UnsureEdits;
import tessera.board.machine.BoardMessage;

/**
 * Lists the {@link UnsureEdits} of one lane's replicas for one survey. Moves are not among them,
 * since a survivor applies a move only if its decision was known to be final.
 */
public final class UnsureEditLister {
  private static final int MAX_EDITS = 1_000;
  private static final int MAX_OPS_BYTES = 500;

  private int room = MAX_EDITS;
  private int unlisted;

  public UnsureEdits listOf(Board replica) {
    Map<EditId, UnsureEdits.Edit> found = new LinkedHashMap<>();
    unlisted = 0;
    replica.group().deliverDeferred();
    replica
        .group()
        .hasUndelivered(
            bytes -> {
              if (bytes == null) {
                unlisted++;
              } else if (BoardMessage.read(bytes).withoutCarriedSteps()
                  instanceof BoardMessage.Edit edit) {
                add(edit, replica, found);
              }
              return false;
            });
    return new UnsureEdits(replica.name(), List.copyOf(found.values()), unlisted);
  }

  private void add(BoardMessage.Edit edit, Board replica, Map<EditId, UnsureEdits.Edit> found) {
    EditId id = edit.id();
    if (found.containsKey(id)
        || (replica.isCreated() && replica.machine().outcomeOf(edit) != null)) {
      return; // It is a resend.
    }
    if (room == 0) {
      unlisted++;
      return;
    }
    room--;
    byte[] ops = edit.opsJson();
    String start = new String(ops, 0, Math.min(ops.length, MAX_OPS_BYTES), UTF_8);
    String shown = ops.length > MAX_OPS_BYTES ? start + "..." : start;
    found.put(id, new UnsureEdits.Edit(id.subject(), id.client(), id.n(), shown));
  }
}
