package tessera.group.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * The operator's statements on which a chain of rosters rests. A forced reconfiguration starts a
 * new chain, and the servers that it left out may go on with the old one or start another. Neither
 * side hears of the other, so only the wall clocks can tell which the operator chose last.
 *
 * @param era the era in which the chain began
 * @param forcedMillis when the forced reconfiguration that began the chain was ordered, or 0 if
 *     there was none or its time was not recorded
 * @param affirmedMillis when an operator last chose to go on with this chain
 * @param lost the servers that the forced reconfiguration took off the roster
 * @param keptProgress the {@link Application#progress} of the replica that was forced, or null if
 *     there was none, and before disk format 9
 */
public record Mandate(
    int era,
    long forcedMillis,
    long affirmedMillis,
    List<ServerId> lost,
    @Nullable Long keptProgress) {
  public Mandate {
    lost = List.copyOf(lost);
  }

  static Mandate read(Decoder in, boolean hasProgress) {
    return new Mandate(
        in.int31(),
        in.number(),
        in.number(),
        in.list(ServerId::read),
        hasProgress ? in.number() : null);
  }

  void write(Encoder out) {
    out.number(era).number(forcedMillis).number(affirmedMillis).list(lost, ServerId::write);
    if (keptProgress != null) {
      out.number(keptProgress);
    }
  }

  Mandate affirmedAt(long millis) {
    return new Mandate(era, forcedMillis, Math.max(affirmedMillis, millis), lost, keptProgress);
  }
}
