package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Request;

/**
 * Checks that, under one board's name, no {@code seq} is shown for two edits in any answer, event
 * or page of history. That needs only what clients saw, so this checker forgets nothing at a loss,
 * and also holds while two sides go on separately.
 *
 * <p>Few runs lose an edit that has the very {@code seq} of a survivor's. So nothing at all may be
 * shown under a number that the survivor could not have known to be free.
 */
final class OneEditPerSeq implements Observer {
  private static final String PROMISE = "no seq of a board means two edits";

  private record Place(String board, long seq) {}

  private record Meaning(Object client, EditId edit) {}

  private final ReferenceHistory reference;
  private final Map<Place, Meaning> meanings = new HashMap<>();

  OneEditPerSeq(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.Edit edit && answer instanceof Answer.Confirmed at) {
      var id = new EditId(edit.subject(), edit.client(), edit.n());
      at.seqs().forEach((board, seq) -> note(call, new Place(board, seq), id));
    } else if (answer instanceof Answer.Rejected rejected) {
      requireCertain(call, new Place(rejected.board(), rejected.seq()));
    } else if (answer instanceof Answer.Edits edits) {
      edits.events().forEach(edit -> note(call, edit));
    }
    ReferenceHistory.snapshotsIn(answer).forEach(snapshot -> note(call, snapshot));
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    note(watcher, event);
  }

  private void note(Object client, Event event) {
    if (event instanceof Event.Edit edit) {
      var id = new EditId(edit.subject(), edit.client(), edit.n());
      note(client, new Place(edit.board(), edit.seq()), id);
    } else if (event instanceof Event.Snapshot snapshot) {
      requireCertain(client, new Place(snapshot.board(), snapshot.seq()));
    }
  }

  private void note(Object client, Place place, EditId edit) {
    Meaning first = meanings.computeIfAbsent(place, unused -> new Meaning(client, edit));
    require(
        first.edit.equals(edit),
        PROMISE,
        "%s was shown %s at %s, where %s was shown %s",
        client,
        edit,
        place,
        first.client,
        first.edit);
    requireCertain(client, place);
  }

  private void requireCertain(Object client, Place place) {
    require(
        !reference.isUncertain(place.board, place.seq),
        PROMISE,
        "%s was shown %s, which the lost servers may have given to another edit",
        client,
        place);
  }
}
