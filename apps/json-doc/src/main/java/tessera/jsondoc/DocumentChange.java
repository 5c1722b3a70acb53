package tessera.jsondoc;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.app.Change;
import tessera.app.StateHash;

/**
 * A prepared change of a document. A document does not say what in it is a ship, so any write where
 * a move has written counts as harm, except one within a member that the move has brought.
 */
final class DocumentChange implements Change {
  private final List<byte[]> steps;
  private final boolean isGuarded;
  private final FixedPlaces places;
  private final Set<StateHash> dropped = new HashSet<>();
  private @Nullable NavigableSet<String> written;

  DocumentChange(List<byte[]> steps, boolean isGuarded, FixedPlaces places) {
    this.steps = steps;
    this.isGuarded = isGuarded;
    this.places = places;
  }

  @Override
  public List<byte[]> steps() {
    return steps;
  }

  @Override
  public boolean isGuarded() {
    return isGuarded;
  }

  @Override
  public boolean mayHalveMoves() {
    return !steps.isEmpty();
  }

  @Override
  public Map<String, Harm> harmTo(byte[] moveOpsJson, boolean isOwn) {
    var harms = new LinkedHashMap<String, Harm>();
    for (Op op : Parser.patch(moveOpsJson)) {
      if (op instanceof Op.Move move && isWritten(move.from(), true)) {
        harms.put(move.from().toString(), Harm.DOUBLES_OR_LOSES);
      }
      boolean isDropped = op instanceof Op.Add add && dropped().contains(add.value().hash());
      if (isDropped
          || (!(op instanceof Op.Test) && isWritten(op.path(), !(op instanceof Op.Add)))) {
        harms.put(op.path().toString(), Harm.DOUBLES_OR_LOSES);
      }
    }
    return harms;
  }

  /** An element may have shifted since the move, so its whole array counts. */
  private boolean isWritten(Pointer place, boolean countsWithin) {
    String path = "";
    for (String token : place.tokens()) {
      if (written().contains(path)) {
        return true;
      } else if (token.equals("-") || Container.parseIndex(token, Integer.MAX_VALUE) >= 0) {
        return isWrittenWithin(path);
      }
      path = Pointer.below(path, token);
    }
    return written().contains(path) || (countsWithin && isWrittenWithin(path));
  }

  private boolean isWrittenWithin(String path) {
    String next = written().ceiling(path + "/");
    return next != null && next.startsWith(path + "/");
  }

  /** Returns the values that it removes, which may have been shifted since a move brought them. */
  private Set<StateHash> dropped() {
    var unused = written();
    return dropped;
  }

  private NavigableSet<String> written() {
    if (written == null) {
      written = new TreeSet<>();
      for (byte[] step : steps) {
        Op previous = null;
        for (Op op : Parser.patch(step)) {
          if (!(op instanceof Op.Test)) {
            written.add(op.path().text());
          }
          if (op instanceof Op.Remove && previous instanceof Op.Test test) {
            dropped.add(test.value().hash());
          }
          previous = op;
        }
      }
    }
    return written;
  }

  @Override
  public boolean reliesOnPlaces() {
    return !places.isEmpty();
  }

  @Override
  public Optional<String> shiftIn(byte[] opsJson, boolean isOwn) {
    return places.shiftIn(Parser.patch(opsJson), isOwn);
  }
}
