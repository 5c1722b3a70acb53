package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.Map;
import tessera.app.StateHash;
import tessera.group.api.GroupId;
import tessera.group.api.View;

/**
 * Checks promise 2: replicas have the same entry at each position, and the same edit and hash at
 * each {@code seq}.
 */
final class OneOrder implements Observer {
  private static final String PROMISE = "promise 2, all replicas apply one order";

  private record Place(GroupId group, String kind, long number) {}

  private record Claim(ReplicaId copy, Object value) {}

  private record Message(String bytes) {
    @Override
    public String toString() {
      return "a message of "
          + bytes.length()
          + " bytes, "
          + Tag.firstIn(bytes.getBytes(ISO_8859_1));
    }
  }

  private final Map<Place, Claim> firstClaims = new HashMap<>();

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    agree(copy, "position", position, new Message(new String(message, ISO_8859_1)));
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    agree(copy, "position", position, view);
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    agree(copy, "seq", seq, edit);
  }

  @Override
  public void onState(ReplicaId copy, long seq, StateHash hash) {
    agree(copy, "the hash of seq", seq, hash);
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    firstClaims
        .keySet()
        .removeIf(
            place ->
                place.group.equals(group)
                    && place.number > (place.kind.equals("position") ? position : seq));
  }

  private void agree(ReplicaId copy, String kind, long number, Object value) {
    Claim first =
        firstClaims.putIfAbsent(new Place(copy.group(), kind, number), new Claim(copy, value));
    if (first != null) {
      require(
          first.value.equals(value),
          PROMISE,
          "at %s %d, %s has %s, but %s had %s",
          kind,
          number,
          copy,
          value,
          first.copy,
          first.value);
    }
  }
}
